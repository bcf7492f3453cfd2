"""The server's backups and metrics, and the package on a restored volume."""

import socket
import urllib.request

import pytest

import ramvault
from conftest import TIMEOUT_S, Cluster
from ramvault import Sector, SectorState, Version, Volume
from test_server import wait_until


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def fetch_metrics(address: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=TIMEOUT_S) as response:
        return str(response.read().decode())


def test_a_stopped_servers_last_backup_is_restored_and_accepted(cluster: Cluster) -> None:
    identity, backups = str(cluster.directory / "identity"), str(cluster.directory / "backups")
    key, metrics_address = b"a private key", find_free_address()
    cluster.run("backup-key", identity)
    server = cluster.start_server(
        f"--backup-recipient={identity}.pub",
        f"--backup-dir={backups}",
        "--backup-seconds=3600",
        f"--metrics-address={metrics_address}",
    )
    with Volume(cluster.socket_path, timeout=TIMEOUT_S) as volume:
        volume.describe()
        wait_until(lambda: "\nramvault_backup_restorable 1" in fetch_metrics(metrics_address))
        # Only the backup that SIGTERM starts has these.
        versions = {sector: volume.write(sector, key) for sector in (1, 2, 3)}
    server.terminate()
    assert server.wait() == 0
    assert not any(key in path.read_bytes() for path in cluster.directory.rglob("*.age"))

    directory = str(cluster.directory / "cluster")
    cluster.run("down", "--yes")
    cluster.run("up", "--sectors=1000", f"--restore-from={directory}")
    (key_path,) = cluster.directory.glob("cluster/keys/volume-*.pub")
    cluster.run(
        "restore", backups, f"--identity={identity}", f"--volume-key={key_path}", f"--to={directory}", "--yes"
    )
    cluster.start_server("--no-backups")
    with Volume(cluster.socket_path, timeout=TIMEOUT_S) as volume:
        assert all(isinstance(value, Sector) and value.is_unverified for _, value in volume.scan())
        for sector in (0, 1):
            with pytest.raises(ramvault.UnverifiedError) as failure:
                volume.update(sector, lambda _: pytest.fail("the function has run"))
            assert failure.value.sector == sector
            with pytest.raises(ramvault.UnverifiedError):
                volume.read(sector)
            with pytest.raises(ramvault.UnverifiedError):
                volume.discard(sector)
        assert volume.inspect(1) == Sector(versions[1], SectorState.WRITTEN, key.ljust(4096, b"\0"), True)
        with pytest.raises(ramvault.ConflictError):
            volume.accept(1, versions[2])
        with pytest.raises(ValueError, match="discard"):
            volume.accept(3, versions[3], key, discard=True)

        assert volume.accept(0, Version()) == Version()
        assert volume.accept(1, versions[1]) > versions[1]
        volume.accept(2, versions[2], b"")
        volume.accept(3, versions[3], discard=True)
        assert volume.read(0).state is SectorState.UNWRITTEN
        assert [volume.read(sector).data for sector in (1, 2)] == [key.ljust(4096, b"\0"), bytes(4096)]
        assert volume.read(3).state is SectorState.DISCARDED
