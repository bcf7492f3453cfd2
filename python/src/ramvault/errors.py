"""Why a call failed."""

from typing import Any, cast

import grpc

from ramvault.v1.volume_pb2 import Error, Ticket
from ramvault.values import Version, decode_version

ERROR_TRAILER = "ramvault-error-bin"


class VolumeError(Exception):
    """After every subclass but `OutcomeUnknownError`, the call had no effect and never will."""

    is_retryable = False
    is_fenced = False


class ConflictError(VolumeError):
    """`sector` has the version `actual`. Read it again and decide again."""

    sector: int
    actual: Version


class FencedError(VolumeError):
    """Another signer has attached, and this server never serves again."""


class UnavailableError(VolumeError):
    """The server or an array did not answer in time."""

    is_retryable = True


class OvertakenError(UnavailableError):
    """A concurrent write of the sector with a newer ticket has started first."""

    retry_ticket: Ticket


class OverloadedError(VolumeError):
    """A limit on open calls is reached, or the call could not have met its timeout."""

    is_retryable = True


class OutcomeUnknownError(VolumeError):
    """The write may have committed, or may still commit. A later `read` on the same `Volume` settles it."""


class LostError(VolumeError):
    """An array can never serve again."""


class CorruptError(VolumeError):
    """The sector cannot be decoded. An unconditional write repairs it."""


class InvalidArgumentError(VolumeError):
    """The sector index, payload or batch is not valid, or the volume is retired."""


class UnverifiedError(VolumeError):
    """`sector` is from a backup, and needs `accept`."""

    sector: int


class ServerError(VolumeError):
    """The server must be restarted."""


ERROR_TYPES: dict[int, type[VolumeError]] = {
    Error.KIND_CONFLICT: ConflictError,
    Error.KIND_FENCED: FencedError,
    Error.KIND_UNAVAILABLE: UnavailableError,
    Error.KIND_OVERLOADED: OverloadedError,
    Error.KIND_OUTCOME_UNKNOWN: OutcomeUnknownError,
    Error.KIND_LOST: LostError,
    Error.KIND_CORRUPT: CorruptError,
    Error.KIND_INVALID_ARGUMENT: InvalidArgumentError,
    Error.KIND_UNVERIFIED: UnverifiedError,
    Error.KIND_SYSTEM: ServerError,
}


def convert_error(failure: grpc.RpcError, *, is_write: bool) -> VolumeError:
    """Only the server's own error proves that a write had no effect."""
    default_type, prefix = (
        (OutcomeUnknownError, "outcome unknown") if is_write else (UnavailableError, "unavailable")
    )
    # The stubs omit that each item is a pair.
    trailer = dict(cast(Any, failure.trailing_metadata() or ())).get(ERROR_TRAILER)
    if not isinstance(trailer, bytes):
        return default_type(f"{prefix}: {failure.code().name}: {failure.details()}")
    message = Error.FromString(trailer)
    error_type = OvertakenError if message.is_overtaken else ERROR_TYPES.get(message.kind, default_type)
    error = error_type(message.message)
    error.is_fenced = message.is_fenced
    if isinstance(error, ConflictError | UnverifiedError):
        error.sector = message.sector
    if isinstance(error, OvertakenError):
        error.retry_ticket = message.retry_ticket
    if isinstance(error, ConflictError):
        error.actual = decode_version(message.actual_version)
    return error
