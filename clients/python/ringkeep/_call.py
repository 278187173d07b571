"""The tries of one request: which node gets the next, and what the failed ones may have done."""

import logging
import math
import secrets
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

from ._errors import OutcomeUnknownError, RefusedError, RingkeepError, UnavailableError, refusal
from ._node import Node, NoReplyError, Reply, Request
from ._time import Stopwatch, pause

log = logging.getLogger("ringkeep")

# Just over a node's own deadline.
TIMEOUT_MAX = 12.0
# What a fence loses by the age of the clock's reading, and some more.
FENCE_SLACK = 3.0
# Refusals that hold for every node and every try. Another, such as a bad token's, may be one node's alone.
FINAL_STATUSES = {409, 412, 413, 414, 422}
FINAL_CODES = {"no_such_key", "key_length", "bad_request", "bad_cursor"}


@dataclass
class Nodes:
    """What a client's calls share."""

    all: list[Node]
    timeout: float
    patience: float
    current: int = 0
    lineage: str | None = None
    """Of the ring that answered first. No node of another ring is then served by mistake."""

    def turn_from(self, index: int) -> None:
        if self.current == index:
            self.current = (index + 1) % len(self.all)


class Call:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._timeout = nodes.timeout
        self._reasons: dict[int, str] = {}
        self._refusals: dict[int, RingkeepError] = {}
        self._index = nodes.current
        # Started before the first try that may have been applied.
        self._first_try = Stopwatch()
        self._is_first_try_fixed = False
        self._fenced_runs: set[str] = set()
        self.is_in_doubt = False
        """Whether some try that got no answer may have been applied."""

    def answer(self, request: Request) -> Reply:
        """Raises any refusal."""
        for reply in self.answers(lambda: request):
            if reply.status >= 400:
                raise refusal(reply.json())
            return reply
        raise self.failure(self.is_in_doubt)

    def answers(self, next_request: Callable[[], Request]) -> Iterator[Reply]:
        """Goes from node to node while patience lasts. An answer that the caller passes over has failed."""
        began, failures, count = Stopwatch(), 0, len(self._nodes.all)
        while len(self._refusals) < count and (not failures or began.seconds() < self._nodes.patience):
            if self._index not in self._refusals:
                if reply := self._try(next_request()):
                    yield reply
                failures += 1
                if failures >= count:
                    pause(failures // count - 1)
            self._nodes.turn_from(self._index)
            self._index = (self._index + 1) % count

    def failure(self, is_in_doubt: bool, reason: str = "") -> RingkeepError:
        reasons = [f"{self._nodes.all[index].url}: {said}" for index, said in self._reasons.items()]
        text = "; ".join(filter(None, [reason, *reasons]))
        if is_in_doubt:
            return OutcomeUnknownError(f"the write may have taken effect, or may yet: {text}")
        if len(self._refusals) == len(self._nodes.all):
            return next(iter(self._refusals.values()))
        return UnavailableError(text)

    def may_have_applied(self, reply: Reply, status: int) -> bool:
        """Of a write, or a batch's item, that `reply` failed with `status`.

        A node speaks for its own copy alone, and a proxy may have given another to any run in the fence.
        """
        may_have = status in (500, 504) or self._fenced_runs != {reply.run}
        self._is_first_try_fixed |= may_have
        return may_have

    def _try(self, request: Request) -> Reply | None:
        node = self._nodes.all[self._index]
        try:
            reply = self._send(node, request)
        except NoReplyError as error:
            # The request may be a slow one, and not the node frozen.
            if error.is_timeout:
                self._timeout = max(self._timeout, min(2 * self._timeout, TIMEOUT_MAX))
            if error.is_untrusted:
                self._refusals[self._index] = RingkeepError(f"{node.url}: {error}")
            return self._fail(str(error))
        except RefusedError as error:
            if error.status < 500 or error.status == 501:
                self._refusals[self._index] = error
            return self._fail(str(error))
        self._reasons.pop(self._index, None)
        return reply

    def _fail(self, reason: str) -> Reply | None:
        self._reasons[self._index] = reason
        log.info("%s: %r", self._nodes.all[self._index].url, reason)
        return None

    def _send(self, node: Node, request: Request) -> Reply:
        if self._nodes.lineage is None:
            lineage = _answer(node.exchange(Request("GET", "/v1/token"), self._timeout)).json()["lineage"]
            self._nodes.lineage = self._nodes.lineage or lineage
        request = replace(request, guards=request.guards | {"ringkeep-lineage": self._nodes.lineage})
        if not request.is_write:
            return _answer(node.exchange(request, self._timeout))
        if not node.fence(0):
            node.read_clock(request.path, self._timeout)
        try:
            reply = node.exchange(self._fenced(node, request), self._timeout)
        except NoReplyError as error:
            self.is_in_doubt |= error.may_have_arrived
            self._is_first_try_fixed |= error.may_have_arrived
            raise
        # A 400 may be for a copy that broke off on its way, and says nothing of another.
        if reply.status == 400 or not _is_answer(reply):
            self.is_in_doubt |= self.may_have_applied(reply, reply.status)
            if self.is_in_doubt:
                raise refusal(reply.json())
        return _answer(reply)

    def _fenced(self, node: Node, request: Request) -> Request:
        """The ring looks back to the first try, so an idempotency key's 30 s are no limit."""
        if not self._is_first_try_fixed:
            self._first_try = Stopwatch()
        allowed = self._timeout + FENCE_SLACK
        # In this order, a sleep between the two voids the fence, and can't shorten the age.
        fence = node.fence(allowed)
        age = self._first_try.seconds() + allowed
        if not fence:
            raise NoReplyError("the node's clock was read too long ago", may_have_arrived=False)
        self._fenced_runs = set(fence)
        guards = {
            "ringkeep-until": ",".join(f"{run}.{millis}" for run, millis in fence.items()),
            "ringkeep-first-try": str(math.ceil(age * 1000)),
            "ringkeep-write-id": secrets.token_hex(8),
        }
        return replace(request, guards=request.guards | guards)


def is_final(problem: dict[str, Any]) -> bool:
    return problem["status"] in FINAL_STATUSES or problem["code"] in FINAL_CODES


def _is_answer(reply: Reply) -> bool:
    return reply.status < 400 or is_final(reply.json())


def _answer(reply: Reply) -> Reply:
    if not _is_answer(reply):
        raise refusal(reply.json())
    return reply
