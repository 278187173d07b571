"""The tries of one request: which node gets the next, and what the failed ones may have done."""

import logging
import math
import secrets
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

from ._errors import ClosedError, OutcomeUnknownError, RefusedError, RingkeepError, UnavailableError, refusal
from ._node import Node, NoReplyError, Reply, Request
from ._time import Stopwatch, pause

log = logging.getLogger("ringkeep")

# Just over a node's own deadline.
TIMEOUT_MAX = 12.0
# What a fence loses by the age of the clock's reading, and some more.
FENCE_SLACK = 3.0
# A body is first given time at this rate.
SLOW_BYTES_A_SECOND = 32_000
# Refusals that hold for every node and every try. Another, such as a bad token's, may be one node's alone.
FINAL_STATUSES = {409, 412, 413, 414, 422}
FINAL_CODES = {"no_such_key", "key_length", "bad_request", "bad_cursor"}
# The code of a 503 that its node would give again, though another may not.
SLOW_LINE = "slow_line"


@dataclass
class Nodes:
    """What a client's calls share."""

    all: list[Node]
    timeout: float
    patience: float
    current: Node
    """The one that new calls try first."""
    lineage: str | None = None
    """Of the ring that answered first. No node of another ring is then served by mistake."""

    def order_from(self, first: Node) -> list[Node]:
        index = self.all.index(first)
        return [first, *sorted(self.all[index + 1 :] + self.all[:index], key=Node.is_shunned)]


class Call:
    def __init__(self, nodes: Nodes, first: Node | None = None) -> None:
        self._nodes = nodes
        self._timeout = nodes.timeout
        self._upload_time = 0.0
        self._reasons: dict[Node, str] = {}
        self._refusals: dict[Node, RingkeepError] = {}
        self._first = self.node = first or nodes.current
        # Started before the first try that may have been applied.
        self._first_try = Stopwatch()
        self._is_first_try_fixed = False
        self._fenced_runs: set[str] = set()
        self._has_met_new_run = False
        self._has_progressed = False
        self.is_in_doubt = False
        """Whether some try that got no answer may have been applied."""

    def answer(self, request: Request) -> Reply:
        """Raises any refusal."""
        for reply in self.answers(lambda: request):
            self.note_progress()
            if reply.status >= 400:
                raise refusal(reply.json())
            return reply
        raise self.failure(self.is_in_doubt)

    def answers(self, next_request: Callable[[], Request]) -> Iterator[Reply]:
        """Goes from node to node while patience lasts. An answer has failed unless its progress is noted."""
        began, began_at, failures = Stopwatch(), time.monotonic(), 0
        order = self._nodes.order_from(self.node)
        while not self.is_refused_by_all():
            self._has_met_new_run = self._has_progressed = False
            if reply := self._try(request := next_request()):
                yield reply
            if self._has_progressed:
                began, failures = Stopwatch(), 0
                continue
            # A balancer has chosen a node whose clock was not known. That one would take the next try.
            if not self._has_met_new_run:
                failures += 1
                turn = order.index(self.node) + 1
                self.node = next((it for it in order[turn:] + order if it not in self._refusals), self.node)
                if failures >= len(order) - len(self._refusals) > 0:
                    pause(max(0, failures // len(order) - 1))
            # A step of the wall clock may be the only sign of a pause, after which a write could undo others.
            if (began.seconds() if request.is_write else began.steady_seconds()) >= self._nodes.patience:
                break
        # Too little patience to reach the next node must not keep every call at one that serves nobody.
        if self.node not in self._reasons and not self.node.is_shunned() and self._first.served_at < began_at:
            self._share_node()

    def note_progress(self) -> None:
        """The last answer has settled something. Its node is kept, and patience begins anew."""
        self._has_progressed = True
        self.node.served_at = time.monotonic()
        self._share_node()

    def _share_node(self) -> None:
        if self._nodes.current is self._first:
            self._nodes.current = self.node

    def note_refusal(self, error: RefusedError) -> None:
        """Of the last try. Its node is asked no more if it would only say the same."""
        # A 400 may be for a copy that broke off on its way.
        is_lasting = error.code != "bad_request" or self._reasons.get(self.node) == str(error)
        if is_lasting and (error.status < 500 or error.status == 501 or error.code == SLOW_LINE):
            self._refusals[self.node] = error
        self._note_failure(str(error))

    def is_refused_by_all(self) -> bool:
        return len(self._refusals) == len(self._nodes.all)

    def failure(self, is_in_doubt: bool, reason: str = "") -> RingkeepError:
        reasons = [f"{node.url}: {said}" for node, said in self._reasons.items()]
        text = "; ".join(filter(None, [reason, *reasons]))
        if is_in_doubt:
            return OutcomeUnknownError(f"the write may have taken effect, or may yet: {text}")
        if self.is_refused_by_all():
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
        began = time.monotonic()
        self._upload_time = max(self._upload_time, len(request.body or b"") / SLOW_BYTES_A_SECOND)
        try:
            return self._send(self.node, request)
        except NoReplyError as error:
            # The request may be a slow one, and not the node frozen.
            if error.is_timeout:
                self._timeout = max(self._timeout, min(2 * self._timeout, TIMEOUT_MAX + self._upload_time))
            if error.is_untrusted:
                self._refusals[self.node] = RingkeepError(f"{self.node.url}: {error}")
            self._note_failure(str(error))
        except RefusedError as error:
            # The line is slower than was allowed for.
            if error.code == "overdue" and self._upload_time > 1:
                self._upload_time = max(self._upload_time, 2 * (time.monotonic() - began))
            self.note_refusal(error)
        except ClosedError as error:
            self._refusals = dict.fromkeys(self._nodes.all, error)
            self._note_failure(str(error))
        return None

    def _note_failure(self, reason: str) -> None:
        self._reasons[self.node] = reason
        log.info("%s: %r", self.node.url, reason)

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
        self._has_met_new_run = bool(reply.run) and reply.run not in self._fenced_runs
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
        # A node begins no write after its own deadline, and has little room for fences that are far ahead.
        allowed = min(self._timeout, TIMEOUT_MAX) + self._upload_time + FENCE_SLACK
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
