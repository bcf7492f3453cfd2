#!/usr/bin/env python3
"""Renders docs/images/latency.svg from benchmarks/update-latency.csv."""

import argparse
import csv
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

TITLES = {
    "steady_p99_ms": "Steady p99, ms",
    "p99_ms": "p99 from a cold start, ms",
    "worst_second_p99_ms": "Worst second's p99, ms",
}


def render_plot(rows: list[dict[str, str]], output_path: Path) -> None:
    systems = list(dict.fromkeys(row["system"] for row in rows))
    indexes = [systems.index(row["system"]) for row in rows]
    positions = [index + 0.25 * (int(row["run"]) - 2) for index, row in zip(indexes, rows, strict=True)]
    figure = Figure(figsize=(8, 2.8), layout="constrained")
    for axes, (column, title) in zip(figure.subplots(1, 3, sharey=True), TITLES.items(), strict=True):
        values = [float(row[column]) for row in rows]
        axes.bar_label(axes.barh(positions, values, 0.22, color=[f"C{index}" for index in indexes]))
        axes.set(xlabel=title, xlim=(0, 1.2 * max(values)), ylim=(len(systems) - 0.5, -0.5))
        axes.set_yticks(range(len(systems)), systems)
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "ramvault"}):
        figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=Path, help="the CSV file")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file")
    arguments = parser.parse_args()
    render_plot(list(csv.DictReader(arguments.rows.read_text().splitlines())), arguments.output)


if __name__ == "__main__":
    main()
