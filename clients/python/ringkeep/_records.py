"""Records, and their form in JSON."""

import base64
import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from ._errors import WrongKindError

Data = str | bytes
"""A key, value or member. A string stands for its UTF-8."""
Content = bytes | frozenset[bytes]


@dataclass(frozen=True)
class Record:
    """`content` is None where values were not asked for, and in the feed's deletions."""

    key: bytes
    version: str
    content: Content | None
    age: int = field(default=0, compare=False, repr=False, kw_only=True)
    """How many seconds old it may be, if its get allowed an age."""

    @property
    def value(self) -> bytes:
        if isinstance(self.content, bytes):
            return self.content
        raise self._misfit("a plain value")

    @property
    def members(self) -> frozenset[bytes]:
        if isinstance(self.content, frozenset):
            return self.content
        raise self._misfit("a set")

    def _misfit(self, wanted: str) -> Exception:
        if self.content is None:
            return ValueError(f"{self.key!r} came without its content")
        return WrongKindError(f"{self.key!r} does not hold {wanted}", 409, "wrong_kind")


def key_id(key: Data) -> str:
    """The key's place on the ring, as 32 hexadecimal digits."""
    return hashlib.sha256(as_bytes(key)).hexdigest()[:32]


def as_bytes(data: Data) -> bytes:
    if not isinstance(data, Data):
        raise TypeError(f"expected str or bytes, not {type(data).__name__}")
    return data.encode() if isinstance(data, str) else data


def pack(data: Data) -> str | dict[str, str]:
    raw = as_bytes(data)
    try:
        return raw.decode()
    except UnicodeDecodeError:
        return {"base64": base64.b64encode(raw).decode()}


def pack_each(items: Iterable[Data]) -> list[str | dict[str, str]]:
    # One string is an iterable of strings too, which no type checker minds.
    if isinstance(items, Data):
        raise TypeError("expected a list of keys or members, not a single one")
    return [pack(item) for item in items]


def unpack(blob: Any) -> bytes:
    return blob.encode() if isinstance(blob, str) else base64.b64decode(blob["base64"])


def content_in(item: dict[str, Any]) -> Content | None:
    match item.get("value"):
        case None:
            return None
        case {"set_members": members}:
            return frozenset(map(unpack, members))
        case blob:
            return unpack(blob)
