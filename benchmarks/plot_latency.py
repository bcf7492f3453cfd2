#!/usr/bin/env python3
"""Renders p99 latency against offered load from the results.json of run_targets.py."""

import argparse
import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from valkey_cluster import Report

# Overloaded points leave through the top edge instead of compressing the rest.
MAX_LATENCY_MS = 100


def render_latency_plot(reports: dict[str, Report], output_path: Path) -> None:
    """Plots the open-loop reports that belong to a series. Writes nothing if there are none."""
    points_by_series: dict[str, list[tuple[int, float]]] = {}
    for report in reports.values():
        if report.get("rate"):
            points_by_series.setdefault(report["series"], []).append(
                (report["rate"], report["p99_us"] / 1000)
            )
    if not points_by_series:
        return

    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(xscale="log", yscale="log")
    for series, points in sorted(points_by_series.items(), key=lambda item: item[0].lower()):
        rates, latencies_ms = zip(*sorted(points), strict=True)
        line_style = "-" if series.startswith("ramvault") else "--"
        axes.plot(rates, latencies_ms, marker="o", markersize=4, linestyle=line_style, label=series)
    axes.set_ylim(0.1, MAX_LATENCY_MS)
    axes.set_xlabel("Offered load (operations/s, 4 KiB, Poisson arrivals)")
    axes.set_ylabel("p99 latency (ms)")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,g}"))
        axis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", fontsize="small")
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "ramvault"}):
        figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="later files replace equal measurements")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file")
    arguments = parser.parse_args()
    reports = {
        name: report
        for path in arguments.results
        for name, report in json.loads(path.read_text())["reports"].items()
    }
    render_latency_plot(reports, arguments.output)


if __name__ == "__main__":
    main()
