"""The kinds of write, and their form in JSON. A node refuses a whole batch if it can't parse one item."""

import operator
from collections.abc import Collection
from dataclasses import KW_ONLY, dataclass
from typing import Any, ClassVar

from ._errors import RefusedError
from ._records import Data, pack, pack_each


@dataclass(frozen=True)
class Put:
    """A Python set as `value` stores a set."""

    _ROUTE: ClassVar = "put"
    key: Data
    value: Data | frozenset[str] | frozenset[bytes] | set[str] | set[bytes]
    _: KW_ONLY
    if_version: str | None = None
    if_absent: bool = False

    def _item(self) -> dict[str, Any]:
        value = self.value
        packed = {"set_members": pack_each(value)} if isinstance(value, set | frozenset) else pack(value)
        if packed == {"set_members": []}:
            raise RefusedError("a set has a member or more; delete its key instead", 400, "bad_request")
        conditions = {"if_version": _version(self.if_version), "if_absent": bool(self.if_absent)}
        return {"key": pack(self.key), "value": packed, **conditions}


@dataclass(frozen=True)
class Delete:
    _ROUTE: ClassVar = "delete"
    key: Data
    _: KW_ONLY
    if_version: str | None = None

    def _item(self) -> dict[str, Any]:
        return {"key": pack(self.key), "if_version": _version(self.if_version)}


@dataclass(frozen=True)
class Increment:
    _ROUTE: ClassVar = "patch"
    key: Data
    by: int = 1

    def _item(self) -> dict[str, Any]:
        if not -(2**63) <= (by := int(operator.index(self.by))) < 2**63:
            raise RefusedError("an increment is a signed integer of 64 bits", 400, "bad_request")
        return {"key": pack(self.key), "patch": {"increment": by}}


@dataclass(frozen=True)
class EditSet:
    _ROUTE: ClassVar = "patch"
    key: Data
    _: KW_ONLY
    add: Collection[Data] = ()
    remove: Collection[Data] = ()

    def _item(self) -> dict[str, Any]:
        return {
            "key": pack(self.key),
            "patch": {"add": pack_each(self.add), "remove": pack_each(self.remove)},
        }


Write = Put | Delete | Increment | EditSet


def _version(version: str | None) -> str | None:
    if not isinstance(version, str | None):
        raise TypeError(f"a version is a str, not {type(version).__name__}")
    return version


@dataclass(frozen=True)
class SetEdited:
    """How many members an edit added and removed, and how many the set then had."""

    added: int
    removed: int
    count: int
