#!/usr/bin/env python3
"""Renders throughput and p99 latency against the number of signers from the rows of `run-signer scale`."""

import argparse
import csv
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import NamedTuple

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure


class Row(NamedTuple):
    """One signer in one slot. The fields are the columns of the file, which may have them as its header."""

    slot_index: int
    signer_count: int
    signer_index: int
    updates_per_s: int
    p50_us: int
    p99_us: int
    error_count: int
    mismatch_count: int
    floor_p50_us: int
    floor_p99_us: int


def read_slots(path: Path) -> list[list[Row]]:
    slots: dict[int, list[Row]] = defaultdict(list)
    for line_number, cells in enumerate(csv.reader(path.read_text().splitlines()), start=1):
        if tuple(cells) == Row._fields:
            continue
        if len(cells) != len(Row._fields) or not all(cell.isdigit() for cell in cells):
            raise SystemExit(f"{path}, line {line_number}: expected {len(Row._fields)} integers, got {cells}")
        row = Row(*map(int, cells))
        slots[row.slot_index].append(row)
    if not slots:
        raise SystemExit(f"{path} has no rows")
    return list(slots.values())


def plot_series(
    axes: Axes, slots: list[list[Row]], label: str, get_value: Callable[[list[Row]], float]
) -> None:
    """Draws a point per slot, and a line through the median of each signer count."""
    counts = sorted({rows[0].signer_count for rows in slots})
    medians = [median(get_value(rows) for rows in slots if rows[0].signer_count == count) for count in counts]
    (line,) = axes.plot(counts, medians, label=label)
    axes.scatter(
        [rows[0].signer_count for rows in slots], list(map(get_value, slots)), s=14, color=line.get_color()
    )
    axes.set_xticks(counts)


def render_plot(slots: list[list[Row]], rate: int, output_path: Path) -> None:
    figure = Figure(figsize=(9, 3.8), layout="constrained")
    rate_axes, latency_axes = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    plot_series(rate_axes, slots, "ramvault", lambda rows: sum(row.updates_per_s for row in rows) / 1000)
    counts = rate_axes.get_xticks()
    rate_axes.plot(counts, counts * rate * 0.9 / 1000, "--", color="gray", label="90% of linear")
    rate_axes.set_ylabel("Thousand updates/s, all signers")
    plot_series(latency_axes, slots, "median signer", lambda rows: median(row.p99_us for row in rows) / 1000)
    plot_series(latency_axes, slots, "slowest signer", lambda rows: max(row.p99_us for row in rows) / 1000)
    plot_series(
        latency_axes,
        slots,
        "bare messages, median signer",
        lambda rows: median(row.floor_p99_us for row in rows) / 1000,
    )
    rate_axes.set_ylim(bottom=0)
    latency_axes.set_ylabel("p99 latency (ms)")
    latency_axes.set_yscale("log")
    latency_axes.yaxis.set_major_formatter("{x:,g}")
    for axes in (rate_axes, latency_axes):
        axes.set_xlabel(f"Signers at {rate:,} updates/s each")
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "ramvault"}):
        figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=Path, help="the CSV rows of all signers")
    parser.add_argument("--rate", type=int, default=20_000, help="offered updates/s of each signer")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file")
    arguments = parser.parse_args()
    render_plot(read_slots(arguments.rows), arguments.rate, arguments.output)


if __name__ == "__main__":
    main()
