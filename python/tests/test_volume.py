"""The package against a real server."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from google.protobuf.message import Message
from ramvault.v1.volume_pb2 import ReadRequest

import ramvault
from conftest import CAPACITY, Cluster
from ramvault import Sector, SectorState, SectorWrite, Version, Volume


def parse_number(sector: Sector | ramvault.Absence) -> int:
    assert isinstance(sector, Sector)
    return int.from_bytes(sector.data or b"", "little")


def encode_number(number: int) -> bytes:
    return number.to_bytes(8, "little")


def increment(sector: Sector) -> bytes:
    return encode_number(parse_number(sector) + 1)


def test_a_sector_is_written_discarded_and_erased(volume: Volume) -> None:
    assert volume.describe().capacity == CAPACITY
    assert volume.read(7) == Sector(Version(), SectorState.UNWRITTEN, None, False)
    version = volume.write_if(7, Version(), b"key")
    assert volume.read(7) == Sector(version, SectorState.WRITTEN, b"key".ljust(4096, b"\0"), False)
    assert "key" not in repr(volume.read(7))
    assert volume.write(7, b"") > version
    assert volume.read(7).data == bytes(4096)
    volume.wait_erased(7, volume.discard(7))
    assert volume.read(7).state is SectorState.DISCARDED


def test_refusals_name_their_cause_and_change_nothing(volume: Volume) -> None:
    version = volume.write(7, b"key")
    with pytest.raises(ramvault.ConflictError) as conflict:
        volume.write_batch([SectorWrite(6, b"", None), SectorWrite(7, None, Version())])
    assert (conflict.value.sector, conflict.value.actual) == (7, version)
    with pytest.raises(ramvault.InvalidArgumentError, match="4097 bytes"):
        volume.write(7, bytes(4097))
    with pytest.raises(ramvault.InvalidArgumentError, match="out of range"):
        volume.read(CAPACITY)
    with pytest.raises(TypeError):
        volume.write(7, None)  # type: ignore[arg-type]
    with pytest.raises(TypeError):
        volume.write_if(7, None, b"")  # type: ignore[arg-type]
    assert (volume.read(6).version, volume.read(7).version) == (Version(), version)


def test_concurrent_updates_are_all_applied_once(volume: Volume) -> None:
    with ThreadPoolExecutor(4) as executor:
        versions = set(executor.map(lambda _: volume.update(7, increment), range(100)))
    assert parse_number(volume.read(7)) == len(versions) == 100


@pytest.mark.parametrize("raises_exception", [False, True])
def test_an_update_that_declines_an_outdated_value_runs_again(volume: Volume, raises_exception: bool) -> None:
    def withdraw(sector: Sector) -> bytes | None:
        if parse_number(sector) > 0:
            return encode_number(parse_number(sector) - 1)
        volume.write(7, encode_number(5))
        if raises_exception:
            raise LookupError("insufficient funds")
        return None

    assert volume.update(7, withdraw) == volume.read(7).version
    assert parse_number(volume.read(7)) == 4
    assert volume.update(7, lambda _: None) is None


def test_a_fenced_server_releases_nothing(cluster: Cluster, volume: Volume) -> None:
    def fence_and_decline(_: Sector) -> None:
        cluster.run("discard", "7", "--force")

    with pytest.raises(ramvault.FencedError) as error:
        volume.update(7, fence_and_decline)
    assert error.value.is_fenced and not error.value.is_retryable
    with pytest.raises(ramvault.FencedError):
        volume.write(7, b"")


def test_a_write_that_times_out_is_unknown_until_a_read_settles_it(cluster: Cluster, volume: Volume) -> None:
    def pause_server(sector: Sector) -> bytes:
        cluster.servers[0].send_signal(signal.SIGSTOP)
        # The other threads run until the one that takes the signal gets a CPU.
        os.waitpid(cluster.servers[0].pid, os.WUNTRACED)
        return increment(sector)

    with pytest.raises(ramvault.OutcomeUnknownError):
        volume.update(7, pause_server, timeout=3)
    with pytest.raises(ramvault.UnavailableError):
        volume.read(7, timeout=0.1)
    cluster.servers[0].send_signal(signal.SIGCONT)
    settled = volume.read(7)
    volume.write(8, b"a later commit")
    assert volume.read(7) == settled


def test_writes_alone_keep_the_unsettled_tickets_bounded(
    volume: Volume, monkeypatch: pytest.MonkeyPatch
) -> None:
    send_call, revoked_counts = volume._call, []

    def lose_write_response(
        method: str, request: Message, response_type: type[Message], deadline: float
    ) -> Message:
        response = send_call(method, request, response_type, deadline)
        if isinstance(request, ReadRequest):
            revoked_counts.append(len(request.revoked_tickets))
        if method == "Write":
            raise ramvault.OutcomeUnknownError
        return response

    monkeypatch.setattr(volume, "_call", lose_write_response)
    for _ in range(8):
        with pytest.raises(ramvault.OutcomeUnknownError):
            volume.write(7, b"x")
    volume.read(7)
    assert revoked_counts == [1] * 8


def test_scans_during_transfers_have_exact_totals(volume: Volume) -> None:
    versions = dict.fromkeys(
        range(10), volume.write_batch([SectorWrite(i, encode_number(1000), None) for i in range(10)])
    )
    balances = dict.fromkeys(versions, 1000)

    def run_transfers() -> None:
        for step in range(300):
            amounts = {step % 10: -step % 7 - 7, (step + 3) % 10: 7 - -step % 7}
            balances.update({index: balances[index] + amount for index, amount in amounts.items()})
            writes = [
                SectorWrite(index, encode_number(balances[index]), versions[index]) for index in amounts
            ]
            versions.update(dict.fromkeys(amounts, volume.write_batch(writes)))

    with ThreadPoolExecutor(1) as executor:
        transfers = executor.submit(run_transfers)
        while True:
            numbers = [parse_number(sector) for _, sector in volume.scan()]
            assert (len(numbers), sum(numbers)) == (CAPACITY, 10_000)
            if transfers.done():
                break
        transfers.result()
    scan = volume.scan()
    volume.write(500, b"\x01")
    assert parse_number(dict(scan)[500]) == 0
    assert [index for index, _ in volume.scan(since=scan.version)] == [500]
    assert set(dict(volume.scan(since=scan.version, extra_sectors=[3]))) == {3, 500}
