"""The example service, and a client generated from the description."""

import importlib
import io
import json
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from unittest.mock import Mock

import pytest
from harness import ROOT, Node, dev_ring, free_ports, run, running, wait_for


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


@pytest.mark.parametrize("was_sent_twice", [False, True])
@pytest.mark.parametrize("first_takes_keys", [False, True])
def test_the_example_does_not_repeat_an_unanswered_edit_through_a_node_that_takes_no_keys(
    catalog: ModuleType, was_sent_twice: bool, first_takes_keys: bool
) -> None:
    answer = catalog.Reply(412, "", b"", False) if was_sent_twice else None
    archive = catalog.Archive([])
    later = [catalog.Reply(200, "b", b"{}", False), catalog.Reply(204, "c", b"", False)]
    archive.send = Mock(side_effect=[catalog.Reply(404, "", b"", first_takes_keys), answer, *later])
    with pytest.raises(catalog.UnavailableError):
        catalog.edit(archive, "/books/1", {"title": "Emma"})
    assert [call.args[0] for call in archive.send.call_args_list].count("PUT") == 1


@pytest.mark.parametrize("change", [{"increment": 1}, {"add": ["a"]}])
def test_the_example_repeats_a_write_while_no_other_key_answers(
    catalog: ModuleType, node: Node, key: str, change: dict[str, object]
) -> None:
    archive = catalog.Archive([node.url])
    send, losses = archive.send, iter([None])

    def lose_the_first_answer(method: str, path: str, body: bytes | None, **guards: str) -> object:
        reply = send(method, path, body, **guards) if path.endswith(catalog.path_of(key, "")) else None
        return reply and next(losses, reply)

    archive.send = lose_the_first_answer
    assert archive.patch(key, change) == node.http("PATCH", f"/v1/keys/{key}-twin", change).json


def test_an_edit_whose_reply_is_lost_undoes_no_later_correction(
    catalog: ModuleType, node: Node, key: str
) -> None:
    archive, other = catalog.Archive([node.url]), catalog.Archive([node.url])
    send, losses = archive.send, iter([True])

    def lose_the_reply_that_makes_the_book(
        method: str, path: str, body: bytes | None, **guards: str
    ) -> object:
        reply = send(method, path, body, **guards)
        if reply and reply.status == 201 and next(losses, False):
            catalog.edit(other, key, {"title": "Middlemarch"})
            return None
        return reply

    archive.send = lose_the_reply_that_makes_the_book
    catalog.edit(archive, key, {"title": "Midlemarch"})
    assert json.loads(other.get(key).body) == {"title": "Middlemarch", "revision": 2}


def test_the_example_sends_a_write_that_lacked_only_the_clock_again_at_once(
    catalog: ModuleType, node: Node, key: str
) -> None:
    archive = catalog.Archive([node.url])
    archive.send = Mock(wraps=archive.send)
    assert archive.patch(key, {"increment": 1}) == {"value": 1}
    assert [call.args[0] for call in archive.send.call_args_list] == ["PATCH", "PATCH"]


def test_the_example_takes_no_404_of_a_wrong_path_for_an_answer(catalog: ModuleType, node: Node) -> None:
    archive = catalog.Archive([f"{node.url}/elsewhere"])
    assert (archive.send("GET", "keys/key"), archive.send("PUT", "keys/key", b"value")) == (None, None)


def test_the_example_keeps_up_an_index_entry_that_is_text(catalog: ModuleType, node: Node, key: str) -> None:
    archive = catalog.Archive([node.url])
    node.http("PUT", f"/v1/keys/isbn/{key}", b"/books/lost")
    book = catalog.edit(archive, key, {"isbn_13": [key]})
    assert catalog.look_up_isbn(archive, key) == book
    assert archive.get(f"isbn/{key}").body.decode().split() == ["/books/lost", key]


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
