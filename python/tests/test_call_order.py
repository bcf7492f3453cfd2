"""Calls that arrive late, at once, or after their timeout."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from google.protobuf.message import Message
from ramvault.v1.volume_pb2 import WriteResponse

import ramvault
from conftest import TIMEOUT_S, Cluster
from ramvault import Volume


@pytest.mark.parametrize("is_same_volume", [True, False])
def test_a_write_that_timed_out_undoes_no_later_discard(
    cluster: Cluster, volume: Volume, monkeypatch: pytest.MonkeyPatch, is_same_volume: bool
) -> None:
    send_call, delayed_requests = volume._call, []

    def delay_write(method: str, request: Message, response_type: type[Message], deadline: float) -> Message:
        if method == "Write":
            delayed_requests.append(request)
            raise ramvault.OutcomeUnknownError
        return send_call(method, request, response_type, deadline)

    monkeypatch.setattr(volume, "_call", delay_write)
    with pytest.raises(ramvault.OutcomeUnknownError):
        volume.write(7, b"key")
    monkeypatch.undo()
    with Volume(cluster.socket_path, timeout=TIMEOUT_S) as other:
        version = (volume if is_same_volume else other).discard(7)
        other.wait_erased(7, version)
    with pytest.raises(ramvault.VolumeError, match="revoked" if is_same_volume else "newer ticket"):
        send_call("Write", delayed_requests[0], WriteResponse, volume._compute_deadline(None))
    assert volume.read(7).version == version


def test_concurrent_unconditional_writes_of_one_sector_all_succeed(volume: Volume) -> None:
    with ThreadPoolExecutor(16) as executor:
        versions = set(executor.map(lambda _: volume.write(7, b"x"), range(400)))
    assert (len(versions), max(versions)) == (400, volume.read(7).version)


def test_calls_that_time_out_in_a_stall_fail_no_other_call(cluster: Cluster, volume: Volume) -> None:
    server = cluster.servers[0]
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)
    with ThreadPoolExecutor(1) as executor:
        for _ in range(100):
            with pytest.raises(ramvault.UnavailableError):
                volume.read(7, timeout=0.01)
        reading = executor.submit(volume.read, 7)
        with pytest.raises(ramvault.UnavailableError):
            volume.read(7, timeout=0.2)
        server.send_signal(signal.SIGCONT)
        assert reading.result().version == ramvault.Version()
