"""The change feed. docs/changes.md gives its rules."""

import logging
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from ._batches import encode
from ._call import Call, Nodes
from ._errors import UnavailableError
from ._node import Request
from ._records import Data, Record, content_in, key_id, unpack
from ._time import PAUSE_MAX

log = logging.getLogger("ringkeep")

FOLLOW_WAIT = 10.0


@dataclass(frozen=True)
class Span:
    """The keys whose IDs lie from `first` to `last`, both included."""

    first: str
    last: str

    def __contains__(self, key: Data) -> bool:
        return self.first <= key_id(key) <= self.last


@dataclass(frozen=True)
class Change(Record):
    """A key's new state."""

    deleted: bool
    revision: int
    time: datetime | None
    writer: str | None


@dataclass(frozen=True)
class Changes:
    """Drop your keys in `reread`, apply `changes` in order, and save the result together with `cursor`."""

    reread: list[Span]
    changes: list[Change]
    cursor: str
    lagging: list[Span]
    caught_up: bool


def _change(item: dict[str, Any]) -> Change:
    return Change(
        key=unpack(item["key"]),
        version=item["version"],
        content=content_in(item),
        deleted=item.get("deleted", False),
        revision=item["revision"],
        time=datetime.fromisoformat(item["time"]) if item["time"] else None,
        writer=item.get("writer"),
    )


def read(nodes: Nodes, query: dict[str, Any]) -> Changes:
    request = Request("POST", "/v1/changes", encode(query), hold=query["wait"])
    page = Call(nodes).answer(request).json()
    reread, lagging = ([Span(it["first"], it["last"]) for it in page[name]] for name in ("reread", "lagging"))
    return Changes(reread, list(map(_change, page["changes"])), page["cursor"], lagging, page["caught_up"])


def follow(nodes: Nodes, query: dict[str, Any]) -> Iterator[Changes]:
    # The first reply comes at once, so that a follower who is up to date learns that.
    query, turn_at = query | {"wait": 0}, 0.0
    while True:
        try:
            page = read(nodes, query)
        except UnavailableError as error:
            log.warning("the feed waits for a node: %r", str(error))
            time.sleep(PAUSE_MAX)
            continue
        # A node that is cut off still answers, so another may have what lags.
        if not page.lagging:
            turn_at = 0.0
        elif time.monotonic() >= turn_at:
            log.warning("%s: some changes are held up", nodes.all[nodes.current].url)
            nodes.turn_from(nodes.current)
            turn_at = time.monotonic() + FOLLOW_WAIT
        yield page
        query |= {"cursor": page.cursor, "continues": True, "wait": FOLLOW_WAIT}
