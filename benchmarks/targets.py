"""The speed targets. Each row takes its measurements and yields one check per figure."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from generate_trace import PATTERNS
from measurements import PEAK_RATE, WARM_UP_ARGUMENT, Measurements
from valkey_cluster import Report

CURVE_RATES = (5_000, PEAK_RATE, 50_000, 100_000, 200_000, 400_000, 600_000)
MIN_FAULT_DURATIONS_S = {"kill": 26, "pause": 9}
OVERLOAD_RATE = 2_000_000
VALKEY_TLS_VARIANTS = ("TLS", "TLS TCP_NODELAY")


@dataclass(frozen=True)
class Check:
    """A figure, with its target if it has one. A `value` of None misses any target."""

    name: str
    value: float | None
    maximum: float | None = None
    minimum: float | None = None

    def is_met(self) -> bool:
        if self.value is None:
            return False
        return (self.maximum is None or self.value <= self.maximum) and (
            self.minimum is None or self.value >= self.minimum
        )


def check_failures(name: str, report: Report) -> Check:
    return Check(
        f"{name}: errors and wrong answers", report["error_count"] + report["mismatch_count"], maximum=0
    )


def check_valkey_latency(
    measurements: Measurements, name: str, p99_us: int, factor: float
) -> Iterator[Check]:
    reports = [measurements.run_valkey(variant, PEAK_RATE) for variant in VALKEY_TLS_VARIANTS]
    if valkey_p99_us := min((report["p99_us"] for report in reports if report), default=None):
        yield Check("Valkey's best write p99 with TLS, us", valkey_p99_us)
        yield Check(f"{name} p99 / Valkey's", p99_us / valkey_p99_us, maximum=factor)


def measure_write(measurements: Measurements) -> Iterator[Check]:
    """Write latency at 20,000/s."""
    report = measurements.run_at_rate("write", PEAK_RATE)
    yield Check("write p99, us", report["p99_us"], maximum=500)
    yield Check("write p99.9, us", report["p999_us"], maximum=2000)
    yield check_failures("write", report)
    yield from check_valkey_latency(measurements, "write", report["p99_us"], 0.5)


def measure_update(measurements: Measurements) -> Iterator[Check]:
    """Update latency at 20,000/s."""
    report = measurements.run_at_rate("update", PEAK_RATE)
    yield Check("update p99, us", report["p99_us"], maximum=1200)
    yield check_failures("update", report)
    cold_start = measurements.run_bench("update without warm-up", "--op=update", f"--rate={PEAK_RATE}")
    yield Check("update p99 with an empty read cache, us", cold_start["p99_us"])
    yield from check_valkey_latency(measurements, "update", report["p99_us"], 1)


def measure_cpu(measurements: Measurements) -> Iterator[Check]:
    """Cores at 20,000 updates/s, with and without polling."""
    yield Check("cores", measurements.run_at_rate("update", PEAK_RATE)["cpu_cores"], maximum=6)
    arguments = ["--op=update", f"--rate={PEAK_RATE}", "--polling=false", WARM_UP_ARGUMENT]
    report = measurements.run_bench("polling off", *arguments, up_arguments=("--polling-us=0",))
    yield Check("cores with polling off", report["cpu_cores"], maximum=3)
    yield Check("update p99 with polling off, us", report["p99_us"])


def measure_fault(measurements: Measurements, fault: str) -> Iterator[Check]:
    # The load must last until full redundancy; bench reports null otherwise.
    duration_s = max(MIN_FAULT_DURATIONS_S[fault], measurements.settings.duration_s)
    arguments = ["--op=update", f"--rate={PEAK_RATE}", f"--seconds={duration_s}", f"--fault={fault}"]
    report = measurements.run_bench(fault, *arguments, WARM_UP_ARGUMENT, "--fault-at=1", "--verify")
    recovery_s = report["recovery_s"]
    affected_seconds = report["seconds"][1 : None if recovery_s is None else int(recovery_s) + 2]
    yield Check("update p99, us", report["p99_us"], maximum=3000)
    yield Check("update p99 of the worst second of the fault, us", max(s["p99_us"] for s in affected_seconds))
    yield Check("longest gap between commits, us", report["max_gap_us"], maximum=20_000)
    yield Check("time to full redundancy, s", recovery_s, maximum=duration_s - 1)
    yield check_failures("update", report)


def measure_kill(measurements: Measurements) -> Iterator[Check]:
    """20,000 updates/s while 3 enclaves of every array are killed."""
    return measure_fault(measurements, "kill")


def measure_pause(measurements: Measurements) -> Iterator[Check]:
    """20,000 updates/s while 3 enclaves of every array are paused."""
    return measure_fault(measurements, "pause")


def measure_tenfold(measurements: Measurements) -> Iterator[Check]:
    """Write latency at 200,000/s."""
    report = measurements.run_at_rate("write", 10 * PEAK_RATE)
    yield Check("write p99, us", report["p99_us"], maximum=2000)
    yield check_failures("write", report)


def measure_peak(measurements: Measurements) -> Iterator[Check]:
    """Closed-loop write throughput."""
    report = measurements.run_at_rate("write", 0)
    rate = report["operations_per_s"]
    yield Check("writes/s", rate, minimum=600_000)
    yield Check("CPU per write, us", 1e6 * report["cpu_cores"] / rate if rate else None, maximum=25)
    yield check_failures("write", report)
    if tls_report := measurements.run_valkey("TLS", 0):
        yield Check("Valkey's writes/s with TLS", tls_report["operations_per_s"])
    if plain_report := measurements.run_valkey("plain", 0):
        yield Check("Valkey's writes/s without TLS", plain_report["operations_per_s"])
        yield Check("writes/s / Valkey's without TLS", rate / plain_report["operations_per_s"], minimum=2)


def measure_hot_sector(measurements: Measurements) -> Iterator[Check]:
    """50,000 writes/s on one sector."""
    report = measurements.run_bench("hot sector", "--op=write", "--rate=50000", "--sectors=1")
    yield Check("write p99, us", report["p99_us"], maximum=1000)
    yield check_failures("write", report)


def measure_cold_reads(measurements: Measurements) -> Iterator[Check]:
    """Closed-loop throughput of sequential and random reads."""
    for distribution in ("sequential", "uniform"):
        arguments = ["--op=read", "--rate=0", f"--distribution={distribution}"]
        report = measurements.run_bench(f"{distribution} reads", *arguments)
        yield Check(f"{distribution} reads/s", report["operations_per_s"], minimum=500_000)
        yield check_failures(distribution, report)


def measure_lone_read(measurements: Measurements) -> Iterator[Check]:
    """One cold read at a time, against the bare messages of a quorum read."""
    report = measurements.run_bench(
        "lone read", "--op=read", "--rate=0", "--depth=1", "--distribution=uniform"
    )
    floor = measurements.run_read_floor()
    yield Check("read p50, us", report["p50_us"])
    yield Check("floor p50, us", floor["p50_us"])
    yield Check("read p50 / floor", report["p50_us"] / floor["p50_us"], maximum=1.5)


def measure_failover(measurements: Measurements) -> Iterator[Check]:
    """Attach to first commit, after a signer is killed at 20,000 updates/s."""
    report = measurements.run_failover()
    yield Check("attach to first commit, ms", report["attach_to_first_commit_ms"], maximum=500)
    yield check_failures("successor", report)


def measure_overload(measurements: Measurements) -> Iterator[Check]:
    """Bursts to 100,000 updates/s, and 2,000,000 offered writes/s."""
    bursts = measurements.run_trace("bursts")
    yield Check("bursts: p99, us", bursts["p99_us"])
    yield check_failures("bursts", bursts)
    peak_rate = measurements.run_at_rate("write", 0)["operations_per_s"]
    report = measurements.run_bench("overload", "--op=write", f"--rate={OVERLOAD_RATE}")
    error_counts = report["error_counts_by_kind"]
    # `not_submitted` means that the generator, not the volume, fell behind.
    other_count = (
        report["error_count"] - error_counts.get("overloaded", 0) - error_counts.get("not_submitted", 0)
    )
    ratio = report["operations_per_s"] / peak_rate if peak_rate else None
    yield Check("overload: writes/s / closed-loop peak", ratio, minimum=0.5)
    yield Check("overload: refusals as overloaded", error_counts.get("overloaded", 0))
    yield Check("overload: other errors and wrong answers", other_count + report["mismatch_count"], maximum=0)


def measure_traces(measurements: Measurements) -> Iterator[Check]:
    """Every pattern of generate_trace.py."""
    for pattern in PATTERNS:
        report = measurements.run_trace(pattern)
        yield Check(f"{pattern}: p99, us", report["p99_us"])
        yield check_failures(pattern, report)


def measure_curve(measurements: Measurements) -> Iterator[Check]:
    """Latency against load for latency.svg, up to the first rate that each system cannot sustain."""
    series: dict[str, Callable[[int], Report | None]] = {
        "write": lambda rate: measurements.run_at_rate("write", rate),
        "update": lambda rate: measurements.run_at_rate("update", rate),
        "Valkey TLS": lambda rate: measurements.run_valkey("TLS", rate),
        "Valkey TLS TCP_NODELAY": lambda rate: measurements.run_valkey("TLS TCP_NODELAY", rate),
        "Valkey plain TCP_NODELAY": lambda rate: measurements.run_valkey("plain TCP_NODELAY", rate),
    }
    for name, measure in series.items():
        for rate in CURVE_RATES:
            if (report := measure(rate)) is None:
                break
            yield Check(f"{name} at {rate:,}/s: p99, us", report["p99_us"])
            if report["operations_per_s"] < 0.95 * rate:
                break


ROWS: dict[str, Callable[[Measurements], Iterator[Check]]] = {
    "write": measure_write,
    "update": measure_update,
    "kill": measure_kill,
    "pause": measure_pause,
    "tenfold": measure_tenfold,
    "peak": measure_peak,
    "hot-sector": measure_hot_sector,
    "cold-reads": measure_cold_reads,
    "lone-read": measure_lone_read,
    "failover": measure_failover,
    "overload": measure_overload,
    "traces": measure_traces,
    "curve": measure_curve,
    "cpu": measure_cpu,  # Last, because it replaces the cluster.
}
