"""What programs call."""

import itertools
import re
import ssl
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from os import PathLike, fspath
from typing import Any, Self
from urllib.parse import quote

from . import _batches, _feed
from ._batches import encode
from ._call import Call, Nodes
from ._errors import ConditionFailedError, RefusedError, UnavailableError, WrongKindError
from ._feed import Changes
from ._node import Node, Reply, Request
from ._records import Data, Record, as_bytes, content_in, key_id, pack, pack_each, unpack
from ._time import Stopwatch, pause
from ._writes import Delete, EditSet, Increment, Put, SetEdited

KEY_LEN_MAX = 1024
VALUE_LEN_MAX = 1 << 20
MAX_AGE_MAX = 86_400
# A node may go on filling a page for about so long.
PAGE_TIME = 4.5
VERSION = re.compile(r"[0-9a-f]+")
TOKEN = re.compile(r"[!-~]+")


class Client:
    """A ring, through any of `nodes`. Threads may share one.

    A call begins at the node that last served one. It turns to the next after an error, or after `timeout`
    seconds of silence, and begins no try after `patience` seconds. A write takes effect at most once,
    however often it is sent.
    """

    def __init__(
        self,
        nodes: str | Iterable[str] = "http://127.0.0.1:7400",
        *,
        token: str | None = None,
        ca_file: str | PathLike[str] | None = None,
        timeout: float = 3,
        patience: float = 30,
    ) -> None:
        urls = nodes.split(",") if isinstance(nodes, str) else list(nodes)
        if not urls or not 0 < timeout <= 600 or not patience >= 0:
            raise ValueError("give at least one node, a timeout of up to 600 s, and a patience of 0 or more")
        # It may come straight from a file.
        token = token and token.removeprefix("\ufeff").strip()
        if token and not TOKEN.fullmatch(token):
            raise ValueError("a token is one word of printable ASCII")
        authorities = None if ca_file is None else fspath(ca_file)
        try:
            if authorities is not None:
                ssl.create_default_context(cafile=authorities)
        except OSError as error:
            raise ValueError(f"can't read the certificates in {authorities!r}: {error}") from error
        known = [Node(url.strip(), token, authorities) for url in urls]
        self._nodes = Nodes(known, timeout, patience, current=known[0])

    def close(self) -> None:
        for node in self._nodes.all:
            node.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get(self, key: Data, *, max_age: int = 0) -> Record | None:
        """A plain value or a whole set. None only if the ring says that there is no such record.

        With `max_age`, it may be any state that the key has had within so many seconds, which is far quicker.
        """
        try:
            reply = Call(self._nodes).answer(replace(_for_key("GET", key), max_age=_checked(max_age)))
        except WrongKindError:
            return self.get_many([key], max_age=max_age)[0]
        except RefusedError as error:
            if error.code == "no_such_key":
                return None
            raise
        return Record(as_bytes(key), reply.version, reply.body, age=reply.age)

    def put(self, key: Data, value: Data, *, if_version: str | None = None, if_absent: bool = False) -> str:
        """Returns the new version."""
        body = as_bytes(value)
        # A node closes the connection on a longer one, which would leave the outcome in doubt.
        if len(body) > VALUE_LEN_MAX:
            raise RefusedError("a value is at most 1 MiB", 413, "too_large")
        return self._write("PUT", key, body, if_version, if_absent).version

    def delete(self, key: Data, *, if_version: str | None = None) -> None:
        self._write("DELETE", key, None, if_version)

    def update(self, key: Data, change: Callable[[bytes | None], Data]) -> Record:
        """Replaces the value, or None, by what `change` makes of it. A rival's write restarts it."""
        began = Stopwatch()
        for losses in itertools.count():
            old = self.get(key)
            value = as_bytes(change(old.value if old else None))
            try:
                version = self.put(key, value, if_version=old.version if old else None, if_absent=not old)
                return Record(as_bytes(key), version, value)
            except ConditionFailedError:
                if began.seconds() >= self._nodes.patience:
                    break
                pause(losses)
        raise UnavailableError(f"other writers kept changing {key!r}")

    def increment(self, key: Data, by: int = 1, *, if_version: str | None = None) -> int:
        """Returns the new count. A missing key counts as 0."""
        return int(self._write("PATCH", key, encode({"increment": by}), if_version).json()["value"])

    def edit_set(
        self,
        key: Data,
        *,
        add: Collection[Data] = (),
        remove: Collection[Data] = (),
        if_version: str | None = None,
    ) -> SetEdited:
        """A member in both is removed. A set that loses its last member is deleted."""
        patch = encode({"add": pack_each(add), "remove": pack_each(remove)})
        return _set_edited(self._write("PATCH", key, patch, if_version).json())

    def members(self, key: Data, *, max_age: int = 0) -> frozenset[bytes]:
        """The whole set, as of one moment. A missing key is an empty set."""
        [record] = self.get_many([key], max_age=max_age)
        return record.members if record else frozenset()

    def members_page(
        self, key: Data, *, after: Data | None = None, limit: int = 1000, max_age: int = 0
    ) -> list[bytes]:
        """In byte order. A page that is shorter than `limit` is the last."""
        query = [f"limit={limit:d}", *([] if after is None else [f"after={_quoted(after)}"])]
        request = replace(_for_key("GET", key, "sets"), query=tuple(query), max_age=_checked(max_age))
        return list(map(unpack, Call(self._nodes).answer(request).json()["members"]))

    def get_many(self, keys: Iterable[Data], *, max_age: int = 0) -> list[Record | None]:
        """In the order of `keys`. Each is read on its own, so this is no snapshot."""
        return _batches.read(self._nodes, keys, _checked(max_age))

    def put_many(self, puts: Iterable[Put]) -> list[str | None]:
        """Returns the new versions. A put that the batch's next overwrote at once has none."""
        return _batches.write(self._nodes, Put, puts, lambda it: it.get("version"))

    def delete_many(self, deletes: Iterable[Delete]) -> None:
        _batches.write(self._nodes, Delete, deletes, lambda _: None)

    def increment_many(self, increments: Iterable[Increment]) -> list[int]:
        return _batches.write(self._nodes, Increment, increments, lambda it: int(it["patched"]["value"]))

    def edit_sets(self, edits: Iterable[EditSet]) -> list[SetEdited]:
        return _batches.write(self._nodes, EditSet, edits, lambda it: _set_edited(it["patched"]))

    def scan(self, prefix: Data = "", *, values: bool = False) -> Iterator[Record]:
        """Each record that exists throughout, in ID order. Any prefix costs a read of the whole ring."""
        query = {"prefix": pack(prefix), "values": values}
        while True:
            page = Call(self._nodes).answer(Request("POST", "/v1/list", encode(query), hold=PAGE_TIME)).json()
            yield from (Record(unpack(it["key"]), it["version"], content_in(it)) for it in page["records"])
            if page["next"] is None:
                return
            query["cursor"] = page["next"]

    def changes(
        self, cursor: str | None = None, *, prefix: Data = "", values: bool = True, wait: float = 0
    ) -> Changes:
        """The changes after `cursor`. "all" begins with every record, and None gives a cursor for now."""
        query = {"cursor": cursor, "prefix": pack(prefix), "values": values, "wait": wait}
        return _feed.read(Call(self._nodes), query)

    def follow(
        self, cursor: str | None = None, *, prefix: Data = "", values: bool = True
    ) -> Iterator[Changes]:
        """As `changes`, without end and through any outage. Apply each page before you take the next."""
        return _feed.follow(self._nodes, {"cursor": cursor, "prefix": pack(prefix), "values": values})

    def _write(
        self, method: str, key: Data, body: bytes | None, if_version: str | None, if_absent: bool = False
    ) -> Reply:
        request = _for_key(method, key)
        guards = request.guards | {"idempotency-key": uuid.uuid4().hex}
        if if_version is not None:
            if not VERSION.fullmatch(if_version):
                raise ValueError(f"{if_version!r} is no record's version")
            guards["if-match"] = f'"{if_version}"'
        if if_absent:
            guards["if-none-match"] = "*"
        return Call(self._nodes).answer(replace(request, body=body, guards=guards, is_write=True))


def _checked(max_age: int) -> int:
    if not 0 <= max_age <= MAX_AGE_MAX:
        raise ValueError(f"max_age is 0 to {MAX_AGE_MAX} seconds")
    return max_age


def _quoted(data: Data) -> str:
    return quote(as_bytes(data), safe="")


def _for_key(method: str, key: Data, route: str = "keys") -> Request:
    if not 1 <= len(as_bytes(key)) <= KEY_LEN_MAX:
        raise RefusedError(f"a key is 1 to {KEY_LEN_MAX} bytes", 414 if key else 400, "key_length")
    # A proxy may tidy the path into another key's.
    return Request(method, f"/v1/{route}/{_quoted(key)}", guards={"ringkeep-key-id": key_id(key)})


def _set_edited(patched: dict[str, Any]) -> SetEdited:
    return SetEdited(patched["added"], patched["removed"], patched["count"])
