"""Arguments that gRPC or protobuf would take for something else."""

import math
import os
from pathlib import Path
from typing import Any, cast

import pytest

from conftest import TIMEOUT_S, Cluster
from ramvault import SectorWrite, Volume


@pytest.mark.parametrize("sector", [None, False])
def test_a_sector_that_is_no_integer_is_not_sector_zero(volume: Volume, sector: object) -> None:
    version = volume.write(0, b"key")
    calls: list[tuple[Any, ...]] = [
        (volume.read, sector),
        (volume.inspect, sector),
        (volume.discard, sector),
        (volume.write, sector, b""),
        (volume.write_if, sector, version, b""),
        (volume.write_batch, [SectorWrite(cast(int, sector), None, None)]),
        (volume.update, sector, lambda _: b""),
        (volume.accept, sector, version),
        (volume.wait_erased, sector, version),
    ]
    for function, *arguments in calls:
        with pytest.raises(TypeError, match=r"sector is .*, expected an integer"):
            function(*arguments)
    assert volume.read(0).version == version


def test_a_socket_path_with_a_comma_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="has a comma"):
        Volume(tmp_path / "signer.sock,2")


def test_a_socket_path_means_what_it_means_to_the_kernel(cluster: Cluster, volume: Volume) -> None:
    link = cluster.directory / "cluster/link"
    link.symlink_to(link.parent)
    for path in [f"{link}/../{cluster.socket_path.name}", f"/{cluster.socket_path}"]:
        with Volume(path, timeout=TIMEOUT_S) as other:
            assert other.describe() == volume.describe()


def test_an_infinite_timeout_does_not_expire(volume: Volume) -> None:
    version = volume.write(7, b"x", timeout=math.inf)
    assert volume.scan(timeout=math.inf).version > version


def test_each_volume_has_its_own_connection(cluster: Cluster, volume: Volume) -> None:
    def count_connections() -> int:
        sockets = Path("/proc/net/unix").read_bytes().splitlines()
        return sum(line.endswith(os.fsencode(cluster.socket_path)) for line in sockets)

    expected = count_connections() + 1
    with Volume(cluster.socket_path, timeout=TIMEOUT_S) as other:
        other.describe()
        assert count_connections() == expected
