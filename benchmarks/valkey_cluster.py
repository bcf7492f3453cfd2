"""Runs Valkey on loopback as 4 shards of 1 primary and 3 replicas, which survives 3 failures."""

import json
import math
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SHARD_COUNT = 4
REPLICA_COUNT = 3
START_TIMEOUT_S = 30
FILL_RATE = 50_000

Report = dict[str, Any]


@dataclass(frozen=True)
class ValkeyCluster:
    load_command: list[str]
    server_pids: list[int]

    def run_load(self, *arguments: str) -> Report:
        """Returns the report of `valkey-load`, with the cores of the client and all servers."""
        initial_cpu_s = self._get_server_cpu_s()
        report: Report = json.loads(subprocess.check_output([*self.load_command, *arguments]))
        server_cores = (self._get_server_cpu_s() - initial_cpu_s) / report["duration_s"]
        report["cpu_cores"] = report["client_cpu_cores"] + server_cores
        return report

    def _get_server_cpu_s(self) -> float:
        ticks = 0
        for pid in self.server_pids:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])  # utime and stime
        return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def start_valkey(
    binary_directory: Path, key_count: int, *, use_tls: bool, force_nodelay: bool
) -> Iterator[ValkeyCluster]:
    """Starts the servers and writes every key once. `valkey-server` and `valkey-cli` must be on PATH."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="valkey-")))
        certificate = _create_certificate(directory) if use_tls else None
        environment = os.environ | (
            {"LD_PRELOAD": str(_build_nodelay_library(directory))} if force_nodelay else {}
        )
        ports = _find_free_ports(SHARD_COUNT * (1 + REPLICA_COUNT))
        primary_ports = ports[:SHARD_COUNT]
        server_pids = []
        for index, port in enumerate(ports):
            command = _build_server_command(directory, port, certificate)
            if index >= SHARD_COUNT:
                command += ["--replicaof", "127.0.0.1", str(primary_ports[index % SHARD_COUNT])]
            server = stack.enter_context(
                subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
            )
            stack.callback(server.kill)
            server_pids.append(server.pid)
        for port in primary_ports:
            _wait_for_replicas(port, certificate)

        load_command = [str(binary_directory / "valkey-load"), f"--ports={','.join(map(str, primary_ports))}"]
        load_command += [f"--keys={key_count}", f"--replicas={REPLICA_COUNT}"]
        load_command += [f"--certificate={certificate}"] if certificate else []
        cluster = ValkeyCluster(load_command, server_pids)
        fill_seconds = math.ceil(1.1 * key_count / FILL_RATE)
        cluster.run_load("--distribution=sequential", f"--rate={FILL_RATE}", f"--seconds={fill_seconds}")
        yield cluster


def _build_server_command(directory: Path, port: int, certificate: Path | None) -> list[str]:
    settings = {
        "bind": "127.0.0.1",
        "port": str(port),
        "dir": str(directory),
        "dbfilename": f"{port}.rdb",
        "save": "",
        "repl-diskless-sync-delay": "0",
        "repl-diskless-load": "swapdb",
        "client-output-buffer-limit": "replica 0 0 0",
    }
    if certificate:
        settings |= {
            "port": "0",
            "tls-port": str(port),
            "tls-cert-file": str(certificate),
            "tls-key-file": str(certificate.with_suffix(".key")),
            "tls-ca-cert-file": str(certificate),
            "tls-auth-clients": "no",
            "tls-replication": "yes",
            "tls-ciphersuites": "TLS_AES_128_GCM_SHA256",  # The fastest suite.
        }
    return ["valkey-server", *(word for name, value in settings.items() for word in (f"--{name}", value))]


def _create_certificate(directory: Path) -> Path:
    certificate = directory / "server.pem"
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-days",
        "1",
        "-subj",
        "/CN=valkey",
    ]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    command += ["-out", str(certificate), "-keyout", str(certificate.with_suffix(".key"))]
    subprocess.run(command, check=True, capture_output=True)
    return certificate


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


def _wait_for_replicas(port: int, certificate: Path | None) -> None:
    command = ["valkey-cli", "-h", "127.0.0.1", "-p", str(port)]
    command += ["--tls", "--cacert", str(certificate)] if certificate else []
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        result = subprocess.run(
            [*command, "info", "replication"], capture_output=True, text=True, check=False
        )
        if result.stdout.count("state=online") == REPLICA_COUNT:
            return
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"port {port} lacks {REPLICA_COUNT} replicas after {START_TIMEOUT_S} s: {result}"
            )
        time.sleep(0.1)
