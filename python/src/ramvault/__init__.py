"""Client of `ramvault serve`. docs/serve.md is the guide."""

from ramvault.errors import (
    ConflictError,
    CorruptError,
    FencedError,
    InvalidArgumentError,
    LostError,
    OutcomeUnknownError,
    OverloadedError,
    ServerError,
    UnavailableError,
    UnverifiedError,
    VolumeError,
)
from ramvault.values import Absence, Description, Scan, Sector, SectorState, SectorWrite, Version
from ramvault.volume import Volume

__all__ = [
    "Absence",
    "ConflictError",
    "CorruptError",
    "Description",
    "FencedError",
    "InvalidArgumentError",
    "LostError",
    "OutcomeUnknownError",
    "OverloadedError",
    "Scan",
    "Sector",
    "SectorState",
    "SectorWrite",
    "ServerError",
    "UnavailableError",
    "UnverifiedError",
    "Version",
    "Volume",
    "VolumeError",
]
