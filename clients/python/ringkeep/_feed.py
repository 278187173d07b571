"""The change feed. docs/changes.md gives its rules."""

import logging
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from ._batches import encode
from ._call import Call, Nodes
from ._errors import ClosedError, UnavailableError
from ._node import Node, NoReplyError, Request
from ._records import Data, Record, content_in, key_id, unpack
from ._time import PAUSE_MAX

log = logging.getLogger("ringkeep")

PATH = "/v1/changes"
FOLLOW_WAIT = 10.0
# A large ring takes so long to show that nothing is new.
LAP_TIME = 3.5
# A node that lagged is tried again after so long, if the others lag too.
LAG_MEMORY = 15.0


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


def read(call: Call, query: dict[str, Any]) -> Changes:
    request = Request("POST", PATH, encode(query), hold=query["wait"] + LAP_TIME)
    page = call.answer(request).json()
    reread, lagging = ([Span(it["first"], it["last"]) for it in page[name]] for name in ("reread", "lagging"))
    return Changes(reread, list(map(_change, page["changes"])), page["cursor"], lagging, page["caught_up"])


class Source:
    """Which node a follower asks. One that is cut off still answers, so another may have what lags."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._lags: dict[Node, tuple[float, float]] = {}
        self._call_at = -math.inf
        self.node = nodes.current

    def note_page(self, node: Node, lagging: list[Span]) -> None:
        """Turns to the node with the least lag that shows life."""
        if node is not self.node:
            self._lags[self.node] = time.monotonic(), math.inf
        if lagging and not self._lag(node):
            log.warning("%s: some changes are held up", node.url)
        self._lags[node] = time.monotonic(), sum(int(it.last, 16) - int(it.first, 16) + 1 for it in lagging)
        self.node, best = node, min(self._nodes.order_from(node), key=self._lag)
        if best is not node and time.monotonic() >= self._call_at:
            began = time.monotonic()
            try:
                best.read_clock(PATH, self._nodes.timeout)
                self.node = best
            except NoReplyError:
                # However many are frozen, they get at most a fifth of the follower's time.
                now = time.monotonic()
                self._call_at = now + 4 * (now - began)
                self._lags[best] = self._call_at, math.inf

    def _lag(self, node: Node) -> float:
        """How many IDs lagged there, or none if that is not known."""
        noted_at, ids = self._lags.get(node, (-math.inf, 0))
        return ids if time.monotonic() - noted_at < LAG_MEMORY else 0


def follow(nodes: Nodes, query: dict[str, Any]) -> Iterator[Changes]:
    # The first reply comes at once, so that a follower who is up to date learns that.
    query, source = query | {"wait": 0}, Source(nodes)
    while True:
        call = Call(nodes, source.node)
        try:
            page = read(call, query)
        except ClosedError:
            raise
        except UnavailableError as error:
            log.warning("the feed waits for a node: %r", str(error))
            source.node = call.node
            time.sleep(PAUSE_MAX)
            continue
        yield page
        source.note_page(call.node, page.lagging)
        query |= {"cursor": page.cursor, "continues": True, "wait": FOLLOW_WAIT}
