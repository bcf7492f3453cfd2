"""Runs single measurements. Each cluster starts on first use, and each report is measured once per round."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from generate_trace import TraceOptions, write_trace
from valkey_cluster import (
    FAULT_REPLICA_COUNT,
    LOSS_TOLERANCE,
    Report,
    ValkeyCluster,
    compute_memory_ratio,
    start_valkey,
)

PEAK_RATE = 20_000
HEALTH_TIMEOUT_S = 120
# Lets write-back and spare removal finish, so that they do not count against the next measurement.
SETTLE_TIME_S = 1.5
FAULT_TIME_S = 2
STEAL_COLUMN = 8
REPOSITORY = Path(__file__).resolve().parent.parent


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
    large_sector_count: int
    valkey_key_count: int | None
    duration_s: int
    short_duration_s: int
    up_arguments: list[str]
    bench_arguments: list[str]


class Measurements:
    def __init__(self, settings: Settings, stack: ExitStack) -> None:
        self.settings = settings
        self.reports: dict[str, Report] = {}
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ramvault-")))
        self._cluster_directory = self._directory / "cluster"
        self._stack = stack
        self._valkey_stack = stack.enter_context(ExitStack())
        self._has_cluster = False
        self._release = 1
        self._valkey_clusters: dict[tuple[str, int], ValkeyCluster] = {}

    def run_bench(self, name: str, *arguments: str) -> Report:
        """Runs for the short duration, unless `arguments` has `--seconds`."""
        if name not in self.reports:
            self._prepare_cluster()
            self._record_report(name, lambda: self._read_bench_report(*arguments))
        return self.reports[name]

    def run_at_rate(self, operation: str, rate: int) -> Report:
        """Runs the default workload. A `rate` of 0 is a closed loop."""
        arguments = [f"--op={operation}", f"--rate={rate}", self._format_duration(operation, rate)]
        report = self.run_bench(f"ramvault {operation} at {rate}", *arguments)
        report.update(series=f"ramvault {operation}", rate=rate)
        return report

    def run_trace(self, pattern: str) -> Report:
        path = self._directory / f"{pattern}.csv"
        if not path.exists():
            options = TraceOptions(self.settings.sector_count, PEAK_RATE, self.settings.short_duration_s)
            with path.open("w") as output:
                write_trace(output, pattern, options)
        return self.run_bench(f"trace {pattern}", f"--trace={path}")

    def run_failover(self, name: str, *arguments: str, successor_arguments: Sequence[str] = ()) -> Report:
        """Kills a signer at peak load, and starts its successor at once. Both get `arguments`."""
        self._prepare_cluster()
        command = self._build_bench_command("--seconds=600", *arguments)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as signer:
            try:
                raise subprocess.CalledProcessError(signer.wait(timeout=5), command)
            except subprocess.TimeoutExpired:
                pass
            finally:
                signer.kill()
        arguments = ("--force", "--seconds=2", *arguments, *successor_arguments)
        return self._record_report(name, lambda: self._read_bench_report(*arguments))

    def run_large_refill(self) -> Report:
        """Returns the refills of `scripts/benchmark-refill`, which starts its own cluster."""
        command = [str(REPOSITORY / "scripts/benchmark-refill"), str(self.settings.large_sector_count)]
        command += ["--json", f"--binary={self.settings.binary_directory / 'ramvault'}"]
        return self._record_command_report("large enclave", command)

    def measure_memory_ratio(self) -> float:
        """Returns the enclaves' memory, divided by the volume's size."""
        self._prepare_cluster()
        status = json.loads(subprocess.check_output(self._build_command("status", "--json")))
        process_ids = {member["pid"] for array in status["arrays"] for member in array["members"]}
        return compute_memory_ratio(process_ids, self.settings.sector_count)

    def run_generator_floor(self) -> Report:
        binary = self.settings.binary_directory / "generator-floor"
        return self._record_command_report(
            "generator floor", [str(binary), f"--seconds={self.settings.short_duration_s}"]
        )

    def run_rolling_restart(self, duration_s: int) -> Report:
        """Upgrades every enclave during a run. `upgrade_s` is None if the run ended first."""
        self._prepare_cluster()
        self._release += 1
        build = self._directory / "ramvault-enclave"
        executable = (self.settings.binary_directory / "ramvault-enclave").read_bytes()
        build.write_bytes(executable + bytes(self._release))  # A release needs its own hash.
        build.chmod(0o755)
        self._run_command("sign", str(build), f"--release={self._release}")
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self._read_bench_report, f"--seconds={duration_s}", "--verify")
            time.sleep(FAULT_TIME_S)
            start_s = time.monotonic()
            self._run_command("upgrade", str(build))
            elapsed_s = time.monotonic() - start_s
            upgrade_s = elapsed_s if FAULT_TIME_S + elapsed_s < duration_s else None
            return self._record_report("rolling restart", lambda: load.result() | {"upgrade_s": upgrade_s})

    def run_read_floor(self) -> Report:
        command = [
            str(self.settings.binary_directory / "read-floor"),
            f"--arrays={self.settings.array_count}",
        ]
        return self._record_command_report("read floor", command)

    def run_valkey(
        self, variant: str, operation: str, rate: int, replica_count: int = LOSS_TOLERANCE
    ) -> Report | None:
        """`variant` is "TLS" or "plain", optionally with " TCP_NODELAY". None if Valkey is omitted."""
        name = f"Valkey {variant} with {replica_count} replicas: {operation} at {rate}"
        if name not in self.reports:
            if (cluster := self._get_valkey(variant, replica_count)) is None:
                return None
            arguments = [f"--op={operation}", f"--rate={rate}", self._format_duration(operation, rate)]
            arguments += [] if rate else ["--connections=8", "--workers=8"]
            report = self._record_report(name, lambda: self._run_valkey_load(cluster, *arguments))
            report.update(series=f"Valkey {operation}, {variant}, {replica_count} replicas", rate=rate)
        return self.reports[name]

    def run_valkey_fault(
        self, variant: str, name: str, duration_s: int, inject: Callable[[ValkeyCluster], None]
    ) -> Report | None:
        if (cluster := self._get_valkey(variant, FAULT_REPLICA_COUNT)) is None:
            return None
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self._run_valkey_load, cluster, f"--seconds={duration_s}")
            time.sleep(FAULT_TIME_S)
            inject(cluster)
            return self._record_report(f"Valkey {name}", load.result)

    def _format_duration(self, operation: str, rate: int) -> str:
        is_main_job = (operation, rate) == ("update", PEAK_RATE)
        return f"--seconds={self.settings.duration_s if is_main_job else self.settings.short_duration_s}"

    def _record_report(self, name: str, measure: Callable[[], Report]) -> Report:
        print(f"Measuring {name}", file=sys.stderr)
        self.reports[name] = measure_with_steal(measure)
        return self.reports[name]

    def _record_command_report(self, name: str, command: list[str]) -> Report:
        return self._record_report(name, lambda: json.loads(subprocess.check_output(command)))

    def _read_bench_report(self, *arguments: str) -> Report:
        report: Report = json.loads(subprocess.check_output(self._build_bench_command(*arguments)))
        return report

    def _run_valkey_load(self, cluster: ValkeyCluster, *arguments: str) -> Report:
        return cluster.run_load(f"--sectors={self.settings.sector_count}", *arguments)

    def _get_valkey(self, variant: str, replica_count: int) -> ValkeyCluster | None:
        if (key_count := self.settings.valkey_key_count) is None:
            return None
        if (variant, replica_count) not in self._valkey_clusters:
            self._valkey_clusters.clear()
            self._valkey_stack.close()
            use_tls, use_nodelay = "TLS" in variant, "TCP_NODELAY" in variant
            cluster = start_valkey(
                self.settings.binary_directory,
                key_count,
                replica_count,
                use_tls=use_tls,
                use_nodelay=use_nodelay,
            )
            self._valkey_clusters[variant, replica_count] = self._valkey_stack.enter_context(cluster)
        self._valkey_clusters[variant, replica_count].wait_until_healthy()
        return self._valkey_clusters[variant, replica_count]

    def _prepare_cluster(self) -> None:
        """Leaves a full, healthy and idle cluster."""
        if not self._has_cluster:
            self._stack.callback(subprocess.run, self._build_command("down", "--yes"), stdout=sys.stderr)
            size = [f"--arrays={self.settings.array_count}", f"--sectors={self.settings.sector_count}"]
            self._run_command("up", *size, *self.settings.up_arguments)
            self._has_cluster = True
        self._wait_until_healthy()
        # An empty run fills the volume if it is new or has discarded sectors.
        subprocess.run(self._build_command("bench", "--seconds=0"), check=True, stdout=subprocess.DEVNULL)
        time.sleep(SETTLE_TIME_S)

    def _run_command(self, subcommand: str, *arguments: str) -> None:
        subprocess.run(self._build_command(subcommand, *arguments), check=True, stdout=sys.stderr)

    def _build_command(self, subcommand: str, *arguments: str) -> list[str]:
        binary = self.settings.binary_directory / "ramvault"
        return [str(binary), subcommand, f"--dir={self._cluster_directory}", *arguments]

    def _build_bench_command(self, *arguments: str) -> list[str]:
        defaults = ["--json", f"--seconds={self.settings.short_duration_s}", *self.settings.bench_arguments]
        return self._build_command("bench", *defaults, *arguments)

    def _wait_until_healthy(self) -> None:
        command = self._build_command("status")
        deadline = time.monotonic() + HEALTH_TIMEOUT_S
        while subprocess.run(command, capture_output=True, check=False).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not healthy after {HEALTH_TIMEOUT_S} s")
            time.sleep(0.5)
