#!/usr/bin/env python3
"""Runs Valkey without persistence. Each write reaches a primary and 3 replicas, and so survives 3 failures.

As a command, it serves one machine's part of a cluster. `valkey-server` must be on PATH.
SIGUSR1 then kills that machine's replicas, which restart empty.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from generate_trace import parse_positive_integer

# With 4, each primary is 73% busy at 20,000 writes/s (journal/load-generator.md).
LOCAL_SHARD_COUNT = 8
# The count of `WAIT`, and of the replicas of each shard that a fault hits.
LOSS_TOLERANCE = 3
# With fewer replicas, `WAIT` blocks during a fault.
FAULT_REPLICA_COUNT = 2 * LOSS_TOLERANCE
VALUE_KIB = 4
START_TIMEOUT_S = 30
RESTART_INTERVAL_S = 0.05

Report = dict[str, Any]


class Address(NamedTuple):
    host: str
    port: int


# The primary, then its replicas.
Shard = list[Address]


class Servers:
    """The `valkey-server` processes that `shards` place on `host`."""

    def __init__(
        self, stack: ExitStack, shards: list[Shard], host: str, certificate: Path | None, *, use_nodelay: bool
    ) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="valkey-")))
        preload = {"LD_PRELOAD": str(_build_nodelay_library(directory))} if use_nodelay else {}
        self._environment = os.environ | preload
        self._processes: list[subprocess.Popen[bytes]] = []
        self._commands: list[list[str]] = []
        # For each replica's index in its shard, the indices in `_processes`.
        self._replica_indices: dict[int, list[int]] = defaultdict(list)
        stack.callback(self._kill_processes)
        for shard in shards:
            for copy_index, address in enumerate(shard):
                if address.host != host:
                    continue
                if copy_index > 0:
                    self._replica_indices[copy_index - 1].append(len(self._processes))
                command = _build_server_command(directory, address, shard[0], certificate)
                self._commands.append(command)
                self._processes.append(self._start_process(command))

    def restart_exited_processes(self) -> None:
        for index, process in enumerate(self._processes):
            if process.poll() is not None:
                self._processes[index] = self._start_process(self._commands[index])

    def kill_replicas(self, replicas: Iterable[int] = range(LOSS_TOLERANCE)) -> None:
        """They restart at once and empty, as killed enclaves do."""
        victims = self.list_replicas(replicas)
        for process in victims:
            process.kill()
        for process in victims:
            process.wait()
        self.restart_exited_processes()

    def pause_replicas(self, duration_s: float) -> None:
        self.signal_replicas(signal.SIGSTOP, range(LOSS_TOLERANCE))
        time.sleep(duration_s)
        self.signal_replicas(signal.SIGCONT, range(LOSS_TOLERANCE))

    def signal_replicas(self, number: signal.Signals, replicas: Iterable[int]) -> None:
        for process in self.list_replicas(replicas):
            process.send_signal(number)

    def list_replicas(self, replicas: Iterable[int]) -> list[subprocess.Popen[bytes]]:
        """Returns the processes of every shard that have one of the indices `replicas` in their shard."""
        return [self._processes[index] for replica in replicas for index in self._replica_indices[replica]]

    def list_process_ids(self) -> list[int]:
        return [process.pid for process in self._processes]

    def get_cpu_s(self) -> float:
        ticks = 0
        for process in self._processes:
            fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])  # utime and stime
        return ticks / os.sysconf("SC_CLK_TCK")

    def _start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        return subprocess.Popen(command, env=self._environment, stdout=subprocess.DEVNULL)

    def _kill_processes(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()


@dataclass(frozen=True)
class ValkeyCluster:
    load_command: list[str]
    servers: Servers
    replica_count: int
    key_count: int
    wait_until_healthy: Callable[[], object]

    def run_load(self, *arguments: str) -> Report:
        """Returns the report of `valkey-load`, with the cores of the client and all servers."""
        initial_cpu_s = self.servers.get_cpu_s()
        report: Report = json.loads(subprocess.check_output([*self.load_command, *arguments]))
        server_cores = (self.servers.get_cpu_s() - initial_cpu_s) / report["duration_s"]
        report["cpu_cores"] = report["client_cpu_cores"] + server_cores
        report["memory_ratio"] = compute_memory_ratio(self.servers.list_process_ids(), self.key_count)
        return report

    def pause_and_kill_replicas(self, pause_s: float) -> None:
        self.servers.pause_replicas(pause_s)
        self.servers.kill_replicas(range(self.replica_count - LOSS_TOLERANCE, self.replica_count))

    def restart_replicas_in_turn(self) -> None:
        """Restarts one replica of every shard at a time. The primaries stay, which is Valkey's best case."""
        for index in range(self.replica_count):
            self.servers.kill_replicas([index])
            self.wait_until_healthy()


@contextmanager
def start_valkey(
    binary_directory: Path, key_count: int, replica_count: int, *, use_tls: bool, use_nodelay: bool
) -> Iterator[ValkeyCluster]:
    """Starts a cluster on loopback and writes every key once."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="valkey-")))
        certificate = create_certificate(directory / "server.pem") if use_tls else None
        ports = _find_free_ports(LOCAL_SHARD_COUNT * (1 + replica_count))
        addresses = [Address("127.0.0.1", port) for port in ports]
        shards = [addresses[index::LOCAL_SHARD_COUNT] for index in range(LOCAL_SHARD_COUNT)]
        servers = Servers(stack, shards, "127.0.0.1", certificate, use_nodelay=use_nodelay)
        primaries = wait_for_replicas(shards, certificate)
        command = [str(binary_directory / "valkey-load"), f"--primaries={primaries}", f"--keys={key_count}"]
        command += [f"--certificate={certificate}"] if certificate else []
        subprocess.run([*command, "--fill", "--seconds=0"], check=True, stdout=subprocess.DEVNULL)
        yield ValkeyCluster(
            command, servers, replica_count, key_count, lambda: wait_for_replicas(shards, certificate)
        )


def compute_memory_ratio(process_ids: Iterable[int], value_count: int) -> float:
    """Returns the processes' resident anonymous memory, divided by the size of their values."""
    statuses = (Path(f"/proc/{pid}/status").read_text() for pid in process_ids)
    resident_kib = sum(int(status.partition("RssAnon:")[2].split()[0]) for status in statuses)
    return resident_kib / (VALUE_KIB * value_count)


def place_shards(hosts: list[str], shard_count: int, replica_count: int, first_port: int) -> list[Shard]:
    """Deals the copies to the hosts in turn, so that 13 shards give each of 13 hosts one primary."""
    copy_count = 1 + replica_count
    indices = range(shard_count * copy_count)
    addresses = [Address(hosts[index % len(hosts)], first_port + index) for index in indices]
    return [addresses[index : index + copy_count] for index in indices[::copy_count]]


def _build_server_command(
    directory: Path, address: Address, primary: Address, certificate: Path | None
) -> list[str]:
    settings = {
        "bind": socket.gethostbyname(address.host),
        "port": str(address.port),
        "protected-mode": "no",
        "dir": str(directory),
        "dbfilename": f"{address.port}.rdb",
        "save": "",
        "repl-diskless-sync-delay": "0",
        "repl-diskless-load": "swapdb",
        "client-output-buffer-limit": "replica 0 0 0",
    }
    if certificate:
        settings |= {
            "port": "0",
            "tls-port": str(address.port),
            "tls-cert-file": str(certificate),
            "tls-key-file": str(certificate),
            "tls-ca-cert-file": str(certificate),
            "tls-replication": "yes",
            "tls-auth-clients": "no",
            "tls-ciphersuites": "TLS_AES_128_GCM_SHA256",  # The fastest suite.
        }
    command = ["valkey-server", *(word for name, value in settings.items() for word in (f"--{name}", value))]
    return command if address == primary else [*command, "--replicaof", primary.host, str(primary.port)]


def create_certificate(path: Path) -> Path:
    """Writes a self-signed certificate for the name that `valkey-load` expects, with its key."""
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-days",
        "30",
        "-subj",
        "/CN=valkey",
    ]
    command += ["-addext", "subjectAltName=DNS:valkey", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*command, "-out", path, "-keyout", path], check=True, capture_output=True)
    return path.resolve()


def _build_nodelay_library(directory: Path) -> Path:
    library = directory / "tcp_nodelay.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("tcp_nodelay.c")], check=True
    )
    return library


def _find_free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in listeners]


def wait_for_replicas(shards: list[Shard], certificate: Path | None) -> str:
    """Returns the value for `valkey-load --primaries` once every replica is online."""
    deadline = time.monotonic() + START_TIMEOUT_S
    for (host, port), *replicas in shards:
        command = ["valkey-cli", "-h", host, "-p", str(port)]
        command += ["--tls", "--cacert", str(certificate)] if certificate else []
        command += ["info", "replication"]
        while (result := subprocess.run(command, capture_output=True, text=True, check=False)).stdout.count(
            "state=online"
        ) != len(replicas):
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{host}:{port} lacks {len(replicas)} replicas after {START_TIMEOUT_S} s: {result}"
                )
            time.sleep(0.1)
    return ",".join(f"{host}:{port}" for (host, port), *_ in shards)


def parse_arguments() -> argparse.Namespace:
    cluster = argparse.ArgumentParser(add_help=False)
    cluster.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="comma-separated")
    cluster.add_argument("--shards", type=parse_positive_integer, default=13)
    cluster.add_argument("--replicas", type=parse_positive_integer, default=LOSS_TOLERANCE, help="per shard")
    cluster.add_argument("--first-port", type=parse_positive_integer, default=6400)
    cluster.add_argument("--certificate", type=lambda text: Path(text).resolve(), required=True)
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("certificate", help="create the file that all machines share").add_argument(
        "path", type=Path
    )
    serve = commands.add_parser("serve", parents=[cluster], help="run and restart this machine's servers")
    serve.add_argument("--name", required=True, help="this machine's entry in --hosts")
    commands.add_parser("wait", parents=[cluster], help="wait for every replica, and print the primaries")
    arguments = parser.parse_args()
    if arguments.command == "serve" and arguments.name not in arguments.hosts:
        parser.error(f"--name {arguments.name!r} is not in --hosts")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "certificate":
        create_certificate(arguments.path)
        return
    shards = place_shards(arguments.hosts, arguments.shards, arguments.replicas, arguments.first_port)
    if arguments.command == "wait":
        print(wait_for_replicas(shards, arguments.certificate))
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the servers.
    with ExitStack() as stack, suppress(KeyboardInterrupt):
        servers = Servers(stack, shards, arguments.name, arguments.certificate, use_nodelay=True)
        signal.signal(
            signal.SIGUSR1, lambda *_: servers.signal_replicas(signal.SIGKILL, range(arguments.replicas))
        )
        while True:
            time.sleep(RESTART_INTERVAL_S)
            servers.restart_exited_processes()


if __name__ == "__main__":
    main()
