"""Batches of any length, of which only the items that failed are sent again."""

import json
import uuid
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from ._call import SLOW_LINE, Call, Nodes, is_final
from ._errors import BatchError, OutcomeUnknownError, RefusedError, RingkeepError, UnavailableError, refusal
from ._node import Reply, Request
from ._records import Data, Record, as_bytes, content_in, pack_each, unpack
from ._writes import Write

ITEMS_MAX = 1000
# One key's writes take a round trip each, and a part should end within a try's timeout.
KEY_WRITES_MAX = 16
# nginx's default limit on a body is 1 MiB. A longer item goes alone.
BODY_LEN_MAX = 1_000_000
# A node closes the connection on a longer body, which would leave the outcome in doubt.
ITEM_LEN_MAX = (8 << 20) - 100
PASSING = (503, 504)
# The code of a refusal that is the node's own, so that another may take the write.
READ_ONLY = "read_only"

Result = TypeVar("Result")


def encode(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode()


@dataclass
class Item:
    json: bytes
    written_key: bytes | None = None
    outcome: dict[str, Any] | RingkeepError | None = None
    is_in_doubt: bool = False
    refusal: RefusedError | None = None
    """The last that it got."""


def _parts(items: list[Item]) -> Iterator[list[Item]]:
    part, length, writes = list[Item](), 0, Counter[bytes | None]()
    for item in items:
        is_full = len(part) == ITEMS_MAX or writes[item.written_key] == KEY_WRITES_MAX
        if part and (is_full or length + len(item.json) > BODY_LEN_MAX):
            yield part
            part, length, writes = [], 0, Counter()
        writes[item.written_key] += item.written_key is not None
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
    for part in _parts(items):
        _read_part(Call(nodes), part, max_age)
    return [
        Record(unpack(key), item.outcome["version"], content_in(item.outcome), age=item.outcome.get("age", 0))
        if isinstance(item.outcome, dict)
        else None
        for key, item in zip(packed, items, strict=True)
    ]


def _read_part(call: Call, items: list[Item], max_age: int) -> None:
    def request() -> Request:
        return Request("POST", "/v1/batch/get", _body(b"keys", items), max_age=max_age)

    for reply in call.answers(request):
        pending = []
        for item, result in zip(items, _results(reply, len(items)), strict=True):
            problem = result.get("problem")
            if problem is None:
                item.outcome = result
            elif problem["status"] in PASSING:
                item.refusal = refusal(problem)
                pending.append(item)
            elif problem["code"] != "no_such_key":
                raise refusal(problem)
        if len(pending) < len(items):
            call.note_progress()
        elif slow := [it.refusal for it in pending if it.refusal and it.refusal.code == SLOW_LINE]:
            call.note_refusal(slow[0])
        if not (items := pending):
            return
    raise call.failure(False, str(items[0].refusal or ""))


def _item_of(write: Write, kind: type[Write]) -> Item:
    if not isinstance(write, kind):
        raise TypeError(f"expected {kind.__name__}, not {type(write).__name__}")
    try:
        item = encode(write._item() | {"idempotency_key": uuid.uuid4().hex})
    except RefusedError as error:
        return Item(b"", outcome=error)
    if len(item) > ITEM_LEN_MAX:
        return Item(b"", outcome=RefusedError("a value is at most 1 MiB", 413, "too_large"))
    return Item(item, as_bytes(write.key))


def write(
    nodes: Nodes, kind: type[Write], writes: Iterable[Write], result_of: Callable[[dict[str, Any]], Result]
) -> list[Result]:
    items = [_item_of(it, kind) for it in writes]
    unknown = set[bytes | None]()
    for part in _parts([item for item in items if item.outcome is None]):
        # No write may overtake one of its key that is still in doubt.
        sent = [item for item in part if item.written_key not in unknown]
        if sent and not _write_part(Call(nodes), f"/v1/batch/{kind._ROUTE}", sent):
            break
        unknown |= {item.written_key for item in sent if isinstance(item.outcome, OutcomeUnknownError)}
    outcomes = [_outcome(item, result_of) for item in items]
    results = [it for it in outcomes if not isinstance(it, RingkeepError)]
    if len(results) < len(outcomes):
        raise BatchError(outcomes)
    return results


def _write_part(call: Call, path: str, pending: list[Item]) -> bool:
    """Gives each item its outcome. Returns whether a node settled each, before patience ran out."""

    def request() -> Request:
        return Request("POST", path, _body(b"records", pending), is_write=True)

    for reply in call.answers(request):
        for item, result in zip(pending, _results(reply, len(pending)), strict=True):
            _take_result(call, reply, item, result)
        left = [item for item in pending if item.outcome is None]
        if len(left) < len(pending):
            call.note_progress()
        else:
            call.note_refusal(max((it.refusal for it in left if it.refusal), key=lambda it: it.status))
        if not (pending := left):
            return True
    for item in pending:
        is_in_doubt, last = item.is_in_doubt or call.is_in_doubt, item.refusal
        is_refused = last and last.code == READ_ONLY and not is_in_doubt and call.is_refused_by_all()
        item.outcome = last if is_refused else call.failure(is_in_doubt, str(last or ""))
    return False


def _take_result(call: Call, reply: Reply, item: Item, result: dict[str, Any]) -> None:
    problem = result.get("problem")
    if problem is None:
        item.outcome = result
        return
    item.refusal = refusal(problem)
    item.is_in_doubt |= call.is_in_doubt
    if is_final(problem):
        # A refusal of the whole request says nothing of an earlier try.
        if reply.status < 400 or not item.is_in_doubt:
            item.outcome = item.refusal
        return
    item.is_in_doubt |= call.may_have_applied(reply, problem["status"])
    if problem["status"] not in PASSING and problem["code"] != READ_ONLY:
        item.outcome = call.failure(True, str(item.refusal)) if item.is_in_doubt else item.refusal


def _outcome(item: Item, result_of: Callable[[dict[str, Any]], Result]) -> Result | RingkeepError:
    if item.outcome is None:
        return UnavailableError("it was not sent, as an earlier write of the batch failed")
    return item.outcome if isinstance(item.outcome, RingkeepError) else result_of(item.outcome)
