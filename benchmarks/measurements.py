"""Runs single measurements. Each cluster starts on first use, and each report is measured once."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from generate_trace import TraceOptions, write_trace
from valkey_cluster import Report, ValkeyCluster, start_valkey

PEAK_RATE = 20_000
HEALTH_TIMEOUT_S = 120
# Lets write-back and spare removal finish, so that they do not count against the next measurement.
SETTLE_TIME_S = 1.5
# A new signer has read 99% of the hot sectors after this long at PEAK_RATE.
WARM_UP_ARGUMENT = "--warm-up=8"
STEAL_COLUMN = 8


def get_stolen_cpu_s() -> float:
    """Returns how long this virtual machine's CPUs have waited for the hypervisor, in total."""
    return int(Path("/proc/stat").read_text().split()[STEAL_COLUMN]) / os.sysconf("SC_CLK_TCK")


def measure_with_steal(measure: Callable[[], Report]) -> Report:
    start_s, initial_stolen_s = time.monotonic(), get_stolen_cpu_s()
    report = measure()
    stolen_cores = (get_stolen_cpu_s() - initial_stolen_s) / (time.monotonic() - start_s)
    return report | {"stolen_cores": stolen_cores}


@dataclass(frozen=True)
class Settings:
    binary_directory: Path
    array_count: int
    sector_count: int
    valkey_key_count: int | None
    duration_s: int
    up_arguments: list[str]
    bench_arguments: list[str]


class Measurements:
    def __init__(self, settings: Settings, stack: ExitStack) -> None:
        self.settings = settings
        self.reports: dict[str, Report] = {}
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ramvault-")))
        self._cluster_directory = self._directory / "cluster"
        self._cluster_stack = stack.enter_context(ExitStack())
        self._cluster_arguments: tuple[str, ...] | None = None
        self._valkey_stack = stack.enter_context(ExitStack())
        self._valkey: tuple[str, ValkeyCluster] | None = None

    def run_bench(self, name: str, *arguments: str, up_arguments: tuple[str, ...] = ()) -> Report:
        if name not in self.reports:
            self._prepare_cluster(up_arguments)
            print(f"Measuring {name}", file=sys.stderr)
            command = self._build_bench_command(*arguments)
            self.reports[name] = measure_with_steal(lambda: json.loads(subprocess.check_output(command)))
        return self.reports[name]

    def run_at_rate(self, operation: str, rate: int) -> Report:
        """Runs the default workload. A `rate` of 0 is a closed loop."""
        warm_up = WARM_UP_ARGUMENT if operation == "update" else "--warm-up=1"
        arguments = [f"--op={operation}", f"--rate={rate}", warm_up]
        report = self.run_bench(f"ramvault {operation} at {rate}", *arguments)
        report.update(series=f"ramvault {operation}", rate=rate)
        return report

    def run_trace(self, pattern: str) -> Report:
        path = self._directory / f"{pattern}.csv"
        with path.open("w") as output:
            write_trace(
                output, pattern, TraceOptions(self.settings.sector_count, PEAK_RATE, self.settings.duration_s)
            )
        return self.run_bench(f"trace {pattern}", f"--trace={path}")

    def run_failover(self) -> Report:
        """Kills a signer at peak load, and starts its successor at once."""
        self._prepare_cluster(())
        command = self._build_bench_command("--op=update", f"--rate={PEAK_RATE}", "--seconds=600")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as signer:
            try:
                raise subprocess.CalledProcessError(signer.wait(timeout=5), command)
            except subprocess.TimeoutExpired:
                pass
            finally:
                signer.kill()
        successor_command = self._build_bench_command("--force", "--op=update", f"--rate={PEAK_RATE}")
        self.reports["failover"] = json.loads(subprocess.check_output(successor_command))
        return self.reports["failover"]

    def run_read_floor(self) -> Report:
        command = [
            str(self.settings.binary_directory / "read-floor"),
            f"--arrays={self.settings.array_count}",
        ]
        self.reports["read floor"] = json.loads(subprocess.check_output(command))
        return self.reports["read floor"]

    def run_valkey(self, variant: str, rate: int) -> Report | None:
        """`variant` is "TLS" or "plain", optionally with " TCP_NODELAY". None if Valkey is omitted."""
        if self.settings.valkey_key_count is None:
            return None
        name = f"Valkey {variant} at {rate}"
        if name not in self.reports:
            print(f"Measuring {name}", file=sys.stderr)
            cluster = self._get_valkey(variant, self.settings.valkey_key_count)
            arguments = [f"--rate={rate}", f"--seconds={self.settings.duration_s}"]
            report = measure_with_steal(
                lambda: cluster.run_load(*arguments, f"--connections={4 if rate else 8}")
            )
            self.reports[name] = report | {"series": f"Valkey write, {variant}", "rate": rate}
        return self.reports[name]

    def _get_valkey(self, variant: str, key_count: int) -> ValkeyCluster:
        if self._valkey is None or self._valkey[0] != variant:
            self._valkey = None
            self._valkey_stack.close()
            use_tls, force_nodelay = "TLS" in variant, "TCP_NODELAY" in variant
            cluster = start_valkey(
                self.settings.binary_directory, key_count, use_tls=use_tls, use_nodelay=force_nodelay
            )
            self._valkey = variant, self._valkey_stack.enter_context(cluster)
        return self._valkey[1]

    def _prepare_cluster(self, up_arguments: tuple[str, ...]) -> None:
        """Leaves a full, healthy and idle cluster. Replaces one that has other `up_arguments`."""
        if self._cluster_arguments != up_arguments:
            self._cluster_arguments = None
            self._cluster_stack.close()
            self._cluster_stack.callback(shutil.rmtree, self._cluster_directory, ignore_errors=True)
            self._cluster_stack.callback(
                subprocess.run, self._build_command("down", "--yes"), stdout=sys.stderr
            )
            size = [f"--arrays={self.settings.array_count}", f"--sectors={self.settings.sector_count}"]
            command = self._build_command("up", *size, *self.settings.up_arguments, *up_arguments)
            subprocess.run(command, check=True, stdout=sys.stderr)
            self._cluster_arguments = up_arguments
        self._wait_until_healthy()
        # An empty run fills the volume if it is new or has discarded sectors.
        subprocess.run(self._build_command("bench", "--seconds=0"), check=True, stdout=subprocess.DEVNULL)
        time.sleep(SETTLE_TIME_S)

    def _build_command(self, subcommand: str, *arguments: str) -> list[str]:
        binary = self.settings.binary_directory / "ramvault"
        return [str(binary), subcommand, f"--dir={self._cluster_directory}", *arguments]

    def _build_bench_command(self, *arguments: str) -> list[str]:
        defaults = ["--json", f"--seconds={self.settings.duration_s}", *self.settings.bench_arguments]
        return self._build_command("bench", *defaults, *arguments)

    def _wait_until_healthy(self) -> None:
        command = self._build_command("status")
        deadline = time.monotonic() + HEALTH_TIMEOUT_S
        while subprocess.run(command, capture_output=True, check=False).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not healthy after {HEALTH_TIMEOUT_S} s")
            time.sleep(0.5)
