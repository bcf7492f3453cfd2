"""Scans that fail or are abandoned."""

import os
import signal
from collections.abc import Callable
from typing import Any

import pytest

import ramvault
from conftest import CAPACITY, Cluster
from ramvault import SectorWrite, Volume
from test_server import wait_until


def test_a_failed_scan_never_passes_for_a_complete_one(volume: Volume) -> None:
    scan = volume.scan()
    volume.close()
    for _ in range(2):
        with pytest.raises(ramvault.UnavailableError):
            list(scan)


def test_a_scan_fails_once_its_server_hangs(
    cluster: Cluster, volume: Volume, monkeypatch: pytest.MonkeyPatch
) -> None:
    describe: Callable[..., object] = volume.describe

    def pause_server(**_: object) -> None:
        monkeypatch.setattr(volume, "describe", describe)
        cluster.servers[0].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.servers[0].pid, os.WUNTRACED)

    # The pause follows the scan's own check of the server.
    monkeypatch.setattr(volume, "describe", pause_server)
    with pytest.raises(ramvault.UnavailableError, match="DEADLINE_EXCEEDED"):
        volume.scan(timeout=0.2)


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


def test_an_interrupted_scan_never_passes_for_a_complete_one(volume: Volume) -> None:
    scan = volume.scan()
    items: Any = scan.items
    receive_response = items.receive_response

    def interrupt_receive() -> None:
        items.receive_response = receive_response
        receive_response()
        raise KeyboardInterrupt

    items.receive_response = interrupt_receive
    with pytest.raises(KeyboardInterrupt):
        next(scan.items)
    with pytest.raises(ramvault.UnavailableError, match="interrupted"):
        list(scan)
