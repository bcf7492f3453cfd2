"""The command `ramvault serve`."""

import os
import stat
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import ramvault
from conftest import TIMEOUT_S, Cluster
from ramvault import Volume


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def count_copies(pid: int, pattern: bytes) -> int:
    count = 0
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if line.split()[1].startswith("rw"):
                start, end = (int(field, 16) for field in line.split()[0].split("-"))
                memory.seek(start)
                count += memory.read(end - start).count(pattern)
    return count


def test_a_failed_start_fences_nobody(cluster: Cluster, volume: Volume) -> None:
    assert stat.S_IMODE(cluster.socket_path.stat().st_mode) == 0o600
    other_socket = f"--socket={cluster.directory / 'other'}"
    cases = {
        "a signer is connected": [other_socket],
        "another server is listening": ["--force", f"--socket={cluster.socket_path}"],
        "recipient": ["--force", other_socket, "--backup-recipient=age1invalid"],
        "cannot listen on": ["--force", other_socket, "--metrics-address=no port"],
    }
    for cause, arguments in cases.items():
        command = ["ramvault", "serve", *arguments]
        result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
        assert result.returncode == 1 and cause in result.stderr
    volume.write(7, b"still the signer")


def test_a_standby_with_only_two_files_takes_over(cluster: Cluster, volume: Volume) -> None:
    version = volume.write(7, b"key")
    addresses_path, socket_path = cluster.directory / "addresses.json", cluster.directory / "standby"
    addresses = (cluster.directory / "cluster/addresses.json").read_text()
    addresses_path.write_text("\ufeff" + addresses, newline="\r\n")
    files = [f"--credential={cluster.directory / 'cluster/credential'}", f"--addresses={addresses_path}"]
    cluster.servers.append(
        subprocess.Popen(["ramvault", "serve", "--standby", f"--socket={socket_path}", *files])
    )
    with Volume(socket_path, timeout=TIMEOUT_S) as standby:
        with pytest.raises(ramvault.UnavailableError, match="standby"):
            standby.read(7)
        cluster.servers[0].terminate()
        assert cluster.servers[0].wait() == 0 and not cluster.socket_path.exists()

        def has_taken_over() -> bool:
            try:
                return standby.read(7).version == version
            except ramvault.UnavailableError:
                return False

        wait_until(has_taken_over)


@pytest.mark.skipif(os.geteuid() != 0, reason="reading the server's memory needs root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the HTTP/2 library reuses its buffers")
def test_an_erased_key_leaves_the_buffers_of_an_open_connection(cluster: Cluster, volume: Volume) -> None:
    key = os.urandom(32)
    volume.write(7, key * 128)
    volume.read(7)
    volume.wait_erased(7, volume.discard(7))
    assert count_copies(cluster.servers[0].pid, key) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="reading the server's memory needs root")
def test_an_erased_key_leaves_the_servers_memory_with_its_connection(
    cluster: Cluster, volume: Volume
) -> None:
    key, pid = os.urandom(32), cluster.servers[0].pid
    # An allocator overwrites the start of a freed block.
    volume.write(7, bytes(1000) + key)
    assert key in (volume.read(7).data or b"") and count_copies(pid, key) > 0
    volume.wait_erased(7, volume.discard(7))
    volume.close()
    wait_until(lambda: count_copies(pid, key) == 0)
