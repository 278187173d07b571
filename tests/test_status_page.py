"""Drives the status page in Chromium.

With SCREENSHOT=docs/status-page.png, also renews that picture. SNAPSHOTS=DIR keeps pictures of some faults.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import READ_TOKEN, RINGKEEP, Node, Ring, dev_ring, free_ports, run, running, wait_for
from lab import is_listening
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright
from ringkeep import Client, Put
from test_resending import paused

MARKUP = '<img src=x onerror="document.title=1">'
QUIET = ["gpu", "quic", "background-networking", "component-update", "sync"]
expect.set_options(timeout=20_000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    chromium = shutil.which("chromium")
    assert chromium, "these tests need chromium on PATH"
    with sync_playwright() as playwright:
        flags = ["--no-first-run", *(f"--disable-{feature}" for feature in QUIET)]
        yield playwright.chromium.launch(executable_path=chromium, args=flags)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test on any script error, or any breach of the page's content policy."""
    errors: list[str] = []
    with browser.new_page(viewport={"width": 1280, "height": 900}) as opened:
        opened.on("pageerror", lambda error: errors.append(error.message))
        opened.on("console", lambda message: errors.append(message.text))
        yield opened
    assert [error for error in errors if "Failed to load resource" not in error] == []


def snap(page: Page, name: str) -> None:
    if folder := os.environ.get("SNAPSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=True)


def trace(page: Page, key: str) -> None:
    page.get_by_label("Trace a key").fill(key)
    page.get_by_role("button", name="Trace").click()
    expect(page.locator("#traced")).to_contain_text(f"{key} has the ID")


def test_markup_in_a_host_and_a_key_stays_text(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=3, replicas=7) as ring, ring.joined(MARKUP) as (node, process):
        ring.wait_until_sound(4)
        requested: list[str] = []
        page.on("request", lambda request: requested.append(request.url))
        page.goto(node.url)
        trace(page, f"a/{MARKUP}?#")
        for place in ("#identity", "#close-up", "#ranges", "#traced table"):
            expect(page.locator(place)).to_contain_text(MARKUP)
        expect(page).to_have_title(f"{MARKUP} · Ringkeep")
        expect(page.locator("img")).to_have_count(1)
        assert all(url.startswith(node.url) for url in requested)

        process.kill()
        expect(page.locator("#state")).to_have_text("No answer")


def test_the_page_and_status_say_who_relays_for_whom(
    page: Page, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with dev_ring(tmp_path, nodes=3, replicas=7) as ring:
        closed = set(range(1024, 2**16)) - {node.http_port + 2 for node in ring.nodes}
        (tmp_path / "nat.json").write_text(json.dumps({"hidden": list(closed)}))
        monkeypatch.setenv("RINGKEEP_EMULATE", str(tmp_path / "nat.json"))
        page.goto(ring.nodes[0].url)
        expect(page.locator("#state")).to_have_text("Ready")
        expect(page.locator("#relay-card")).to_be_hidden()
        with ring.joined(MARKUP) as (hidden, _):
            expect(page.locator("#relaying")).to_contain_text(f"This node relays for {MARKUP}")
            expect(page.locator("img")).to_have_count(1)
            page.goto(hidden.url)
            expect(page.locator("#relaying")).to_contain_text("Peers reach this node through")
            expect(page.locator("#state")).to_have_text("Ready")
            assert b"Peers reach it through" in run(RINGKEEP, "status", "--node", hidden.url)
            assert b"\nringkeep_hidden 1\n" in hidden.http("GET", "/metrics").body


def test_the_page_says_only_what_is_true_now(page: Page, tmp_path: Path) -> None:
    with (
        dev_ring(tmp_path, nodes=3, replicas=7) as ring,
        ring.joined("web", "--gateway") as (gateway, process),
    ):
        page.goto(ring.nodes[0].url)
        expect(page.locator("#figures")).to_contain_text("Fewest copies of a range3 of 7")
        page.goto(gateway.url)
        expect(page.locator("#state")).to_have_text("Ready")
        assert gateway.redis().set("k", "v")
        trace(page, "k")
        expect(page.locator("#traced")).to_contain_text("It has a record.")
        assert gateway.redis().delete("k")
        expect(page.locator("#traced")).to_contain_text("It has no record.")
        expect(page.locator("#traced")).to_contain_text("Settled")

        for pids, state in [([process.pid], "No answer"), (ring.pids(), "Can't reach the ring")]:
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                # Sooner than any request gives up.
                expect(page.locator("#state")).to_have_text(state, timeout=12_000)
                if state != "No answer":
                    expect(page.locator("#traced")).not_to_contain_text("Settled")
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            expect(page.locator("#state")).to_have_text("Ready")


def test_an_outage_shows_steadily_on_nodes_that_it_does_not_touch(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=9, replicas=3) as ring, ring.joined("web", "--gateway") as (gateway, _):
        wait_for(gateway.is_ready, "the gateway")
        page.goto(gateway.url)
        expect(page.locator("#state")).to_have_text("Ready")
        expect(page.locator("#figures")).to_contain_text("gateway")
        page.get_by_role("button", name="Check every node").click()
        expect(page.locator("#checked-age")).to_have_text(re.compile("s ago$"))

        # Most of the longest range's members go.
        statuses = [node.http("GET", "/v1/status").json for node in ring.nodes]
        ranges = [held for status in statuses for held in status["ranges"]]
        longest = max(ranges, key=lambda held: (int(held["end"], 16) - int(held["start"], 16)) % 2**128)
        lost = {member["id"] for member in longest["members"][:2]}
        pids = [pid for pid, status in zip(ring.pids(), statuses, strict=True) if status["id"] in lost]
        bystander = next(
            node
            for node, status in zip(ring.nodes, statuses, strict=True)
            if not any(lost <= {member["id"] for member in held["members"]} for held in status["ranges"])
            and status["id"] not in lost
        )
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            expect(page.locator("#state")).to_have_text("Ranges have no quorum")
            expect(page.locator("#checked-age")).to_contain_text("out of date")
            for _ in range(4):
                assert b"no quorum" in run(RINGKEEP, "status", "--node", bystander.url)
                assert gateway.is_ready()
                for _ in range(10):
                    assert page.locator("#state").inner_text() == "Ranges have no quorum"
                    assert "this machine's network" not in page.locator("#problems").inner_text()
                    page.wait_for_timeout(200)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        expect(page.locator("#state")).to_have_text("Ready")


def members_of_the_narrowest_range(ring: Ring, spares_one: bool = True) -> tuple[list[int], list[Node]]:
    """Their processes, and the nodes that are not its members."""
    statuses = [node.http("GET", "/v1/status").json for node in ring.nodes]
    ids = [status["id"] for status in statuses]
    ranges = [held for status in statuses for held in status["ranges"]]
    narrowest = min(ranges, key=lambda held: (int(held["end"], 16) - int(held["start"], 16)) % 2**128)
    # Its first and last members share no other range.
    members = {member["id"] for member in narrowest["members"]}
    first, middle, last = sorted(members, key=lambda id: (int(id, 16) - int(narrowest["end"], 16)) % 2**128)
    others = [node for node, id in zip(ring.nodes, ids, strict=True) if id not in members]
    chosen = (first, last) if spares_one else (first, middle, last)
    return [ring.pids()[ids.index(id)] for id in chosen], others


def test_a_narrow_outage_shows_within_15_s_and_at_once_after_a_check(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, 14, 3, "--id-choices=1") as ring:
        ring.wait_until_sound(14)
        pids, (watched, checked, *_) = members_of_the_narrowest_range(ring)
        page.goto(watched.url)
        expect(page.locator("#state")).to_have_text("Ready")
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            expect(page.locator("#state")).to_have_text("Ranges have no quorum", timeout=15_000)
            assert checked.http("GET", "/v1/check").json["no_quorum"]
            for node in [checked, watched] * 4:
                assert node.http("GET", "/v1/status").json["process"]["outage"] == "no_quorum"
                page.wait_for_timeout(700)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        expect(page.locator("#state")).to_have_text("Ready")


@pytest.mark.parametrize("spares_one", [True, False])
def test_every_node_of_a_large_ring_shows_a_narrow_outage(
    page: Page, tmp_path: Path, spares_one: bool
) -> None:
    with dev_ring(tmp_path, 40, 3, "--id-choices=1") as ring:
        ring.wait_until_sound(40)
        pids, others = members_of_the_narrowest_range(ring, spares_one)

        def outages() -> set[str | None]:
            with ThreadPoolExecutor(len(others)) as pool:
                replies = pool.map(lambda node: node.http("GET", "/v1/status?probe=true"), others)
                return {reply.json["process"].get("outage") for reply in replies}

        page.goto(others[0].url)
        expect(page.locator("#state")).to_have_text("Ready")
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            wait_for(lambda: outages() == {"no_quorum"}, "word of the outage", 60)
            expect(page.locator("#state")).to_have_text("Ranges have no quorum")
            expect(page.locator("#problems code").first).to_contain_text("ringkeep")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        wait_for(lambda: outages() == {None}, "its end")
        assert others[0].http("GET", "/v1/keys").json["records"] == []


def test_a_ring_with_no_copy_to_spare_says_so(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, 3, 3) as ring:
        ring.wait_until_sound(3)
        page.goto(ring.nodes[0].url)
        expect(page.locator("#state")).to_have_text("Ready")
        os.kill(ring.pids()[2], signal.SIGKILL)
        expect(page.locator("#state")).to_have_text("No copy to spare")
        wait_for(lambda: b"one more loss" in run(RINGKEEP, "status", "--node", ring.nodes[0].url), "status")
        wait_for(lambda: ring.nodes[0].http("GET", "/v1/ring").json["nodes_needing_attention"] == 2, "ring")
        trace(page, "k")
        page.get_by_role("button", name="Check every node").click()
        expect(page.locator("#checked-age")).to_have_text(re.compile("s ago$"))
        os.kill(ring.pids()[0], signal.SIGKILL)
        expect(page.locator("#problems")).to_contain_text("See that it is running")
        expect(page.locator("#traced")).to_contain_text("See that it is running")
        expect(page.locator("#checked-age")).to_have_text(re.compile("^[5-9] s ago, and out of date"))


def walk(page: Page, button: str, output: str) -> str:
    page.get_by_role("button", name=button).click()
    expect(page.get_by_role("button", name=button)).to_have_attribute("aria-disabled", "false")
    return page.locator(output).inner_text()


def test_a_lost_member_is_named_in_a_trace_and_its_findings_go_when_they_are_old(
    page: Page, tmp_path: Path
) -> None:
    with dev_ring(tmp_path, 3, 3) as ring:
        ring.wait_until_sound(3)
        page.goto(ring.nodes[0].url)
        os.kill(ring.pids()[2], signal.SIGKILL)
        wait_for(lambda: len(ring.nodes[0].http("GET", "/v1/locate/k").json["replicas"]) == 2, "the loss")
        trace(page, "k")
        expect(page.locator("#traced tr", has_text="No answer")).to_contain_text("host2")
        expect(page.locator("#traced")).to_contain_text("Waiting for more hosts")

        dots = page.locator("#ring .bad")
        assert "problem" in walk(page, "Check every node", "#checked")
        assert dots.count() > 0
        page.route("**/v1/check", lambda route: route.abort())
        assert "That failed" in walk(page, "Check every node", "#checked")
        assert dots.count() == 0

        page.unroute("**/v1/check")
        walk(page, "Check every node", "#checked")
        page.locator("#sum-up").click()
        expect(page.locator("#checked-age")).to_contain_text("out of date")


def test_an_outage_of_a_large_ring_is_named_by_a_gateway_beside_it_and_changes_no_count(
    page: Page, tmp_path: Path
) -> None:
    with dev_ring(tmp_path, 40, 3, "--id-choices=1") as ring:
        ring.wait_until_sound(40)
        pids, (member, *_) = members_of_the_narrowest_range(ring)
        Client(member.url).put_many(Put(f"k{n}", "v") for n in range(3000))
        gateway = Node(free_ports(3))
        flags = [
            f"--data={tmp_path / 'web'}",
            f"--invite={tmp_path / 'ring.invite'}",
            f"--join={member.peer_addr}",
        ]
        flags += [f"--listen={gateway.peer_addr}", f"--http=127.0.0.1:{gateway.http_port}", "--resp=off"]

        with running([RINGKEEP, "node", "--gateway", *flags], tmp_path / "web.log"):
            wait_for(gateway.is_ready, "the gateway with no --host")
            page.goto(gateway.url)
            expect(page.locator("#state")).to_have_text("Ready")
            with paused(pids):
                expect(page.locator("#state")).to_have_text("Ranges have no quorum", timeout=60_000)
                assert "this machine's network" not in page.locator("#problems").inner_text()
            expect(page.locator("#state")).to_have_text("Ready", timeout=60_000)
            ring.wait_until_sound(40)
            # The outage's alarm is a record, which its survivor deletes within 10 s.
            page.wait_for_timeout(11_000)
            assert "and 3,000 records" in walk(page, "Check every node", "#checked")
            assert member.http("GET", "/v1/ring").json["keys"] == 3000


def test_a_ring_that_dwindles_is_told_truly_at_each_loss(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, 5, 3) as ring:
        ring.wait_until_sound(5)
        node, pids = ring.nodes[0], ring.pids()
        page.goto(node.url)
        expect(page.locator("#state")).to_have_text("Ready")
        assert "In step" in walk(page, "Check every node", "#checked")
        os.kill(pids[4], signal.SIGKILL)
        expect(page.locator("#checked-age")).to_contain_text("out of date")
        ring.wait_until_sound(4)
        os.kill(pids[3], signal.SIGKILL)
        ring.wait_until_sound(3)

        os.kill(pids[2], signal.SIGKILL)
        expect(page.locator("#problems")).to_contain_text(
            re.compile("would stop every key. Bring back .* host2,")
        )
        expect(page.locator("#problems li")).to_have_count(1)
        expect(page.locator("#advice")).to_be_hidden()
        expect(page.locator("#ranges tr").first).to_contain_text("no answer from host2")
        expect(page.locator("#handoffs")).to_have_text(
            re.compile("^no handoff in progress; . ranges waiting")
        )
        assert re.search("No answer from\\s*host2", walk(page, "Check every node", "#checked"))
        assert "missing" not in page.locator("#checked").inner_text()
        checked = subprocess.run([RINGKEEP, "check", f"--node={node.url}"], capture_output=True, text=True)
        assert re.search("^- .*host2.* doesn't answer.$", checked.stdout, re.MULTILINE), checked.stdout
        snap(page, "two-left")

        os.kill(pids[1], signal.SIGKILL)
        wait_for(lambda: node.http("GET", "/v1/status").json["known_peers"] <= 1, "the survivor to give up")
        assert "Lost in the last hour\t4 nodes" in walk(page, "Sum it up", "#summed")
        expect(page.locator("#problems")).not_to_contain_text("one more loss")
        snap(page, "one-left")


def test_a_ring_with_fewer_hosts_than_copies_says_so(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, 3, 7) as ring:
        page.goto(ring.nodes[0].url)
        warning = "With 3 hosts, no range can have its 7 copies."
        expect(page.locator("#advice")).to_contain_text(warning)
        assert "All short of copies" in walk(page, "Sum it up", "#summed")
        summary = run(RINGKEEP, "ring", "--node", ring.nodes[0].url).decode()
        assert warning in summary
        assert "all short of copies" in summary
        snap(page, "three-of-seven")


def test_a_silent_node_gets_one_steady_next_step_which_ends_with_the_silence(page: Page, node: Node) -> None:
    page.goto(node.url)
    expect(page.locator("#state")).to_have_text("Ready")
    held: list[Route] = []
    page.route("**/v1/**", lambda route: held.append(route))
    expect(page.locator("#state")).to_have_text("No answer")
    said = page.locator("#problems").inner_text()
    assert "See that it is running" in said
    page.route("**/v1/**", lambda route: route.abort())
    for route in held:
        route.abort()
    assert "the node did not answer" in walk(page, "Check every node", "#checked")
    assert page.locator("#problems").inner_text() == said
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#checked")).to_have_text("The node answers again. Ask once more.")


def test_a_set_has_a_record(page: Page, node: Node, key: str) -> None:
    node.redis().sadd(key, "a", "b")
    page.goto(node.url)
    trace(page, key)
    expect(page.locator("#traced")).to_contain_text("It has a record, which is a set.")


def test_backticks_in_a_name_stay(page: Page, node: Node) -> None:
    def add_problem(route: Route) -> None:
        route.fulfill(json=route.fetch().json() | {"problems": ["On `a` and b`c, run `ringkeep check`."]})

    page.route(re.compile("/v1/status"), add_problem)
    page.goto(node.url)
    expect(page.locator("#problems")).to_have_text("On `a` and b`c, run ringkeep check.")
    page.unroute_all(behavior="ignoreErrors")


def test_a_trace_reads_no_value_and_ends_with_its_field(page: Page, node: Node, key: str) -> None:
    assert node.redis().set(key, "v")
    methods: list[str] = []
    page.on("request", lambda request: methods.extend([request.method] * ("/v1/keys/" in request.url)))
    page.goto(node.url)
    trace(page, key)
    expect(page.locator("#traced")).to_contain_text("It has a record.")
    page.wait_for_timeout(3000)
    assert set(methods) == {"HEAD"}
    methods.clear()
    page.wait_for_timeout(5000)
    assert methods == []
    page.get_by_label("Trace a key").fill("")
    page.wait_for_timeout(3000)
    expect(page.locator("#traced")).to_be_empty()


def test_copies_and_caps_are_true_and_a_leave_ends_well(page: Page, tmp_path: Path) -> None:
    caps = ["--max-upload=2", "--max-disk=5GB", "--max-traffic=3GiB"]
    with dev_ring(tmp_path, nodes=3, replicas=5) as ring, ring.joined("newcomer", *caps) as (node, _):
        wait_for(node.is_ready, "the newcomer")
        page.goto(node.url)
        for words in ("of 2 Mbit/s", "of 5 GB", "of 3 GiB"):
            expect(page.locator("#figures")).to_contain_text(words)
        ring.wait_until_sound(4)
        expect(page.locator("#figures")).to_contain_text("Fewest copies of a range4 of 5")

        def still_filling(route: Route) -> None:
            status = route.fetch().json()
            phase = "copying" if status["host"] in ("host0", "host1") else "moving"
            route.fulfill(json=status | {"ranges": [held | {"phase": phase} for held in status["ranges"]]})

        page.route(re.compile("/status"), still_filling)
        expect(page.locator("#figures")).to_contain_text("Fewest copies of a range2 of 5")
        page.unroute_all(behavior="ignoreErrors")
        trace(page, "k")
        node.http("POST", "/v1/leave")
        expect(page.locator("#state")).to_have_text("Left the ring")
        expect(page.locator("#traced")).to_contain_text("Trace keys on another")
        expect(page.locator("#problems li")).to_have_count(0)


def test_a_node_whose_seed_is_wrong_says_so(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=1, replicas=1) as ring:
        ring.nodes = [Node(free_ports(3))]
        with ring.joined("lost") as (node, _):
            wait_for(
                lambda: "no seed" in (tmp_path / f"extra{node.http_port}.log").read_text(), "its first try"
            )
            page.goto(node.url)
            expect(page.locator("#problems")).to_have_text(re.compile("^no seed answers"))
            expect(page.locator("#state")).to_have_text("Not serving")


def test_a_long_host_name_fits_a_phone(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=3, replicas=7) as ring, ring.joined("W" * 64) as (node, _):
        ring.wait_until_sound(4)
        page.set_viewport_size({"width": 360, "height": 700})
        page.goto(node.url)
        trace(page, "any")
        fits = "all => all.every(it => it.scrollWidth <= it.clientWidth)"
        assert page.locator("html, header, .card").evaluate_all(fits)


def test_a_phone_shows_every_column_and_the_keyboard_keeps_its_place(page: Page, node: Node) -> None:
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(node.url)
    trace(page, "any")
    for name in ("Check every node", "Sum it up"):
        page.get_by_role("button", name=name).press("Enter")
        expect(page.get_by_role("button", name=name)).to_have_attribute("aria-disabled", "false")
        expect(page.get_by_role("button", name=name)).to_be_focused()
    assert page.locator(".card").evaluate_all("all => all.every(it => it.scrollWidth <= it.clientWidth)")
    first = page.locator("#close-up code").first.inner_text()
    page.get_by_role("button", name="On", exact=True).press("Enter")
    expect(page.locator("#close-up code").first).not_to_have_text(first)


def test_a_stored_page_is_downloaded_and_never_run(page: Page, node: Node, key: str) -> None:
    node.http("PUT", f"/v1/keys/{key}.html", MARKUP.encode(), {"Content-Type": "text/html"})
    page.goto(node.url)
    with page.expect_download() as download:
        page.evaluate("path => { location.href = path }", f"/v1/keys/{key}.html")
    assert download.value.path().read_text() == MARKUP


def test_the_page_asks_for_a_token(page: Page, locked: Node) -> None:
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(locked.url)
    for token, place, words in [
        ("wrong name=me", "#problems", "only the first word"),
        ("wrong", "#problems", "did not accept"),
        ("wrong", "#problems", "try 2"),
        (READ_TOKEN, "#identity", "locked"),
    ]:
        expect(page.locator("#dashboard")).to_be_hidden()
        page.get_by_label("This node needs a token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(place)).to_contain_text(words)
    expect(page.locator("#state")).to_be_in_viewport()
    page.reload()
    trace(page, "any")


def test_a_confined_token_can_be_changed_for_another(page: Page, small_ring: Ring, tmp_path: Path) -> None:
    (tmp_path / "tokens").write_text("narrow-token prefix=a/\nwide-token\n")
    with small_ring.joined("door", "--gateway", f"--token-file={tmp_path / 'tokens'}") as (node, _):
        wait_for(lambda: is_listening(node), "the gateway's port")
        page.goto(node.url)
        for token, place, words in [
            ("narrow", "#problems", "Use another token"),
            ("wide", "#identity", "door"),
        ]:
            page.get_by_label("This node needs a token").fill(f"{token}-token")
            page.get_by_role("button", name="Sign in").click()
            page.reload()
            expect(page.locator(place)).to_contain_text(words)


def test_twenty_thousand_peers_make_a_small_drawing(page: Page, node: Node) -> None:
    ids = sorted(f"{random.getrandbits(128):032x}" for _ in range(20_000))
    peers = [{"id": id, "addr": "192.0.2.1:7402", "host": f"home{at % 5000}"} for at, id in enumerate(ids)]
    page.route("**/v1/peers", lambda route: route.fulfill(json={"peers": peers, "hosts": 5000}))
    page.goto(node.url)
    expect(page.locator("#ring")).to_contain_text("20,000known nodes on 5,000 hosts")
    assert page.locator("#ring path").count() < 200
    box = page.locator("#ring").bounding_box()
    assert box
    page.locator("#ring").click(position={"x": box["width"] * 0.85, "y": box["height"] * 0.85})
    expect(page.locator("#close-up code").first).to_have_text(re.compile("^(5f|60)"))


def test_the_page_follows_a_busy_ring(page: Page, tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=12, replicas=5) as ring:
        node = ring.nodes[0]
        page.goto(node.url)
        expect(page.locator("#state")).to_have_text("Ready")
        expect(page.locator("#ring")).to_contain_text("12known nodes on 12 hosts")
        expect(page.locator("#close-up li")).to_have_count(10)
        picture = os.environ.get("SCREENSHOT")
        for _ in range(100 if picture else 3):
            for command, requests in [("set", 100), ("get", 750)]:
                run(
                    "redis-benchmark",
                    "-p",
                    node.resp_port,
                    "-t",
                    command,
                    "-n",
                    requests,
                    "-r",
                    10**6,
                    "-d",
                    500,
                    "-c",
                    4,
                )
            page.wait_for_timeout(400)
        trace(page, "books/978-0-14-044913-6")
        expect(page.locator("#traced tr")).to_have_count(5)
        page.get_by_role("button", name="Check every node").click()
        expect(page.locator("#checked")).to_contain_text(
            "12 nodes on 12 hosts answered, with 12 sound ranges"
        )
        page.get_by_role("button", name="Sum it up").click()
        expect(page.locator("#summed")).to_contain_text("0 with no quorum")
        expect(page.locator("#waits tr").first).to_contain_text("≤")
        if picture:
            page.screenshot(path=picture, full_page=True)
