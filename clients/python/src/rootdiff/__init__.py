"""The Python client of the rootdiff key-value store. README.md is its manual."""

from ._client import Client
from ._errors import (
    ConditionFailedError,
    InvalidArgumentError,
    OutcomeUnknownError,
    ResnapshotError,
    RootdiffError,
    UnavailableError,
)
from ._follow import Change, ChangeBatch, FollowStatus, StopFollow
from ._records import Record
from ._writer import Writer
from ._writes import Batch, Check, Delete, Put, Write, WriteResult

__all__ = [
    "Batch",
    "Change",
    "ChangeBatch",
    "Check",
    "Client",
    "ConditionFailedError",
    "Delete",
    "FollowStatus",
    "InvalidArgumentError",
    "OutcomeUnknownError",
    "Put",
    "Record",
    "ResnapshotError",
    "RootdiffError",
    "StopFollow",
    "UnavailableError",
    "Write",
    "WriteResult",
    "Writer",
]
