"""What calls take and return."""

import operator
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from ramvault.v1 import volume_pb2


class Version(NamedTuple):
    """Identifies one write. A sector's versions increase, and an unwritten sector has `Version()`."""

    epoch: int = 0
    counter: int = 0


class SectorState(Enum):
    UNWRITTEN = volume_pb2.Sector.STATE_UNWRITTEN
    DISCARDED = volume_pb2.Sector.STATE_DISCARDED
    WRITTEN = volume_pb2.Sector.STATE_WRITTEN


@dataclass(frozen=True)
class Sector:
    """`data` has 4,096 bytes if the state is WRITTEN, and is otherwise None."""

    version: Version
    state: SectorState
    data: bytes | None = field(repr=False)
    is_unverified: bool


@dataclass(frozen=True)
class SectorWrite:
    """One sector of a batch. None as `data` discards it, and None as `expected` makes it unconditional."""

    sector: int
    data: bytes | None = field(repr=False)
    expected: Version | None


class Absence(Enum):
    """Why a snapshot lacks a sector's value. None of these means that the sector is empty."""

    LOST = volume_pb2.ScanItem.ABSENCE_LOST
    MISSING = volume_pb2.ScanItem.ABSENCE_MISSING
    ERASED = volume_pb2.ScanItem.ABSENCE_ERASED


@dataclass(frozen=True)
class Scan:
    """A snapshot with every write below `version`. An iteration that cannot finish raises an error."""

    version: Version
    items: Iterator[tuple[int, Sector | Absence]]

    def __iter__(self) -> Iterator[tuple[int, Sector | Absence]]:
        return self.items


class Description(NamedTuple):
    capacity: int
    epoch: int
    sector_bytes: int
    max_batch_sectors: int


def require_integer(value: int, name: str) -> int:
    """protobuf takes None for an absent field."""
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise TypeError(f"{name} is {type(value).__name__}, expected an integer")
    return operator.index(value)


def decode_version(message: volume_pb2.Version) -> Version:
    return Version(message.epoch, message.counter)


def encode_version(version: Version) -> volume_pb2.Version:
    return volume_pb2.Version(
        epoch=require_integer(version.epoch, "epoch"), counter=require_integer(version.counter, "counter")
    )


def decode_sector(message: volume_pb2.Sector) -> Sector:
    state = SectorState(message.state)
    data = message.data if state is SectorState.WRITTEN else None
    return Sector(decode_version(message.version), state, data, message.is_unverified)


def encode_write(write: SectorWrite) -> volume_pb2.SectorWrite:
    return volume_pb2.SectorWrite(
        sector=require_integer(write.sector, "sector"),
        expected_version=None if write.expected is None else encode_version(write.expected),
        unconditional=True if write.expected is None else None,
        data=write.data,
        discard=True if write.data is None else None,
    )
