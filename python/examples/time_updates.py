#!/usr/bin/env python3
"""Times closed-loop updates that rewrite random sectors with their own data, and prints a JSON report."""

import argparse
import json
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

from ramvault import Volume


def run_updates(socket_path: str, seconds: float) -> list[float]:
    latencies = []
    with Volume(socket_path) as volume:
        capacity, end = volume.describe().capacity, time.monotonic() + seconds
        while (start := time.monotonic()) < end:
            if volume.update(random.randrange(capacity), lambda sector: sector.data) is None:
                raise SystemExit(
                    "error: a sector is empty; fill the volume with `ramvault bench --seconds 0`"
                )
            latencies.append(time.monotonic() - start)
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        workers = [
            executor.submit(run_updates, arguments.socket, arguments.seconds)
            for _ in range(arguments.processes)
        ]
        latencies = [latency for worker in workers for latency in worker.result()]
    percentiles = [round(latency * 1e6) for latency in statistics.quantiles(latencies, n=100)]
    rate = round(len(latencies) / arguments.seconds)
    print(json.dumps({"operations_per_s": rate, "p50_us": percentiles[49], "p99_us": percentiles[98]}))


if __name__ == "__main__":
    main()
