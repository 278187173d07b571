"""The example service, and a client generated from the description."""

import importlib
import io
import itertools
import os
import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest
from harness import ROOT, Node, dev_ring, free_ports, run, running, wait_for
from relay import Passing, Relay
from ringkeep import Client


def test_the_example_makes_each_edit_once_while_its_nodes_freeze_and_die(tmp_path: Path) -> None:
    site = Node(free_ports(1))

    def is_up() -> bool:
        with suppress(ConnectionError):
            return site.http("GET", "/books/1").status == 404
        return False

    def edit(number: int) -> None:
        assert site.http("PATCH", "/books/1", {f"note{number}": number}).status == 200
        assert site.http("POST", "/loans/1").status == 200

    with dev_ring(tmp_path, nodes=5, replicas=5) as ring:
        command = [sys.executable, ROOT / "examples/catalog.py", site.http_port, *(n.url for n in ring.nodes)]
        with running(command, tmp_path / "site.log"), ThreadPoolExecutor(4) as editors:
            wait_for(is_up, "the example")
            site.http("PATCH", "/books/1", {"isbn_13": ["1", "2"]})
            frozen, killed, *_ = ring.pids()
            try:
                for number, _ in enumerate(editors.map(edit, range(60))):
                    if number == 10:
                        os.kill(frozen, signal.SIGSTOP)
                    elif number == 35:
                        os.kill(killed, signal.SIGKILL)
            finally:
                os.kill(frozen, signal.SIGCONT)
            site.http("PATCH", "/books/1", {"isbn_13": ["2"]})
            book = site.http("GET", "/isbn/2").json
            assert book["revision"] == 62
            assert site.http("POST", "/loans/1").json == {"loans": 61}
            assert [book[f"note{number}"] for number in range(60)] == list(range(60))
            assert site.http("GET", "/isbn/1").status == 404
            for isbns in (["2"], ["3"]):
                site.http("PATCH", "/books/2", {"isbn_13": isbns})
            assert site.http("GET", "/isbn/2").json == book
            assert site.http("GET", "/books/1?from=mail").json == book
            assert site.http("GET", "/books/caf%E9").status == 400
            assert site.http("POST", "/merge/2", {"into": "/books/1"}).json["isbn_13"] == ["2", "3"]
            assert site.http("GET", "/isbn/3").json == site.http("GET", "/books/2").json
            assert site.http("GET", "/books/2").json["revision"] == 63


def test_an_edit_whose_reply_is_lost_undoes_no_later_correction(
    catalog: ModuleType, node: Node, key: str
) -> None:
    other = Client(node.url)

    def lose_the_reply_that_makes_the_book(request: Passing) -> Any:
        reply = request.forward()
        if reply.status == 201 and not catalog.look_up(other, key).revision > 1:
            catalog.edit(other, key, {"title": "Middlemarch"})
            return None
        return reply

    with Relay(node, lose_the_reply_that_makes_the_book) as relay:
        catalog.edit(Client(relay.url), key, {"title": "Midlemarch"})
    assert catalog.look_up(other, key).fields == {"title": "Middlemarch", "revision": 2}


class Interrupted:
    """A client that lets `rival` run before its call of that number."""

    def __init__(self, client: Client, number: int, rival: Callable[[], object]) -> None:
        self.client, self.calls_left, self.rival = client, number, rival

    def __getattr__(self, name: str) -> Any:
        if self.calls_left == 0:
            self.rival()
        self.calls_left -= 1
        return getattr(self.client, name)


class CrashError(Exception):
    pass


def crash() -> None:
    raise CrashError


Job = Callable[[Any, Any, str], object]
JOBS: dict[str, Job] = {
    "swap the ISBN": lambda app, ring, at: app.edit(ring, f"{at}a", {"isbn_13": [f"{at}new"]}),
    "bring it back": lambda app, ring, at: app.edit(ring, f"{at}a", {"isbn_13": [f"{at}a", f"{at}stale"]}),
    "tidy": lambda app, ring, at: app.tidy(ring, f"{at}stale"),
    "a into b": lambda app, ring, at: app.merge(ring, f"{at}a", f"{at}b"),
    "b into a": lambda app, ring, at: app.merge(ring, f"{at}b", f"{at}a"),
    "c into a": lambda app, ring, at: app.merge(ring, f"{at}c", f"{at}a"),
    "crash": lambda *_: crash(),
}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("tidy", "bring it back"),
        ("bring it back", "tidy"),
        ("swap the ISBN", "bring it back"),
        ("swap the ISBN", "crash"),
        ("a into b", "b into a"),
        ("a into b", "c into a"),
        ("c into a", "a into b"),
        ("a into b", "bring it back"),
        ("a into b", "crash"),
    ],
)
def test_no_book_is_lost_from_the_index_whichever_step_a_rival_or_a_crash_follows(
    catalog: ModuleType, node: Node, key: str, first: str, second: str
) -> None:
    ring = Client(node.url)
    for step in itertools.count():
        at = f"/books/{key}-{step}-"
        for name in "abc":
            catalog.edit(ring, at + name, {"isbn_13": [at + name]})
        ring.edit_set(f"isbn/{at}stale", add=[f"{at}a"])
        interrupted = Interrupted(ring, step, partial(JOBS[second], catalog, ring, at))
        with suppress(CrashError):
            JOBS[first](catalog, interrupted, at)
            if interrupted.calls_left >= 0:
                break
        held = set().union(*(catalog.look_up(ring, at + name).isbns for name in "abc"))
        found = {at + it for it in [*"abc", "new", "stale"] if catalog.look_up_isbn(ring, at + it)}
        assert found == held
        assert f"{at}c" in held
        # An edit that follows the redirect sets the winner's ISBNs.
        assert f"{at}b" in held or (first, second) == ("a into b", "bring it back")
        assert f"{at}a" in held or first == "swap the ISBN"
        if "bring it back" in (first, second) and first != "swap the ISBN":
            assert f"{at}stale" in held
    assert step >= 3


def test_tidying_leaves_only_the_entries_that_hold(catalog: ModuleType, node: Node, key: str) -> None:
    ring, book = Client(node.url), f"/books/{key}"
    for isbn in [f"{key}x", f"{key}y", f"{key}x"]:
        catalog.edit(ring, book, {"isbn_13": [isbn]})
    assert [ring.members(f"isbn/{key}{it}") for it in "xy"] == [{f"3 {book}".encode()}, set()]


def test_a_generated_client_puts_and_gets_any_bytes(
    node: Node, key: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "api.json").write_bytes(node.http("GET", "/openapi.json").body)
    (tmp_path / "config.json").write_text('{"post_hooks": []}')
    flags = [f"--path={tmp_path / 'api.json'}", f"--config={tmp_path / 'config.json'}", "--meta=none"]
    generator = [sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"]
    run(*generator, *flags, f"--output-path={tmp_path / 'generated'}")
    monkeypatch.syspath_prepend(tmp_path)
    names = ["types", "models", *(f"api.records.{name}" for name in ("get", "put", "delete", "batch_get"))]
    types, models, get, put, delete, batch_get = (importlib.import_module(f"generated.{n}") for n in names)
    client = importlib.import_module("generated").Client(node.url, httpx_args={"trust_env": False})
    key, value = f"{key}/../a?b こ", bytes(range(256))

    created = put.sync_detailed(key, client=client, body=types.File(io.BytesIO(value)), if_none_match="*")
    assert created.status_code == 201
    assert get.sync(key, client=client).payload.read() == value
    assert batch_get.sync(client=client, body=models.BatchGet([key])).results[0].value.base64
    assert delete.sync(key, client=client, if_match='"old"').code == "condition_failed"
    assert delete.sync_detailed(key, client=client, if_match=created.headers["etag"]).status_code == 204
    assert get.sync(key, client=client).code == "no_such_key"
