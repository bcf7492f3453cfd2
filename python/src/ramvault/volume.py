"""The connection to a server."""

import contextlib
import os
import random
import threading
import time
import urllib.parse
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self, TypeVar

import grpc
from google.protobuf.message import Message

from ramvault.errors import (
    ConflictError,
    CorruptError,
    OutcomeUnknownError,
    OvertakenError,
    UnavailableError,
    VolumeError,
    convert_error,
)
from ramvault.v1 import volume_pb2 as messages
from ramvault.values import (
    Absence,
    Description,
    Scan,
    Sector,
    SectorWrite,
    Version,
    decode_sector,
    decode_version,
    encode_version,
    encode_write,
    require_integer,
)

SERVICE_PATH = "/ramvault.v1.Volume/"
CHANNEL_OPTIONS = [
    # A retry would be harmless, but would turn a definite error into an unknown outcome.
    ("grpc.enable_retries", 0),
    # The default, a percent-encoded path, is not a valid HTTP/2 authority.
    ("grpc.default_authority", "localhost"),
    # The defaults would miss a restarted server for up to 2 minutes.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    # By default, all channels to a socket share one connection, which a forked child would inherit.
    ("grpc.use_local_subchannel_pool", 1),
]
# gRPC takes a longer timeout, such as infinity, for one that has passed.
MAX_TIMEOUT_S = 365 * 24 * 3600
MIN_CONFLICT_DELAY_S = 0.001
MAX_CONFLICT_DELAY_S = 0.05
# Other writes of the sector wait this long if the retry never comes. It grows while this process is slower.
MIN_RETRY_RESERVATION_US = 20_000
MAX_RETRY_RESERVATION_US = 1_000_000

Response = TypeVar("Response", bound=Message)


class Volume:
    """A volume behind `ramvault serve`. Threads may share it; each process needs its own.

    A call waits for a server that is down, and fails after `timeout` seconds.
    """

    def __init__(self, socket_path: str | os.PathLike[str], *, timeout: float = 10.0) -> None:
        self.timeout = timeout
        # `abspath` would remove `..` after a symbolic link, and gRPC takes a leading `//` for a host name.
        path = "/" + os.fspath(Path(socket_path).absolute()).lstrip("/")
        if "," in path:
            raise ValueError(f"socket_path {path!r} has a comma, which gRPC takes for a list of sockets")
        address = "unix:" + urllib.parse.quote(os.fsencode(path))
        self._channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        self._lock = threading.Lock()
        # Serialized, because a part of a message keeps the whole message alive.
        self._unsettled_tickets: set[bytes] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._channel.close()

    def describe(self, *, timeout: float | None = None) -> Description:
        deadline = self._compute_deadline(timeout)
        response = self._call("Describe", messages.DescribeRequest(), messages.DescribeResponse, deadline)
        return Description(
            response.capacity, response.epoch, response.sector_bytes, response.max_batch_sectors
        )

    def read(self, sector: int, *, timeout: float | None = None) -> Sector:
        """Returns the latest acknowledged write of `sector`, or a newer one."""
        return self._read(sector, messages.ReadRequest.MODE_CURRENT, self._compute_deadline(timeout))[0]

    def write(self, sector: int, data: bytes, *, timeout: float | None = None) -> Version:
        """Replaces `sector` with `data`, padded with zeros."""
        return self.write_batch([SectorWrite(sector, require_bytes(data), None)], timeout=timeout)

    def write_if(
        self, sector: int, expected: Version, data: bytes, *, timeout: float | None = None
    ) -> Version:
        """Like `write`, but raises `ConflictError` unless `sector` has the version `expected`."""
        # None would make the write unconditional.
        return self.write_batch(
            [SectorWrite(sector, require_bytes(data), Version(*expected))], timeout=timeout
        )

    def discard(self, sector: int, *, timeout: float | None = None) -> Version:
        """Replaces `sector` with a versioned tombstone. See also `wait_erased`."""
        return self.write_batch([SectorWrite(sector, None, None)], timeout=timeout)

    def write_batch(self, writes: Sequence[SectorWrite], *, timeout: float | None = None) -> Version:
        """Writes 1 to 64 distinct sectors, all or none."""
        deadline = self._compute_deadline(timeout)
        request = messages.WriteRequest(
            writes=[encode_write(write) for write in writes], retry_reservation_us=MIN_RETRY_RESERVATION_US
        )
        request.ticket.CopyFrom(self._issue_ticket(writes[0].sector if writes else 0, deadline))
        while True:
            try:
                return self._write("Write", request, deadline)
            except OvertakenError as error:
                # It had no effect, whereas a retry without time left would have an unknown outcome.
                if time.monotonic() >= deadline:
                    raise
                request.ticket.CopyFrom(error.retry_ticket)
                request.retry_reservation_us = min(4 * request.retry_reservation_us, MAX_RETRY_RESERVATION_US)

    def update(
        self, sector: int, change: Callable[[Sector], bytes | None], *, timeout: float | None = None
    ) -> Version | None:
        """Reads `sector`, and writes what `change` returns, with no other write in between.

        If it returns None or raises an exception, nothing is written. It runs again after each conflict,
        and at most its last result is written. What it saw is proven current only once `update` returns or
        raises that exception, so release nothing that depends on it before then.
        """
        deadline, delay = self._compute_deadline(timeout), MIN_CONFLICT_DELAY_S
        while True:
            try:
                return self._try_update(sector, change, deadline)
            except _RetryUpdateError as error:
                if time.monotonic() + 2 * delay >= deadline:
                    raise error.conflict from None
            time.sleep(random.uniform(0, delay))
            delay = min(2 * delay, MAX_CONFLICT_DELAY_S)

    def wait_erased(self, sector: int, version: Version, *, timeout: float | None = None) -> None:
        """Waits until no member holds a shard of `sector` that is older than `version`."""
        request = messages.WaitErasedRequest(
            sector=require_integer(sector, "sector"), version=encode_version(version)
        )
        self._call("WaitErased", request, messages.WaitErasedResponse, self._compute_deadline(timeout))

    def inspect(self, sector: int, *, timeout: float | None = None) -> Sector:
        """Like `read`, but also for a sector that is unverified."""
        return self._read(sector, messages.ReadRequest.MODE_INSPECT, self._compute_deadline(timeout))[0]

    def accept(
        self,
        sector: int,
        expected: Version,
        data: bytes | None = None,
        *,
        discard: bool = False,
        timeout: float | None = None,
    ) -> Version:
        """Lets an unverified sector serve again: with its own content, with `data`, or as a tombstone."""
        if discard and data is not None:
            raise ValueError("data and discard are both set, expected at most one")
        deadline = self._compute_deadline(timeout)
        request = messages.AcceptRequest(
            sector=require_integer(sector, "sector"),
            expected_version=encode_version(expected),
            data=data,
            discard=discard or None,
            ticket=self._issue_ticket(sector, deadline),
        )
        return self._write("Accept", request, deadline)

    def scan(
        self, since: Version | None = None, *, extra_sectors: Iterable[int] = (), timeout: float | None = None
    ) -> Scan:
        """Takes a snapshot of all sectors, or of those changed since an earlier scan's version.

        Pass the sectors that the earlier scan had as an `Absence` in `extra_sectors`, because a restore gives
        them back without a new version.

        A scan may take any time. It fails within twice `timeout` once the server stops answering.
        """
        timeout = min(self.timeout if timeout is None else timeout, MAX_TIMEOUT_S)
        # The stream has no deadline, so it must not wait for a server that is down.
        self.describe(timeout=timeout)
        request = messages.ScanRequest(
            since=None if since is None else encode_version(since), extra_sectors=extra_sectors
        )
        responses = self._channel.unary_stream(
            SERVICE_PATH + "Scan", messages.ScanRequest.SerializeToString, messages.ScanResponse.FromString
        )(request)
        items = _ScanItems(self, responses, timeout)
        return Scan(decode_version(items.receive_response().snapshot_version), items)

    def _compute_deadline(self, timeout: float | None) -> float:
        return time.monotonic() + min(self.timeout if timeout is None else timeout, MAX_TIMEOUT_S)

    def _call(
        self, method: str, request: Message, response_type: type[Response], deadline: float
    ) -> Response:
        is_write = response_type is messages.WriteResponse
        call = self._channel.unary_unary(
            SERVICE_PATH + method, type(request).SerializeToString, response_type.FromString
        )
        try:
            # A write's ticket is of no use to a restarted server.
            return call(request, timeout=deadline - time.monotonic(), wait_for_ready=not is_write)
        except grpc.RpcError as failure:
            raise convert_error(failure, is_write=is_write) from None

    def _issue_ticket(self, sector: int, deadline: float) -> messages.Ticket:
        # Otherwise a write whose outcome is unknown could start after this one.
        if self._unsettled_tickets:
            # The write may be the repair of `sector`.
            with contextlib.suppress(CorruptError):
                self._read(sector, messages.ReadRequest.MODE_INSPECT, deadline)
        request = messages.IssueTicketsRequest(count=1)
        return self._call("IssueTickets", request, messages.IssueTicketsResponse, deadline).tickets[0]

    def _read(
        self, sector: int, mode: messages.ReadRequest.Mode, deadline: float
    ) -> tuple[Sector, messages.Ticket]:
        with self._lock:
            tickets = self._unsettled_tickets.copy()
        revoked_tickets = map(messages.Ticket.FromString, tickets)
        request = messages.ReadRequest(
            sector=require_integer(sector, "sector"), mode=mode, revoked_tickets=revoked_tickets
        )
        try:
            response = self._call("Read", request, messages.ReadResponse, deadline)
        except CorruptError:
            # The server reads the sector only after it has settled the tickets.
            self._remove_tickets(tickets)
            raise
        self._remove_tickets(tickets)
        return decode_sector(response.sector), response.ticket

    def _remove_tickets(self, tickets: set[bytes]) -> None:
        with self._lock:
            self._unsettled_tickets -= tickets

    def _write(
        self, method: str, request: messages.WriteRequest | messages.AcceptRequest, deadline: float
    ) -> Version:
        try:
            return decode_version(self._call(method, request, messages.WriteResponse, deadline).version)
        except BaseException as error:
            # An interrupted call, as by Ctrl-C, has an unknown outcome too.
            if isinstance(error, OutcomeUnknownError) or not isinstance(error, VolumeError):
                with self._lock:
                    self._unsettled_tickets.add(request.ticket.SerializeToString())
            raise

    def _try_update(
        self, sector: int, change: Callable[[Sector], bytes | None], deadline: float
    ) -> Version | None:
        current, ticket = self._read(sector, messages.ReadRequest.MODE_TENTATIVE, deadline)
        try:
            data = change(current)
        except Exception:
            self._confirm_version(sector, current.version, deadline)
            raise
        if data is None:
            self._confirm_version(sector, current.version, deadline)
            return None
        write = encode_write(SectorWrite(sector, data, current.version))
        try:
            return self._write("Write", messages.WriteRequest(writes=[write], ticket=ticket), deadline)
        except ConflictError as conflict:
            raise _RetryUpdateError(conflict) from None

    def _confirm_version(self, sector: int, expected: Version, deadline: float) -> None:
        actual = self._read(sector, messages.ReadRequest.MODE_CURRENT, deadline)[0].version
        if actual != expected:
            conflict = ConflictError(f"conflict: sector {sector} has {actual}, expected {expected}")
            conflict.sector, conflict.actual = sector, actual
            raise _RetryUpdateError(conflict)


class _ScanItems(Iterator[tuple[int, Sector | Absence]]):
    """Not a generator, which would end normally after an error. Dropping it cancels the call."""

    def __init__(
        self, volume: Volume, responses: "grpc._CallIterator[messages.ScanResponse]", timeout: float
    ) -> None:
        self._volume, self._responses, self._timeout = volume, responses, timeout
        self._error: UnavailableError | None = None
        self._items: deque[messages.ScanItem] = deque()

    def __next__(self) -> tuple[int, Sector | Absence]:
        try:
            while not self._items:
                self._items.extend(self.receive_response().items)
            item = self._items.popleft()
            value = decode_sector(item.stored) if item.HasField("stored") else Absence(item.absence)
            return item.sector, value
        except (StopIteration, VolumeError):
            raise
        except BaseException:
            # An interruption, as by Ctrl-C, can drop a response, and the stream would still end normally.
            self._error = UnavailableError("unavailable: the scan was interrupted; start another")
            self._responses.cancel()
            raise

    def receive_response(self) -> messages.ScanResponse:
        if self._error is not None:
            raise self._error
        has_ended = threading.Event()
        threading.Thread(target=self._watch_server, args=[has_ended], daemon=True).start()
        try:
            return next(self._responses)
        except grpc.RpcError as failure:
            raise self._error or convert_error(failure, is_write=False) from None
        finally:
            has_ended.set()

    def _watch_server(self, has_ended: threading.Event) -> None:
        """A late response alone is no failure: the server may pass millions of unchanged sectors."""
        while not has_ended.wait(self._timeout):
            try:
                self._volume.describe(timeout=self._timeout)
            except UnavailableError as error:
                self._error = error
                self._responses.cancel()
                return
            except VolumeError:
                continue


class _RetryUpdateError(Exception):
    """Distinct from a `ConflictError` that the caller's own function raises."""

    def __init__(self, conflict: ConflictError) -> None:
        self.conflict = conflict


def require_bytes(data: object) -> bytes:
    """None would discard the sector."""
    if not isinstance(data, bytes | bytearray | memoryview):
        raise TypeError(f"data is {type(data).__name__}, expected bytes")
    return bytes(data)
