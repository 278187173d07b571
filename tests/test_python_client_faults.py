"""The Python client while replies are lost, proxies meddle and nodes die."""

import random
import signal
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from itertools import islice
from threading import Event

import pytest
from harness import Node, Reply, Ring, free_ports, wait_for
from lab import Lab
from relay import Passing, Relay, at_writes
from ringkeep import (
    BatchError,
    Client,
    Increment,
    OutcomeUnknownError,
    Put,
    Record,
    RefusedError,
    SetEdited,
    UnavailableError,
    WrongKindError,
)


def lose_reply(request: Passing) -> None:
    request.forward()


@pytest.mark.parametrize(
    ("write", "result"),
    [
        (lambda client, key: client.increment(key), 1),
        (lambda client, key: client.edit_set(key, add=["a"]), SetEdited(1, 0, 1)),
        (lambda client, key: bool(client.put(key, "v", if_absent=True)), True),
        (lambda client, key: client.increment_many([Increment(key), Increment(key)]), [1, 2]),
    ],
)
def test_a_write_whose_reply_is_lost_gets_its_first_answer_from_another_node(
    ring: Ring, key: str, write: Callable[[Client, str], object], result: object
) -> None:
    def lose_it_and_write_over(request: Passing) -> None:
        request.forward()
        ring.nodes[2].http("PUT", f"/v1/keys/{key}", b"100")

    with Relay(ring.nodes[0], at_writes(lose_it_and_write_over)) as relay:
        assert write(Client([relay.url, ring.nodes[1].url]), key) == result
    assert ring.nodes[2].http("GET", f"/v1/keys/{key}").body == b"100"


def test_a_try_that_a_proxy_holds_back_changes_nothing_and_is_soon_void(node: Node, key: str) -> None:
    held: list[Passing] = []
    node.http("PUT", f"/v1/keys/{key}", b"text")
    with Relay(node, at_writes(held.append)) as relay, pytest.raises(WrongKindError):
        Client(relay.url, timeout=2).increment(key)
    node.http("PUT", f"/v1/keys/{key}", b"1")
    held[0].forward()
    # A node refuses a second copy for its ID, whatever its fence.
    del held[0].headers["ringkeep-write-id"], held[0].headers["ringkeep-checksum"]
    wait_for(lambda: held[0].forward().json.get("code") == "overdue", "the try to be void", 10)
    assert node.http("GET", f"/v1/keys/{key}").body == b"1"


def test_a_try_after_a_sleep_tells_the_ring_how_far_to_look_back(
    node: Node, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    ages, wall = [], time.time

    def sleep_through_the_first_reply(request: Passing) -> Reply | None:
        reply = request.forward()
        if request.is_write:
            ages.append(int(request.headers["ringkeep-first-try"]) / 1000)
            monkeypatch.setattr(time, "time", lambda: wall() + 40)
        return None if request.is_write and len(ages) == 1 else reply

    with Relay(node, sleep_through_the_first_reply) as relay:
        assert Client(relay.url, patience=100).increment(key) == 1
    assert ages[0] < 30 < 40 < ages[1]


def test_no_write_is_sent_again_after_a_sleep_that_outlasts_patience(
    node: Node, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    woke_at = time.time() + 3600
    sleep = at_writes(lambda _: monkeypatch.setattr(time, "time", lambda: woke_at))
    with Relay(node, sleep) as relay, pytest.raises(OutcomeUnknownError):
        Client(relay.url).increment(key)
    assert node.http("GET", f"/v1/keys/{key}").status == 404


def test_a_step_of_the_wall_clock_ends_no_get(node: Node, key: str, monkeypatch: pytest.MonkeyPatch) -> None:
    stepped_to = time.time() + 3600
    with Relay(node, lambda _: monkeypatch.setattr(time, "time", lambda: stepped_to)) as relay:
        assert Client([relay.url, node.url]).get(key) is None


def test_a_client_that_is_closed_during_a_write_says_what_became_of_it(node: Node, key: str) -> None:
    def close(request: Passing) -> Reply:
        client.close()
        return request.forward()

    def close_and_lose_reply(request: Passing) -> None:
        close(request)

    with Relay(node, at_writes(close_and_lose_reply, close)) as relay:
        with pytest.raises(OutcomeUnknownError, match="closed"):
            (client := Client(relay.url)).increment(key)
        with pytest.raises(BatchError) as raised:
            (client := Client(relay.url)).increment_many([Increment(key)] * 17)
    *counts, last = raised.value.outcomes
    assert (counts, isinstance(last, UnavailableError)) == (list(range(2, 18)), True)
    with pytest.raises(ValueError, match="closed"):
        next(client.follow())


def test_a_write_that_reached_no_node_is_not_in_doubt(key: str) -> None:
    client = Client([Node(free_ports(1)).url], patience=0.2)
    with pytest.raises(UnavailableError, match="refused"):
        client.put(key, "v")
    with pytest.raises(BatchError) as raised:
        client.put_many([Put(key, "v")] * 1001)
    assert {type(it) for it in raised.value.outcomes} == {UnavailableError}


def test_a_refusal_after_a_lost_reply_leaves_the_write_in_doubt(
    small_ring: Ring, locked: Node, key: str
) -> None:
    with Relay(small_ring.nodes[0]) as relay:

        def lose_it_and_lock(request: Passing) -> None:
            request.forward()
            relay.node = locked

        relay.decide = at_writes(lose_it_and_lock)
        client = Client(relay.url)
        with pytest.raises(OutcomeUnknownError, match="bad_token"):
            client.increment(key)
    assert small_ring.nodes[0].http("GET", f"/v1/keys/{key}").body == b"1"


def break_off(request: Passing) -> Reply:
    with closing(HTTPConnection("127.0.0.1", request.node.http_port)) as upstream:
        upstream.request(request.method, request.path, (request.body or b"")[:-1], request.headers)
        upstream.sock.shutdown(socket.SHUT_WR)
        reply = upstream.getresponse()
        return Reply(reply.status, reply.headers, reply.read())


def test_a_later_try_that_breaks_off_does_not_speak_for_the_first(node: Node, key: str) -> None:
    with Relay(node, at_writes(lose_reply, break_off)) as relay:
        assert Client(relay.url).increment(key) == 1
    assert node.http("GET", f"/v1/keys/{key}").body == b"1"


def unknown(request: Passing) -> Reply:
    """Applies a batch, and answers as a node does whose members fell silent meanwhile."""
    items = len(request.forward().json["results"])
    problem = {"status": 504, "code": "outcome_unknown", "detail": "silence"}
    return request.forge({"results": [{"status": 504, "problem": problem}] * items})


def test_nor_does_it_speak_for_an_item_of_unknown_outcome(node: Node, key: str) -> None:
    with Relay(node, at_writes(unknown, break_off)) as relay:
        assert Client(relay.url).increment_many([Increment(key)]) == [1]
    assert node.http("GET", f"/v1/keys/{key}").body == b"1"


def test_no_write_overtakes_an_item_of_unknown_outcome(node: Node, key: str) -> None:
    def no_room(request: Passing) -> Reply:
        problem = {"status": 507, "code": "no_room", "detail": "full"}
        return request.forge({"results": [{"status": 507, "problem": problem}]})

    with Relay(node, at_writes(unknown, no_room)) as relay, pytest.raises(BatchError) as raised:
        Client(relay.url).put_many([Put(key, "a" * 999_999), Put(key, "b"), Put(f"{key}/other", "c")])
    assert [type(it) for it in raised.value.outcomes] == [OutcomeUnknownError, UnavailableError, str]


def test_a_key_outside_the_tokens_prefix_holds_up_no_other(node: Node, key: str) -> None:
    def confine(request: Passing) -> Reply:
        problem = {"status": 403, "code": "confined", "detail": "another prefix"}
        return request.forge({"results": [{"status": 403, "problem": problem}]})

    dead = Node(free_ports(1))
    with Relay(node, at_writes(confine)) as relay, pytest.raises(BatchError) as raised:
        Client([relay.url, dead.url], patience=1).put_many([Put("stray", "a" * 999_999), Put(key, "b")])
    assert [type(it) for it in raised.value.outcomes] == [RefusedError, str]


def test_a_batch_goes_on_while_its_items_are_being_settled(node: Node, key: str) -> None:
    lengths = []

    def settle_ten(request: Passing) -> Reply:
        if not request.is_write:
            return request.forward()
        results = request.forward().json["results"]
        lengths.append(len(results))
        problem = {"status": 504, "code": "outcome_unknown", "detail": "silence"}
        return request.forge(
            {"results": results[:10] + [{"status": 504, "problem": problem}] * len(results[10:])}
        )

    with Relay(node, settle_ten) as relay:
        counts = Client(relay.url, timeout=30, patience=0).increment_many([Increment(key)] * 40)
    assert (counts, lengths) == (list(range(1, 41)), [16, 6, 16, 6, 8])


def test_a_batch_turns_from_a_node_that_may_not_write(small_ring: Ring, key: str) -> None:
    def read_only(request: Passing) -> Reply:
        problem = {"status": 403, "code": "read_only", "detail": "a read-only invitation"}
        refused = {"results": [{"status": 403, "problem": problem}]}
        return request.forge(refused) if request.is_write else request.forward()

    with Relay(small_ring.nodes[0], read_only) as relay:
        with pytest.raises(BatchError, match="RefusedError"):
            Client(relay.url).increment_many([Increment(key)])
        assert Client([relay.url, small_ring.nodes[1].url]).increment_many([Increment(key)]) == [1]


def test_a_page_may_take_as_long_as_a_sound_node_gives_it(node: Node, key: str) -> None:
    def dawdle(request: Passing) -> Reply:
        reply = request.forward()
        time.sleep(3.2 * (request.method == "POST"))
        return reply

    with Relay(node, dawdle) as relay:
        client = Client(relay.url, patience=0)
        assert (client.changes(prefix=key).changes, list(client.scan(key))) == ([], [])


def test_with_no_patience_calls_still_leave_a_dead_node(node: Node, key: str) -> None:
    client = Client([Node(free_ports(1)).url, node.url], patience=0)
    with pytest.raises(UnavailableError):
        client.get(key)
    assert client.get(key) is None


def test_one_keys_failure_sends_no_other_call_to_a_frozen_node(node: Node, key: str) -> None:
    reached_spare, thawed, spared = Event(), Event(), []

    def freeze(request: Passing) -> None:
        spared.append(request.path)
        reached_spare.set()
        thawed.wait(60)

    def fail_one_key(request: Passing) -> Reply | None:
        return None if request.path.endswith("/down") and not thawed.is_set() else request.forward()

    with Relay(node, fail_one_key) as near, Relay(node, freeze) as spare, ThreadPoolExecutor() as pool:
        client = Client([near.url, spare.url], timeout=5)
        failing = pool.submit(client.get, "down")
        assert reached_spare.wait(60)
        assert client.get(key) is None
        thawed.set()
        assert (failing.result(), spared) == (None, ["/v1/keys/down"])


def test_a_follower_that_lags_keeps_away_from_a_frozen_node(
    node: Node, monkeypatch: pytest.MonkeyPatch
) -> None:
    thawed, spared, skipped, steady = Event(), [], [0.0], time.monotonic
    whole = {"reread": [], "changes": [], "cursor": "c", "caught_up": False, "lagging": []}
    monkeypatch.setattr(time, "monotonic", lambda: steady() + skipped[0])

    def freeze(request: Passing) -> None:
        spared.append(request.method)
        thawed.wait(60)

    def lag(request: Passing) -> Reply:
        if request.path != "/v1/changes":
            return request.forward()
        return request.forge(whole | {"lagging": [{"first": "0" * 32, "last": "1" * 32}]})

    with Relay(node, lag) as near, Relay(node, freeze) as spare:
        pages = Client([near.url, *[spare.url] * 5], timeout=1).follow()
        assert all(page.lagging for page in islice(pages, 5))
        assert spared == ["GET"]
        skipped[0] = 20
        spare.decide = lambda request: request.forward() if request.method == "GET" else request.forge(whole)
        assert not next(pages).lagging
        thawed.set()


@pytest.mark.parametrize("second", [0, 1])
def test_a_failure_of_a_proxys_second_copy_leaves_the_write_in_doubt(
    ring: Ring, key: str, second: int
) -> None:
    def send_twice(request: Passing) -> Reply:
        request.forward()
        return request.forward(ring.nodes[second])

    with Relay(ring.nodes[0], at_writes(send_twice)) as relay, pytest.raises(OutcomeUnknownError):
        Client(relay.url, patience=0).increment(key)
    assert ring.nodes[0].http("GET", f"/v1/keys/{key}").body == b"1"


def test_a_changed_reply_is_not_believed(node: Node, key: str) -> None:
    def garble(request: Passing) -> Reply:
        reply = request.forward()
        return Reply(reply.status, reply.headers, reply.body.replace(b"Emma", b"Anna"))

    node.http("PUT", f"/v1/keys/{key}", b"Emma")
    with Relay(node, garble) as relay:
        assert [it and it.value for it in [Client([relay.url, node.url]).get(key)]] == [b"Emma"]


def test_a_wrong_path_or_another_ring_never_says_that_a_key_is_missing(
    node: Node, small_ring: Ring, key: str
) -> None:
    with pytest.raises(RefusedError, match="no_such_route"):
        Client(f"{node.url}/elsewhere").get(key)
    with Relay(node) as relay:
        client = Client([f"{node.url}/elsewhere", relay.url, small_ring.nodes[0].url], patience=1)
        client.put(key, "v")
        relay.decide = lambda _: None
        with pytest.raises(UnavailableError, match="other_ring"):
            client.get(key)


def test_with_no_quorum_the_nodes_word_decides_between_not_applied_and_unknown(lab: Lab) -> None:
    node = lab.form(3, "--deadline=2s")[0]
    statuses: list[int] = []

    def note(request: Passing) -> Reply:
        reply = request.forward()
        if request.is_write:
            statuses.extend(it["status"] for it in reply.json.get("results", [reply.json]))
        return reply

    for process in lab.processes[1:]:
        process.kill()
    with Relay(node, note) as relay:
        client = Client(relay.url, timeout=30, patience=0)

        def is_refused(key: str) -> bool:
            with pytest.raises((UnavailableError, OutcomeUnknownError)) as raised:
                client.put(key, "v")
            assert raised.type is {503: UnavailableError, 504: OutcomeUnknownError}[statuses[-1]]
            return statuses[-1] == 503

        wait_for(lambda: is_refused(f"k{len(statuses)}"), "a plain refusal")
        with pytest.raises(BatchError) as raised:
            client.put_many([Put("batched", "v")])
        assert [type(it) for it in raised.value.outcomes] == [
            {503: UnavailableError, 504: OutcomeUnknownError}[statuses[-1]]
        ]
        with pytest.raises(UnavailableError):
            client.get_many(["batched"])


def has_caught_up(witness: Node) -> bool:
    """Under writes, a check may never see equal digests."""
    check = witness.http("GET", "/v1/check").json
    return check["nodes"] == 5 and {it["kind"] for it in check["problems"]} <= {"out_of_step"}


def test_every_answer_is_right_while_nodes_die_freeze_and_return(lab: Lab, stack: ExitStack) -> None:
    """One reply in twenty is lost too, so that many applied writes are sent again."""
    nodes, stop, losses = lab.form(5), Event(), []
    counts: list[tuple[float, float, int]] = []
    rounds = [0] * 4
    mirror: dict[bytes, object] = {}

    def lose_some(request: Passing) -> Reply | None:
        reply = request.forward()
        if random.random() < 0.05:
            losses.append(request.is_write)
            return None
        return reply

    relays = [stack.enter_context(Relay(node, lose_some)) for node in nodes]
    client = Client([relay.url for relay in relays], timeout=1, patience=120)

    def work(worker: int) -> None:
        version = None
        while not stop.is_set():
            turn, own = rounds[worker] + 1, f"w{worker}"
            began, count = time.monotonic(), client.increment("shared")
            counts.append((began, time.monotonic(), count))
            version = client.put(own, str(turn), if_version=version, if_absent=version is None)
            assert client.get(own) == Record(own.encode(), version, b"%d" % turn)
            keys = [f"{own}/{n}" for n in range(5)]
            counted = client.increment_many(map(Increment, keys * 2))
            assert counted == [2 * turn - 1] * 5 + [2 * turn] * 5
            assert [it and int(it.value) for it in client.get_many(keys)] == [2 * turn] * 5
            assert client.edit_set(f"{own}/set", add=[str(turn)]) == SetEdited(1, 0, turn)
            client.delete(f"{own}/once", if_version=client.put(f"{own}/once", "v", if_absent=True))
            rounds[worker] = turn

    def follow() -> None:
        for page in client.follow("all"):
            for key in [key for key in mirror if any(key in span for span in page.reread)]:
                del mirror[key]
            mirror.update({change.key: change.content for change in page.changes})
            if b"end" in mirror:
                return

    with ThreadPoolExecutor(5) as pool:
        workers, follower = [pool.submit(work, n) for n in range(4)], pool.submit(follow)

        def let_all_work() -> None:
            goal = [turn + 3 for turn in rounds]
            wait_for(
                lambda: any(it.done() for it in workers) or all(map(int.__ge__, rounds, goal)), "work", 150
            )

        try:
            for index in range(3):
                let_all_work()
                lab.processes[index].kill()
                let_all_work()
                lab.processes[index] = lab.start(index)
                # Of three copies, a dead one and one that has yet to catch up would stop their range.
                wait_for(lambda: has_caught_up(nodes[4]), "the node to catch up")
            # Now each dies as soon as the last is ready. Calls may stall until it is back, and none may fail.
            for index in range(3):
                lab.processes[index].kill()
                time.sleep(5)
                lab.processes[index] = lab.start(index)
                wait_for(nodes[index].is_ready, "the node to be ready")
            let_all_work()
            wait_for(lambda: has_caught_up(nodes[4]), "the nodes to catch up")
            lab.processes[3].send_signal(signal.SIGSTOP)
            let_all_work()
            lab.processes[3].send_signal(signal.SIGCONT)
            let_all_work()
            stop.set()
            for worker in workers:
                worker.result()
            listed = {record.key: record.content for record in client.scan(values=True)}
            wait_for(
                lambda: follower.done() or {k: v for k, v in mirror.copy().items() if v} == listed, "the feed"
            )
        finally:
            stop.set()
            client.put("end", "")
        follower.result()

    assert sorted(count for *_, count in counts) == list(range(1, len(counts) + 1))
    assert not [(a, b) for a in counts for b in counts if a[1] < b[0] and a[2] > b[2]]
    assert (len(listed), listed[b"shared"]) == (1 + 4 * 7, b"%d" % len(counts))
    assert sum(losses) > 0
