import importlib
import os
import uuid
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from types import ModuleType

import pytest
from harness import READ_TOKEN, ROOT, WRITE_TOKEN, Node, Ring, dev_ring, wait_for
from lab import Lab

# For the examples, when they run as programs.
os.environ["PYTHONPATH"] = str(ROOT / "clients/python")


@pytest.fixture(scope="session")
def ring(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ring]:
    """Shared, so tests keep to their own keys and leave its members alone."""
    with dev_ring(tmp_path_factory.mktemp("ring"), nodes=5, replicas=3) as started:
        yield started


@pytest.fixture
def node(ring: Ring) -> Node:
    return ring.nodes[0]


@pytest.fixture
def key() -> str:
    return uuid.uuid4().hex


@pytest.fixture(scope="session")
def token_flags(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    folder = tmp_path_factory.mktemp("tokens")
    (folder / "write").write_text(f"an-older-token\r\n{WRITE_TOKEN}\r\n")
    (folder / "read").write_text(READ_TOKEN)
    return [f"--token-file={folder / 'write'}", f"--read-token-file={folder / 'read'}"]


@pytest.fixture(scope="session")
def small_ring(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ring]:
    """For tests that add nodes."""
    with dev_ring(tmp_path_factory.mktemp("small"), nodes=3, replicas=3) as started:
        yield started


@pytest.fixture(scope="session")
def locked(small_ring: Ring, token_flags: list[str]) -> Iterator[Node]:
    with small_ring.joined("locked", *token_flags) as (node, _):
        wait_for(node.is_ready, "the node with tokens")
        yield node


@pytest.fixture
def catalog(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(ROOT / "examples")
    return importlib.import_module("catalog")


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as opened:
        yield opened


@pytest.fixture
def lab(tmp_path: Path, stack: ExitStack) -> Lab:
    return Lab(tmp_path, stack)
