#!/usr/bin/env python3
"""Measures ramvault against its speed targets, with Valkey in the same run.

Writes results.json and latency.svg, and prints each figure beside its target.
"""

import argparse
import json
import os
import platform
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any

from generate_trace import parse_positive_integer
from measurements import REPOSITORY, Measurements, Settings
from plot_latency import render_latency_plot
from targets import DEFAULT_ROWS, ROWS, Check


def parse_arguments() -> argparse.Namespace:
    epilog = "rows:\n" + "\n".join(f"  {name:14}{function.__doc__}" for name, function in ROWS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"default: {' '.join(DEFAULT_ROWS)}")
    parser.add_argument("--arrays", type=parse_positive_integer, default=64)
    parser.add_argument("--sectors", type=parse_positive_integer, default=3_000_000)
    parser.add_argument(
        "--large-sectors", type=parse_positive_integer, default=4_000_000, help="of one array"
    )
    parser.add_argument("--valkey-keys", type=parse_positive_integer, default=300_000)
    parser.add_argument("--seconds", type=parse_positive_integer, default=60, help="for 20,000 updates/s")
    parser.add_argument("--short-seconds", type=parse_positive_integer, default=10, help="for other loads")
    parser.add_argument("--rounds", type=parse_positive_integer, default=3, help="runs of all rows, in turn")
    parser.add_argument("--no-valkey", action="store_true", help="omit Valkey and the targets relative to it")
    parser.add_argument("--binary-directory", type=Path, help="default: build target/release and use it")
    parser.add_argument(
        "--up-arguments", default="", help="for `ramvault up`, as in --up-arguments=--cache-parity=5"
    )
    parser.add_argument("--bench-arguments", default="", help="for every `ramvault bench`")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "target" / "benchmarks")
    arguments = parser.parse_args()
    if unknown_rows := [row for row in arguments.rows if row not in ROWS]:
        parser.error(f"unknown rows {unknown_rows}; expected some of {list(ROWS)}")
    return arguments


def build_binaries() -> Path:
    packages = ["--workspace"]
    subprocess.run(["cargo", "build", "--release", "--locked", *packages], cwd=REPOSITORY, check=True)
    return REPOSITORY / "target" / "release"


def describe_environment() -> dict[str, Any]:
    cpu_lines = Path("/proc/cpuinfo").read_text().splitlines()
    cpu_models = (line.partition(":")[2].strip() for line in cpu_lines if line.startswith("model name"))
    command = ["git", "describe", "--always", "--dirty"]
    commit = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False).stdout
    return {
        "commit": commit.strip() or None,  # A source archive has none.
        "cpu_model": next(cpu_models, platform.machine()),
        "core_count": len(os.sched_getaffinity(0)),
        "kernel": platform.release(),
        "initial_load_average": os.getloadavg()[0],
    }


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_checks(row: str, checks: list[Check]) -> str:
    """`checks` has one figure of each round. The target is met only if every round meets it."""
    limits = (("<=", checks[0].maximum), (">=", checks[0].minimum))
    target = " ".join(f"{operator} {format_number(limit)}" for operator, limit in limits if limit is not None)
    verdict = "" if not target else "met" if all(check.is_met() for check in checks) else "MISSED"
    values = " ".join(
        f"{'none' if check.value is None else format_number(check.value):>10}" for check in checks
    )
    return f"{row:14}{checks[0].name:40}{values}  {target:12}{verdict}".rstrip()


def run_row(measurements: Measurements, row: str, round_results: dict[str, Any]) -> Iterator[Check]:
    checks = round_results["rows"][row] = []
    try:
        for check in ROWS[row](measurements):
            checks.append(asdict(check) | {"is_met": check.is_met()})
            print(format_checks(row, [check]), file=sys.stderr)
            yield check
    except (subprocess.SubprocessError, OSError) as error:
        round_results["failed_rows"][row] = str(error)
        print(f"{row:14}FAILED: {error}", flush=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the clusters.
    settings = Settings(
        binary_directory=arguments.binary_directory or build_binaries(),
        array_count=arguments.arrays,
        sector_count=arguments.sectors,
        large_sector_count=arguments.large_sectors,
        valkey_key_count=None if arguments.no_valkey else arguments.valkey_keys,
        duration_s=arguments.seconds,
        short_duration_s=min(arguments.seconds, arguments.short_seconds),
        up_arguments=arguments.up_arguments.split(),
        bench_arguments=arguments.bench_arguments.split(),
    )
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results: dict[str, Any] = {"environment": describe_environment(), "settings": asdict(settings)}
    rounds = results["rounds"] = []
    table: dict[tuple[str, str], list[Check]] = {}
    with ExitStack() as stack:
        measurements = Measurements(settings, stack)
        for index in range(arguments.rounds):
            print(f"Round {index + 1} of {arguments.rounds}", file=sys.stderr)
            measurements.reports = {}
            rounds.append({"rows": {}, "failed_rows": {}, "reports": measurements.reports})
            for row in arguments.rows or DEFAULT_ROWS:
                for check in run_row(measurements, row, rounds[-1]):
                    table.setdefault((row, check.name), []).append(check)
                results |= rounds[-1]
                (arguments.output_directory / "results.json").write_text(
                    json.dumps(results, indent=1, default=str)
                )
    for (row, _), checks in table.items():
        print(format_checks(row, checks))
    render_latency_plot(results["reports"], arguments.output_directory / "latency.svg")
    print(f"Results are in {arguments.output_directory}", file=sys.stderr)
    sys.exit(1 if any(round_results["failed_rows"] for round_results in rounds) else 0)


if __name__ == "__main__":
    main()
