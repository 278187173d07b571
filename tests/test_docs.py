"""The pages' links lead somewhere, and their lists are whole."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def linked_files(page: Path) -> set[Path]:
    prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
    return {(page.parent / target).resolve() for target in re.findall(r"\]\(([^)#:\s]+)[)#]", prose)}


def test_every_link_leads_to_a_file() -> None:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    links = [(name, target) for name in names for target in linked_files(ROOT / name)]
    assert links
    assert [(name, target) for name, target in links if not target.exists()] == []


def test_the_journals_index_names_every_entry() -> None:
    index = ROOT / "journal/README.md"
    unlisted = set(index.parent.rglob("*.md")) - linked_files(index) - {index}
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
