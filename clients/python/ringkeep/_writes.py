"""The kinds of write, and their form in JSON."""

from collections.abc import Collection
from dataclasses import KW_ONLY, dataclass
from typing import Any

from ._records import Data, pack, pack_each


@dataclass(frozen=True)
class Put:
    """A Python set as `value` stores a set."""

    key: Data
    value: Data | frozenset[str] | frozenset[bytes] | set[str] | set[bytes]
    _: KW_ONLY
    if_version: str | None = None
    if_absent: bool = False

    def _item(self) -> dict[str, Any]:
        value = self.value
        packed = {"set_members": pack_each(value)} if isinstance(value, set | frozenset) else pack(value)
        conditions = {"if_version": self.if_version, "if_absent": self.if_absent}
        return {"key": pack(self.key), "value": packed, **conditions}


@dataclass(frozen=True)
class Delete:
    key: Data
    _: KW_ONLY
    if_version: str | None = None

    def _item(self) -> dict[str, Any]:
        return {"key": pack(self.key), "if_version": self.if_version}


@dataclass(frozen=True)
class Increment:
    key: Data
    by: int = 1

    def _item(self) -> dict[str, Any]:
        return {"key": pack(self.key), "patch": {"increment": self.by}}


@dataclass(frozen=True)
class EditSet:
    key: Data
    _: KW_ONLY
    add: Collection[Data] = ()
    remove: Collection[Data] = ()

    def _item(self) -> dict[str, Any]:
        return {
            "key": pack(self.key),
            "patch": {"add": pack_each(self.add), "remove": pack_each(self.remove)},
        }


@dataclass(frozen=True)
class SetEdited:
    """How many members an edit added and removed, and how many the set then had."""

    added: int
    removed: int
    count: int
