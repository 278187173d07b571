"""A client for Ringkeep. docs/python.md in its repository is the manual."""

from ._client import Client
from ._errors import (
    BatchError,
    ConditionFailedError,
    OutcomeUnknownError,
    RefusedError,
    RingkeepError,
    UnavailableError,
    WrongKindError,
)
from ._feed import Change, Changes, Span
from ._records import Record, key_id
from ._writes import Delete, EditSet, Increment, Put, SetEdited

__all__ = [
    "BatchError",
    "Change",
    "Changes",
    "Client",
    "ConditionFailedError",
    "Delete",
    "EditSet",
    "Increment",
    "OutcomeUnknownError",
    "Put",
    "Record",
    "RefusedError",
    "RingkeepError",
    "SetEdited",
    "Span",
    "UnavailableError",
    "WrongKindError",
    "key_id",
]
