"""The speed targets. Each row takes its measurements and yields one check per figure."""

import statistics
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from generate_trace import PATTERNS
from measurements import FAULT_TIME_S, PEAK_RATE, Measurements
from valkey_cluster import FAULT_REPLICA_COUNT, LOSS_TOLERANCE, Report, ValkeyCluster

CURVE_RATES = (5_000, PEAK_RATE, 50_000, 100_000, 200_000, 400_000, 600_000)
OVERLOAD_FACTORS = (2, 10)
MAX_RECOVERY_S = 2
MAX_FAULT_CALL_US = 20_000
# Long enough to measure a recovery that misses MAX_RECOVERY_S several times over.
MIN_FAULT_DURATION_S = 12
ROLLING_RESTART_DURATION_S = 40
# The tuning that gives Valkey its lowest latency with encryption.
VALKEY_VARIANT = "TLS TCP_NODELAY"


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
    return Check(f"{name}: failures", report["error_count"] + report["mismatch_count"], maximum=0)


def check_valkey_latency(
    measurements: Measurements, operation: str, report: Report, factor: float
) -> Iterator[Check]:
    if valkey := measurements.run_valkey(VALKEY_VARIANT, operation, PEAK_RATE):
        yield Check("Valkey's p99, us", valkey["p99_us"])
        yield Check("p99 / Valkey's", report["p99_us"] / valkey["p99_us"], maximum=factor)


def check_steady_ratio(measurements: Measurements, name: str, p99_us: int, factor: float) -> Iterator[Check]:
    """The steady p99 is the median of each second's p99 in the last half of the main job."""
    yield Check(f"{name} p99, us", p99_us)
    seconds = measurements.run_at_rate("update", PEAK_RATE)["seconds"][: measurements.settings.duration_s]
    steady_p99_us = statistics.median(second["p99_us"] for second in seconds[len(seconds) // 2 :])
    yield Check(f"{name} p99 / steady", p99_us / steady_p99_us, maximum=factor)


def check_fault(measurements: Measurements, report: Report) -> Iterator[Check]:
    yield Check("p99, us", report["p99_us"])
    yield from check_steady_ratio(measurements, "worst second", report["worst_second_p99_us"], 3)
    yield Check("slowest call, us", report["max_us"], maximum=MAX_FAULT_CALL_US)
    yield Check("stolen cores", report["stolen_cores"])
    yield check_failures("update", report)


def get_fault_duration(measurements: Measurements) -> int:
    """The load must last until full redundancy; bench reports null otherwise."""
    return max(MIN_FAULT_DURATION_S, measurements.settings.short_duration_s)


def check_valkey_fault(
    measurements: Measurements, name: str, inject: Callable[[ValkeyCluster], None]
) -> Iterator[Check]:
    if valkey := measurements.run_valkey_fault(
        VALKEY_VARIANT, name, get_fault_duration(measurements), inject
    ):
        yield Check("Valkey's worst second, us", valkey["worst_second_p99_us"])
        yield Check("Valkey's slowest call, us", valkey["max_us"])
        yield Check("Valkey's errors", valkey["error_count"])


def measure_update(measurements: Measurements) -> Iterator[Check]:
    """20,000 updates/s from the attach on."""
    report = measurements.run_at_rate("update", PEAK_RATE)
    yield Check("p50, us", report["p50_us"])
    yield from check_steady_ratio(measurements, "whole run", report["p99_us"], 1.5)
    yield Check("worst second, us", report["worst_second_p99_us"])
    yield Check("cores", report["cpu_cores"])
    yield Check("the enclaves' cores", report["enclave_cpu_cores"])
    yield Check("bytes sent per update", report["sent_bytes_per_operation"], maximum=9000)
    yield Check("packets sent per s", report["sent_packets_per_s"])
    yield check_failures("update", report)
    yield from check_valkey_latency(measurements, "update", report, 0.5)
    if valkey := measurements.run_valkey(VALKEY_VARIANT, "update", PEAK_RATE):
        yield Check("Valkey's p50, us", valkey["p50_us"])
        yield Check("Valkey's worst second, us", valkey["worst_second_p99_us"])
        yield Check("Valkey's cores", valkey["cpu_cores"])
        yield Check("cores / Valkey's", report["cpu_cores"] / valkey["cpu_cores"], maximum=0.5)
        yield Check("stolen cores, the larger", max(report["stolen_cores"], valkey["stolen_cores"]))


def measure_in_memory(measurements: Measurements) -> Iterator[Check]:
    """The same, while the signer loads and keeps the whole volume."""
    arguments = ["--keep-volume-in-memory", f"--seconds={measurements.settings.duration_s}"]
    report = measurements.run_bench("volume in memory", *arguments)
    yield from check_steady_ratio(measurements, "whole run", report["p99_us"], 2)
    yield Check(
        "last whole second's p99, us", report["seconds"][measurements.settings.duration_s - 1]["p99_us"]
    )
    yield check_failures("update", report)
    yield from check_valkey_latency(measurements, "update", report, 0.5)


def measure_uneven(measurements: Measurements) -> Iterator[Check]:
    """A moving hot set, bursts to 100,000/s on cold sectors, and scans beside updates."""
    for pattern in ("moving-hot-set", "cold-bursts", "scans"):
        report = measurements.run_trace(pattern)
        if pattern == "cold-bursts":
            yield Check(f"{pattern} p99, us", report["p99_us"], maximum=5000)
        else:
            yield from check_steady_ratio(measurements, pattern, report["p99_us"], 1.5)
        yield check_failures(pattern, report)


def measure_transfer(measurements: Measurements) -> Iterator[Check]:
    """20,000 transfers/s into one wallet."""
    report = measurements.run_bench("transfer", "--op=transfer")
    yield Check("transfers/s", report["operations_per_s"], minimum=0.99 * PEAK_RATE)
    yield Check("p99, us", report["p99_us"], maximum=2000)
    yield Check("sum of balances", abs(report["balance_sum"]), maximum=0)
    yield check_failures("transfer", report)


def run_fault(measurements: Measurements, fault: str, pause_s: int = 0) -> Report:
    duration_s = get_fault_duration(measurements)
    arguments = [f"--fault={fault}", f"--fault-at={FAULT_TIME_S}", f"--pause-seconds={pause_s}"]
    return measurements.run_bench(fault, *arguments, f"--seconds={duration_s}", "--verify")


def measure_kill(measurements: Measurements) -> Iterator[Check]:
    """20,000 updates/s while 3 enclaves of every array are killed."""
    report = run_fault(measurements, "kill")
    yield from check_recovery(measurements, report, MAX_RECOVERY_S)
    yield from check_valkey_fault(measurements, "kill", lambda valkey: valkey.servers.kill_replicas())


def check_recovery(measurements: Measurements, report: Report, max_recovery_s: int) -> Iterator[Check]:
    yield from check_fault(measurements, report)
    yield Check("full redundancy, s", report["recovery_s"], maximum=max_recovery_s)


def measure_pause(measurements: Measurements) -> Iterator[Check]:
    """The same while they are paused for 3 s, which the time to full redundancy includes."""
    yield from check_recovery(measurements, run_fault(measurements, "pause", pause_s=3), 3 + MAX_RECOVERY_S)
    yield from check_valkey_fault(measurements, "pause", lambda valkey: valkey.servers.pause_replicas(3))


def measure_pause_kill(measurements: Measurements) -> Iterator[Check]:
    """The same while they resume after 1 s, and 3 others are killed."""
    yield from check_recovery(
        measurements, run_fault(measurements, "pause-then-kill", pause_s=1), MAX_RECOVERY_S
    )
    yield from check_valkey_fault(
        measurements, "pause-kill", lambda valkey: valkey.pause_and_kill_replicas(1)
    )


def measure_rolling(measurements: Measurements) -> Iterator[Check]:
    """The same while `ramvault upgrade` replaces every enclave."""
    report = measurements.run_rolling_restart(ROLLING_RESTART_DURATION_S)
    yield from check_fault(measurements, report)
    yield Check("upgrade, s", report["upgrade_s"], maximum=ROLLING_RESTART_DURATION_S - FAULT_TIME_S)
    yield from check_valkey_fault(measurements, "rolling", ValkeyCluster.restart_replicas_in_turn)


def measure_history(measurements: Measurements) -> Iterator[Check]:
    """A signer is killed, then 3 enclaves of every array; the history of both signers is checked."""
    fault = ["--fault=kill", f"--seconds={get_fault_duration(measurements)}", "--verify"]
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        report = measurements.run_failover("history", f"--history={file.name}", successor_arguments=fault)
    yield Check("operations", report["history"]["operation_count"])
    yield Check("violations", report["history"]["violation_count"], maximum=0)
    yield check_failures("successor", report)


def measure_large_enclave(measurements: Measurements) -> Iterator[Check]:
    """20,000 updates/s while 1 and then 3 members of one large array refill."""
    for refill in measurements.run_large_refill()["loaded_refills"]:
        name = f"{refill['joiner_count']} killed"
        yield Check(f"{name}: GB/s", refill["table_gb_per_s"], minimum=2)
        yield Check(
            f"{name}: worst second / healthy p99",
            max(refill["refilling_p99s_us"]) / statistics.median(refill["healthy_p99s_us"]),
            maximum=2,
        )
        yield Check(f"{name}: errors", refill["error_count"], maximum=0)


def measure_generator_floor(measurements: Measurements) -> Iterator[Check]:
    """The generator's own latency at 20,000/s, which every other figure includes."""
    report = measurements.run_generator_floor()
    yield Check("p50, us", report["p50_us"])
    yield Check("p99, us", report["p99_us"])


def measure_write(measurements: Measurements) -> Iterator[Check]:
    """Write latency at 20,000/s."""
    report = measurements.run_at_rate("write", PEAK_RATE)
    yield Check("p99, us", report["p99_us"], maximum=500)
    yield Check("p99.9, us", report["p999_us"], maximum=2000)
    yield check_failures("write", report)
    yield from check_valkey_latency(measurements, "write", report, 0.5)


def measure_cpu(measurements: Measurements) -> Iterator[Check]:
    """Cores at 20,000 updates/s when the signer does not poll."""
    report = measurements.run_bench("polling off", "--polling=false")
    yield Check("cores", report["cpu_cores"])
    yield Check("the enclaves' cores", report["enclave_cpu_cores"], maximum=2)
    yield Check("p99, us", report["p99_us"])


def measure_tenfold(measurements: Measurements) -> Iterator[Check]:
    """Update latency at 200,000/s."""
    report = measurements.run_at_rate("update", 10 * PEAK_RATE)
    yield Check("p99, us", report["p99_us"], maximum=5000)
    yield check_failures("update", report)


def measure_memory(measurements: Measurements) -> Iterator[Check]:
    """The servers' memory, and what 6 replicas cost Valkey."""
    yield Check("memory / data", measurements.measure_memory_ratio(), maximum=1.55)
    for count in (LOSS_TOLERANCE, FAULT_REPLICA_COUNT):
        if valkey := measurements.run_valkey(VALKEY_VARIANT, "update", PEAK_RATE, count):
            yield Check(f"Valkey, {count} replicas: memory / data", valkey["memory_ratio"])
            yield Check(f"Valkey, {count} replicas: p99, us", valkey["p99_us"])
            yield Check(f"Valkey, {count} replicas: cores", valkey["cpu_cores"])


def measure_peak(measurements: Measurements) -> Iterator[Check]:
    """Closed-loop update throughput."""
    report = measurements.run_at_rate("update", 0)
    yield Check("updates/s", report["operations_per_s"])
    yield check_failures("update", report)
    if valkey := measurements.run_valkey(VALKEY_VARIANT, "update", 0):
        yield Check("Valkey's updates/s", valkey["operations_per_s"])
        yield Check(
            "updates/s / Valkey's", report["operations_per_s"] / valkey["operations_per_s"], minimum=3
        )


def measure_write_peak(measurements: Measurements) -> Iterator[Check]:
    """Closed-loop write throughput."""
    report = measurements.run_at_rate("write", 0)
    rate = report["operations_per_s"]
    yield Check("writes/s", rate, minimum=600_000)
    yield Check("CPU per write, us", 1e6 * report["cpu_cores"] / rate if rate else None, maximum=25)
    yield check_failures("write", report)
    if plain_report := measurements.run_valkey("plain", "write", 0):
        yield Check("Valkey's writes/s without TLS", plain_report["operations_per_s"])
        yield Check("writes/s / Valkey's", rate / plain_report["operations_per_s"], minimum=2)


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
        yield Check(f"{distribution} reads/s", report["operations_per_s"], minimum=1_000_000)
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
    report = measurements.run_failover("failover")
    yield Check("attach to first commit, ms", report["attach_to_first_commit_ms"], maximum=50)
    yield from check_steady_ratio(measurements, "first second", report["seconds"][0]["p99_us"], 3)
    yield check_failures("successor", report)


def measure_overload(measurements: Measurements) -> Iterator[Check]:
    """Bursts to 100,000 updates/s, and 2 and 10 times the closed-loop peak."""
    bursts = measurements.run_trace("bursts")
    yield Check("bursts: p99, us", bursts["p99_us"])
    yield check_failures("bursts", bursts)
    peak_rate = max(1, round(measurements.run_at_rate("update", 0)["operations_per_s"]))
    for factor in OVERLOAD_FACTORS:
        name = f"{factor} times the peak"
        report = measurements.run_bench(name, f"--rate={factor * peak_rate}")
        error_counts = report["error_counts_by_kind"]
        # `not_submitted` means that the generator, not the volume, fell behind.
        submitted_count = report["operation_count"] - error_counts.get("not_submitted", 0)
        late_count = sum(
            count for kind, count in error_counts.items() if kind not in ("overloaded", "not_submitted")
        )
        yield Check(f"{name}: submitted / peak", submitted_count / report["duration_s"] / peak_rate)
        yield Check(f"{name}: goodput / peak", report["operations_per_s"] / peak_rate, minimum=0.9)
        yield Check(f"{name}: other errors, %", 100 * late_count / submitted_count, maximum=0.1)
        yield Check(f"{name}: wrong answers", report["mismatch_count"], maximum=0)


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
        "Valkey write": lambda rate: measurements.run_valkey(VALKEY_VARIANT, "write", rate),
        "Valkey update": lambda rate: measurements.run_valkey(VALKEY_VARIANT, "update", rate),
    }
    for name, measure in series.items():
        for rate in CURVE_RATES:
            if (report := measure(rate)) is None:
                break
            yield Check(f"{name} at {rate:,}/s: p99, us", report["p99_us"])
            if report["operations_per_s"] < 0.95 * rate:
                break


Row = Callable[[Measurements], Iterator[Check]]

DEFAULT_ROWS: dict[str, Row] = {
    "floor": measure_generator_floor,
    "update": measure_update,
    "in-memory": measure_in_memory,
    "uneven": measure_uneven,
    "transfer": measure_transfer,
    "failover": measure_failover,
    "kill": measure_kill,
    "pause": measure_pause,
    "pause-kill": measure_pause_kill,
    "rolling": measure_rolling,
    "history": measure_history,
    "memory": measure_memory,
    "tenfold": measure_tenfold,
    "peak": measure_peak,
    "large-enclave": measure_large_enclave,
}

ROWS: dict[str, Row] = DEFAULT_ROWS | {
    "write": measure_write,
    "write-peak": measure_write_peak,
    "hot-sector": measure_hot_sector,
    "cold-reads": measure_cold_reads,
    "lone-read": measure_lone_read,
    "overload": measure_overload,
    "traces": measure_traces,
    "cpu": measure_cpu,
    "curve": measure_curve,
}
