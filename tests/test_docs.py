"""The pages' links lead somewhere, and their lists are whole."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def links(page: Path) -> set[tuple[Path, str]]:
    """Each link's file, and its anchor if it has one."""
    prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
    found = re.findall(r"\]\(([^)#:\s]*)(?:#([^)]+))?\)", prose)
    return {((page.parent / target).resolve() if target else page, anchor) for target, anchor in found}


def anchors(page: Path) -> set[str]:
    prose = re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)
    headings = re.findall(r"^#+ (.*)", prose, re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_its_heading() -> None:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    found = [(name, *link) for name in names for link in links(ROOT / name)]
    assert any(anchor for _, _, anchor in found)
    assert [(name, target) for name, target, _ in found if not target.exists()] == []
    assert [
        (name, anchor) for name, target, anchor in found if anchor and anchor not in anchors(target)
    ] == []


def test_the_journals_index_names_every_entry() -> None:
    index = ROOT / "journal/README.md"
    unlisted = set(index.parent.rglob("*.md")) - {target for target, _ in links(index)} - {index}
    assert unlisted == set(), "put it in a folder of the journal, and run journal/index.py"


def test_the_known_issues_and_the_expected_failures_name_each_other() -> None:
    def tests(prefix: str, *files: str) -> set[str]:
        search = ["git", "grep", "-ohP", rf"\b(fn|def) {prefix}\K\w+", "--", *files]
        return set(subprocess.check_output(search, cwd=ROOT, text=True).split())

    rows = re.findall(r"^\| .* \| (.*) \|$", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    named = tuple(re.findall(r"`([a-z0-9]+(?:_[a-z0-9]+)+)`", " ".join(rows)))
    expected = tests("known_issue_", "*.rs") | tests("test_", "tests/test_known_issues.py")
    assert {test for test in expected if not test.startswith(named)} == set()
    every = expected | tests("", "*.rs") | tests("test_", "*.py")
    assert {name for name in named if not any(test.startswith(name) for test in every)} == set()
