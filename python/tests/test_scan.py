"""Scans that fail or are abandoned."""

import pytest

import ramvault
from conftest import CAPACITY
from ramvault import SectorWrite, Volume
from test_server import wait_until


def test_a_failed_scan_never_passes_for_a_complete_one(volume: Volume) -> None:
    scan = volume.scan()
    volume.close()
    for _ in range(2):
        with pytest.raises(ramvault.UnavailableError):
            list(scan)


def test_a_dropped_scan_frees_its_snapshot(volume: Volume) -> None:
    for first_sector in range(0, CAPACITY, 50):
        volume.write_batch([SectorWrite(first_sector + index, b"x", None) for index in range(50)])

    def start_scan() -> bool:
        try:
            return next(iter(volume.scan())) is not None
        except ramvault.OverloadedError:
            return False

    for _ in range(5):
        wait_until(start_scan)
