"""A local cluster and its servers. `ramvault` must be on PATH."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from ramvault import Volume

# Generous enough for a loaded machine.
TIMEOUT_S = 60
CAPACITY = 1000


class Cluster:
    def __init__(self, directory: Path, *arguments: str) -> None:
        self.environment = {**os.environ, "RAMVAULT_DIR": str(directory / "cluster")}
        self.directory = directory
        # gRPC would take the percent sign for an escape.
        self.socket_path = directory / "a 100% socket"
        self.servers: list[subprocess.Popen[bytes]] = []
        self.run("up", "--arrays=2", f"--sectors={CAPACITY}", *arguments)

    def run(self, *arguments: str) -> str:
        return subprocess.check_output(["ramvault", *arguments], env=self.environment, text=True)

    def start_server(self, *arguments: str) -> subprocess.Popen[bytes]:
        command = ["ramvault", "serve", "--force", f"--socket={self.socket_path}", *arguments]
        self.servers.append(subprocess.Popen(command, env=self.environment))
        return self.servers[-1]

    def kill_servers(self) -> None:
        while self.servers:
            server = self.servers.pop()
            server.kill()
            server.wait()

    def stop(self) -> None:
        self.kill_servers()
        self.run("down", "--yes", "--force")


@pytest.fixture
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("c"))
    yield cluster
    cluster.stop()


@pytest.fixture
def volume(cluster: Cluster) -> Iterator[Volume]:
    cluster.start_server()
    with Volume(cluster.socket_path, timeout=TIMEOUT_S) as volume:
        volume.describe()
        yield volume
