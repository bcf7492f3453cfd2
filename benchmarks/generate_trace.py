#!/usr/bin/env python3
"""Writes a synthetic trace for `ramvault bench --trace` to standard output."""

import argparse
import csv
import random
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import TextIO

BURST_RATE_FACTOR = 5
BURST_DURATION_S = 0.2
STRIDE_SECTORS = 4096

# Time in seconds, operation, sector.
Row = tuple[float, str, int]


@dataclass(frozen=True)
class TraceOptions:
    sector_count: int
    rate: int
    duration_s: float
    seed: int = 1


def generate_arrivals(generator: random.Random, rate: float, start_s: float, end_s: float) -> Iterator[float]:
    time_s = start_s
    while (time_s := time_s + generator.expovariate(rate)) < end_s:
        yield time_s


def select_skewed_sector(generator: random.Random, sector_count: int, hot_start: int = 0) -> int:
    """Puts 90% of the selections on the 1% of sectors that begins at `hot_start`."""
    if generator.random() < 0.9:
        return (hot_start + generator.randrange(max(1, sector_count // 100))) % sector_count
    return generator.randrange(sector_count)


def generate_moving_hot_set(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """Updates whose hot set moves to new sectors every second."""
    for time_s in generate_arrivals(generator, options.rate, 0, options.duration_s):
        hot_start = (int(time_s) + 1) * (options.sector_count // 37)
        yield time_s, "update", select_skewed_sector(generator, options.sector_count, hot_start)


def generate_strides(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """Writes of every 4,096th sector, which a placement by remainder would send to one array."""
    for index, time_s in enumerate(generate_arrivals(generator, options.rate, 0, options.duration_s)):
        pass_index, sector = divmod(index * STRIDE_SECTORS, options.sector_count)
        yield time_s, "write", (sector + pass_index) % options.sector_count


def generate_bursts(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """Updates at 5 times the rate for the last 200 ms of every second."""
    for time_s, _ in generate_burst_arrivals(generator, options):
        yield time_s, "update", select_skewed_sector(generator, options.sector_count)


def generate_cold_bursts(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """The same, but each burst selects from all sectors uniformly."""
    for time_s, is_burst in generate_burst_arrivals(generator, options):
        if is_burst:
            yield time_s, "update", generator.randrange(options.sector_count)
        else:
            yield time_s, "update", select_skewed_sector(generator, options.sector_count)


def generate_burst_arrivals(generator: random.Random, options: TraceOptions) -> Iterator[tuple[float, bool]]:
    start_s = 0
    while start_s < options.duration_s:
        burst_start_s = start_s + 1 - BURST_DURATION_S
        phases = (
            (options.rate, start_s, burst_start_s),
            (options.rate * BURST_RATE_FACTOR, burst_start_s, start_s + 1),
        )
        for rate, phase_start_s, phase_end_s in phases:
            for time_s in generate_arrivals(
                generator, rate, phase_start_s, min(phase_end_s, options.duration_s)
            ):
                yield time_s, rate > options.rate
        start_s += 1


def generate_scans(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """Updates, with a sequential scan at the same rate beside them."""
    return interleave_sweep(generator, options, "read", options.rate)


def generate_deletion_sweep(generator: random.Random, options: TraceOptions) -> Iterator[Row]:
    """Updates, with sequential discards at a quarter of the rate beside them."""
    return interleave_sweep(generator, options, "discard", options.rate / 4)


def interleave_sweep(
    generator: random.Random, options: TraceOptions, operation: str, sweep_rate: float
) -> Iterator[Row]:
    total_rate = options.rate + sweep_rate
    sweep_position = 0
    for time_s in generate_arrivals(generator, total_rate, 0, options.duration_s):
        if generator.random() < sweep_rate / total_rate:
            yield time_s, operation, sweep_position % options.sector_count
            sweep_position += 1
        else:
            yield time_s, "update", select_skewed_sector(generator, options.sector_count)


PATTERNS: dict[str, Callable[[random.Random, TraceOptions], Iterator[Row]]] = {
    "moving-hot-set": generate_moving_hot_set,
    "strides": generate_strides,
    "bursts": generate_bursts,
    "cold-bursts": generate_cold_bursts,
    "scans": generate_scans,
    "deletion-sweep": generate_deletion_sweep,
}


def write_trace(output: TextIO, pattern: str, options: TraceOptions) -> None:
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(["time_us", "op", "sector"])
    rows = PATTERNS[pattern](random.Random(options.seed), options)
    writer.writerows((round(time_s * 1e6), operation, sector) for time_s, operation, sector in rows)


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def main() -> None:
    epilog = "patterns:\n" + "\n".join(
        f"  {name:16}{function.__doc__}" for name, function in PATTERNS.items()
    )
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("pattern", choices=PATTERNS)
    parser.add_argument("--sectors", type=parse_positive_integer, required=True, help="the volume's capacity")
    parser.add_argument(
        "--rate", type=parse_positive_integer, default=20_000, help="base requests per second"
    )
    parser.add_argument("--seconds", type=parse_positive_integer, default=10)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = TraceOptions(arguments.sectors, arguments.rate, arguments.seconds, arguments.seed)
    write_trace(sys.stdout, arguments.pattern, options)


if __name__ == "__main__":
    main()
