#!/usr/bin/env python3
"""Renders docs/images/latency.svg from benchmarks/update-latency.csv."""

import argparse
import csv
import statistics
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter


def read_runs(path: Path) -> dict[str, list[list[float]]]:
    """Returns each system's runs. A row is one run: the system, then each second's p99 in ms."""
    runs_by_system: dict[str, list[list[float]]] = {}
    for system, *values in csv.reader(path.read_text().splitlines()[1:]):
        runs_by_system.setdefault(system, []).append([float(value) for value in values])
    return runs_by_system


def render_plot(runs_by_system: dict[str, list[list[float]]], output_path: Path) -> None:
    figure = Figure(figsize=(8, 3.6), layout="constrained")
    axes = figure.add_subplot(yscale="log")
    for index, (system, runs) in enumerate(runs_by_system.items()):
        seconds = range(1, len(runs[0]) + 1)
        for run in runs:
            axes.plot(seconds, run, color=f"C{index}", linewidth=0.7, alpha=0.4)
        medians = [statistics.median(values) for values in zip(*runs, strict=True)]
        axes.plot(seconds, medians, color=f"C{index}", linewidth=2, label=system)
    axes.set_title("20,000 updates/s on one machine. Thin lines are runs, thick lines their median", size=10)
    axes.set(xlabel="Seconds since a cold start", ylabel="p99 of each second (ms)", xmargin=0.01)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "ramvault"}):
        figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=Path, help="the CSV file")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file")
    arguments = parser.parse_args()
    render_plot(read_runs(arguments.rows), arguments.output)


if __name__ == "__main__":
    main()
