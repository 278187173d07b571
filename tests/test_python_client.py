"""The Python client on a sound ring, as docs/python.md gives it."""

import re
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, READ_TOKEN, ROOT, WRITE_TOKEN, Node, Ring, run, wait_for
from lab import is_listening
from relay import Relay
from ringkeep import (
    BatchError,
    Client,
    ConditionFailedError,
    Delete,
    EditSet,
    Increment,
    Put,
    Record,
    RefusedError,
    RingkeepError,
    SetEdited,
    WrongKindError,
)
from test_access import issue_certificate

Call = Callable[[], object]


@pytest.fixture
def client(ring: Ring) -> Client:
    return Client([node.url for node in ring.nodes])


def test_pip_installs_it_and_the_manuals_program_runs(small_ring: Ring, tmp_path: Path) -> None:
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    run(sys.executable, "-m", "pip", "install", *offline, "--target", tmp_path, ROOT / "clients/python")
    assert (tmp_path / "ringkeep/py.typed").exists()
    program = re.findall(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)[0]
    program = re.sub(r"http://127.0.0.1:74\d\d", small_ring.nodes[0].url, program)
    printed = run("env", f"PYTHONPATH={tmp_path}", sys.executable, "-c", program).decode()
    assert printed.splitlines() == re.findall(r"print\(.*  # (.*)", program) != []


@pytest.mark.parametrize("tail", [b"", b"/../a?b#c %41+", b"/..", "//こ".encode(), b"\xff\x00\r\n"])
def test_any_key_and_value_is_the_same_by_every_route(client: Client, key: str, tail: bytes) -> None:
    name = key.encode() + tail
    assert client.get(name) is None
    for value in [b"", tail, bytes(range(256)) * (MIB // 256)]:
        record = Record(name, client.put(name, value), value)
        assert [client.get(name), *client.get_many([name]), *client.scan(name, values=True)] == [record] * 3
        [version] = client.put_many([Put(name, value)])
        assert client.get(name) == Record(name, str(version), value)
    client.delete(name)
    assert client.get_many([name]) == [None]


def test_keys_of_dots_reach_the_node_unchanged(client: Client) -> None:
    assert client.put_many([Put(".", "one"), Put("..", "two")])
    assert [it and it.value for it in map(client.get, [".", ".."])] == [b"one", b"two"]


def test_a_failed_condition_changes_nothing(client: Client, key: str) -> None:
    old = client.put(key, "1", if_absent=True)
    new = client.put(key, "2", if_version=old)
    writes: list[Call] = [
        lambda: client.put(key, "3", if_absent=True),
        lambda: client.put(key, "3", if_version=old),
        lambda: client.increment(key, if_version=old),
        lambda: client.delete(key, if_version=old),
        lambda: client.edit_set(f"{key}-set", add=["a"], if_version=old),
    ]
    for write in writes:
        with pytest.raises(ConditionFailedError):
            write()
    assert client.get_many([key, f"{key}-set"]) == [Record(key.encode(), new, b"2"), None]
    client.delete(key, if_version=new)
    assert client.get(key) is None


def test_rival_updates_are_each_made_once(client: Client, key: str) -> None:
    with ThreadPoolExecutor(6) as pool:
        records = pool.map(lambda _: client.update(key, lambda old: (old or b"") + b"x"), range(30))
        assert sorted(len(record.value) for record in records) == list(range(1, 31))


def test_sets_and_counters(client: Client, key: str) -> None:
    members = [b"", b"a b+c&d=%", b"b", b"\xff"]
    assert client.members(key) == set()
    assert client.edit_set(key, add=[*members, "c"], remove=["c"]).count == 4
    record = client.get(key)
    assert record is not None
    assert record.members == client.members(key) == set(members)
    assert [client.members_page(key, after=it, limit=1) for it in [None, *members]] == [
        *([it] for it in members),
        [],
    ]
    assert client.edit_sets([EditSet(key, add=["d"], remove=["b", "e"])]) == [SetEdited(1, 1, 4)]
    counter = f"{key}-n"
    assert client.increment(counter, -(2**62)) == -(2**62)
    assert client.increment_many([Increment(counter, 2**62), Increment(counter)]) == [0, 1]
    misfits: list[Call] = [
        lambda: record.value,
        lambda: client.increment(key),
        lambda: client.members(counter),
    ]
    for misfit in misfits:
        with pytest.raises(WrongKindError):
            misfit()
    client.put_many([Put(counter, {"x", "y"})])
    assert client.members(counter) == {b"x", b"y"}


def test_batches_and_listings_pass_the_limits_of_one_request(client: Client, key: str) -> None:
    values = {f"{key}/{n}".encode(): b"%d" % n for n in range(2100)}
    values |= {f"{key}/long{n}".encode(): bytes([128 + n]) * MIB for n in range(18)}
    client.put_many(Put(name, value) for name, value in values.items())
    assert [record and record.value for record in client.get_many(values)] == list(values.values())
    assert sorted(record.key for record in client.scan(key)) == sorted(values)
    client.delete_many(map(Delete, values))
    assert list(client.scan(key)) == []


def test_a_batch_that_partly_fails_raises_with_each_outcome(client: Client, key: str) -> None:
    puts = [Put(key, "a"), Put(key, "b", if_absent=True), Put("", "c"), Put(key, bytes(2 * MIB))]
    with pytest.raises(BatchError, match="3 of 5") as raised:
        client.put_many([*puts, Put(f"{key}-last", "d")])
    first, *errors, last = raised.value.outcomes
    assert [it and it.version for it in client.get_many([key, f"{key}-last"])] == [first, last]
    codes = [it.code for it in errors if isinstance(it, RefusedError)]
    assert codes == ["condition_failed", "key_length", "too_large"]


def test_an_item_that_no_node_could_parse_is_refused_alone(client: Client, key: str) -> None:
    with pytest.raises(BatchError, match="1 of 2") as raised:
        client.put_many([Put(f"{key}/none", set[str]()), Put(key, "1", if_absent=1)])  # type: ignore[arg-type]
    assert isinstance(raised.value.outcomes[0], RefusedError)
    with pytest.raises(BatchError, match="1 of 2") as raised:
        client.increment_many([Increment(key, 2**63), Increment(key)])
    assert isinstance(raised.value.outcomes[0], RefusedError)
    assert raised.value.outcomes[1] == 2


def test_a_batch_with_an_item_of_another_kind_changes_nothing(client: Client, key: str) -> None:
    old, new = f"{key}/old", f"{key}/new"
    client.put_many([Put(old, "a"), Put(new, "b")])
    for odd in [Put(new, "a"), new, Delete(new, if_version=7)]:  # type: ignore[arg-type]
        with pytest.raises(TypeError):
            client.delete_many([Delete(old), odd])  # type: ignore[list-item]
    assert [it and it.value for it in client.get_many([old, new])] == [b"a", b"b"]


def test_bad_input_is_refused_and_writes_nothing(client: Client, key: str) -> None:
    calls: list[tuple[type[Exception], Call]] = [
        (RefusedError, lambda: client.put(key, bytes(MIB + 1))),
        (RefusedError, lambda: client.put("k" * 100_000, "v")),
        (RefusedError, lambda: client.get("")),
        (RefusedError, lambda: client.get_many([key, ""])),
        (RefusedError, lambda: client.increment(key, 2**63)),
        (RefusedError, lambda: client.changes("")),
        (TypeError, lambda: client.edit_set(key, add="one member")),
        (TypeError, lambda: client.get_many(key)),
        (TypeError, lambda: client.put(key, 5)),  # type: ignore[arg-type]
        (ValueError, lambda: client.put(key, "v", if_version="")),
        (ValueError, lambda: Client(ca_file=f"/{key}")),
        (ValueError, lambda: Client("127.0.0.1:7400")),
        (ValueError, lambda: Client(token="a\r\nb")),
    ]
    for error, call in calls:
        with pytest.raises(error):
            call()
    assert client.get(key) is None


def test_the_feed_gives_puts_sets_and_deletions(client: Client, key: str) -> None:
    version = client.put(f"{key}/old", b"\xff")
    pages, seen = client.follow("all", prefix=key), {}

    def take_until(name: str, is_deleted: bool) -> None:
        for page in pages:
            seen.update({change.key.decode().removeprefix(key): change for change in page.changes})
            if name in seen and seen[name].deleted == is_deleted:
                return

    take_until("/old", is_deleted=False)
    assert (seen["/old"].value, seen["/old"].version, seen["/old"].revision) == (b"\xff", version, 1)
    now = client.changes(prefix=key)
    client.edit_set(f"{key}/set", add=["a"])
    take_until("/set", is_deleted=False)
    client.delete(f"{key}/old")
    take_until("/old", is_deleted=True)
    assert seen["/set"].members == {b"a"}
    assert (seen["/old"].content, seen["/old"].revision) == (None, 2)
    later = client.changes(now.cursor, prefix=key, wait=30).changes
    assert later
    assert set(later) <= set(seen.values())


def test_one_connection_serves_many_calls(node: Node, key: str) -> None:
    with Relay(node) as relay, Client(relay.url) as client:
        assert [(client.increment(key), client.get(f"{key}-none")) for _ in range(10)][-1] == (10, None)
    assert relay.connections == 1
    with pytest.raises(ValueError, match="closed"):
        client.get(key)


def test_tokens_and_tls(small_ring: Ring, token_flags: list[str], tmp_path: Path, key: str) -> None:
    cert, secret = issue_certificate(tmp_path)
    flags = ["--gateway", "--tls-cert", cert, "--tls-key", secret, *token_flags]
    with small_ring.joined("tls", *flags) as (node, _):
        url = node.url.replace("http", "https")
        wait_for(lambda: is_listening(node), "the node with TLS")
        version = Client(url, token=f"{WRITE_TOKEN}\r\n", ca_file=cert).put(key, "v")
        reader = Client(url, token=READ_TOKEN, ca_file=cert)
        with pytest.raises(RefusedError, match="403 read_only"):
            reader.delete(key)
        assert reader.get(key) == Record(key.encode(), version, b"v")
        with pytest.raises(RefusedError, match="401 bad_token"):
            Client(url, token="wrong", ca_file=cert).get(key)
        with pytest.raises(RingkeepError, match="CERTIFICATE_VERIFY_FAILED") as raised:
            Client(url, token=WRITE_TOKEN).get(key)
        assert raised.type is RingkeepError
