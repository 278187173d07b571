"""Batches of any length, of which only the items that failed are sent again."""

import json
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from ._call import Call, Nodes, is_final
from ._errors import BatchError, RefusedError, RingkeepError, UnavailableError, refusal
from ._node import Reply, Request
from ._records import Data, Record, content_in, pack_each, unpack

ITEMS_MAX = 1000
# nginx's default limit on a body is 1 MiB. A longer item goes alone.
BODY_LEN_MAX = 1_000_000
# A node closes the connection on a longer body, which would leave the outcome in doubt.
ITEM_LEN_MAX = (8 << 20) - 100
PASSING = (503, 504)

Result = TypeVar("Result")


def encode(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode()


@dataclass
class Item:
    json: bytes
    outcome: dict[str, Any] | RingkeepError | None = None
    is_in_doubt: bool = False
    reason: str = ""


def _parts(items: list[Item]) -> Iterator[list[Item]]:
    part, length = list[Item](), 0
    for item in items:
        if part and (len(part) == ITEMS_MAX or length + len(item.json) > BODY_LEN_MAX):
            yield part
            part, length = [], 0
        part.append(item)
        length += len(item.json) + 1
    if part:
        yield part


def _body(name: bytes, items: list[Item]) -> bytes:
    return b'{"%s":[%s]}' % (name, b",".join(item.json for item in items))


def _results(reply: Reply, count: int) -> list[dict[str, Any]]:
    return [{"problem": reply.json()}] * count if reply.status >= 400 else list(reply.json()["results"])


def read(nodes: Nodes, keys: Iterable[Data], max_age: int) -> list[Record | None]:
    packed = pack_each(keys)
    items = [Item(encode(key)) for key in packed]
    for pending in _parts(items):
        # A reply holds only so much, so patience begins anew with each that brings something.
        while pending:
            pending = _read_some(Call(nodes), pending, max_age)
    return [
        Record(unpack(key), item.outcome["version"], content_in(item.outcome), age=item.outcome.get("age", 0))
        if isinstance(item.outcome, dict)
        else None
        for key, item in zip(packed, items, strict=True)
    ]


def _read_some(call: Call, items: list[Item], max_age: int) -> list[Item]:
    """Returns those that are left."""
    request = Request("POST", "/v1/batch/get", _body(b"keys", items), max_age=max_age)
    for reply in call.answers(lambda: request):
        pending = []
        for item, result in zip(items, _results(reply, len(items)), strict=True):
            problem = result.get("problem")
            if problem is None:
                item.outcome = result
            elif problem["status"] in PASSING:
                item.reason = str(refusal(problem))
                pending.append(item)
            elif problem["code"] != "no_such_key":
                raise refusal(problem)
        if len(pending) < len(items):
            return pending
    raise call.failure(False, items[0].reason)


def write(
    nodes: Nodes, route: str, writes: Iterable[dict[str, Any]], result_of: Callable[[dict[str, Any]], Result]
) -> list[Result]:
    items = [Item(encode(it | {"idempotency_key": uuid.uuid4().hex})) for it in writes]
    for item in items:
        if len(item.json) > ITEM_LEN_MAX:
            item.outcome = RefusedError("a value is at most 1 MiB", 413, "too_large")
    for part in _parts([item for item in items if item.outcome is None]):
        # What follows an unsettled write is held back, to keep each key's order.
        if not _write_part(Call(nodes), f"/v1/batch/{route}", part):
            break
    outcomes = [_outcome(item, result_of) for item in items]
    results = [it for it in outcomes if not isinstance(it, RingkeepError)]
    if len(results) < len(outcomes):
        raise BatchError(outcomes)
    return results


def _write_part(call: Call, path: str, pending: list[Item]) -> bool:
    """Says whether each has been settled."""

    def request() -> Request:
        return Request("POST", path, _body(b"records", pending), is_write=True)

    for reply in call.answers(request):
        for item, result in zip(pending, _results(reply, len(pending)), strict=True):
            problem = result.get("problem")
            if problem is None or is_final(problem):
                item.outcome = refusal(problem) if problem else result
                continue
            item.reason = str(refusal(problem))
            item.is_in_doubt |= call.may_have_applied(reply, problem["status"]) or call.is_in_doubt
            if problem["status"] not in PASSING:
                item.outcome = call.failure(True, item.reason) if item.is_in_doubt else refusal(problem)
        pending = [item for item in pending if item.outcome is None]
        if not pending:
            return True
    for item in pending:
        item.outcome = call.failure(item.is_in_doubt or call.is_in_doubt, item.reason)
    return False


def _outcome(item: Item, result_of: Callable[[dict[str, Any]], Result]) -> Result | RingkeepError:
    if item.outcome is None:
        return UnavailableError("it was not sent, as an earlier write of the batch failed")
    return item.outcome if isinstance(item.outcome, RingkeepError) else result_of(item.outcome)
