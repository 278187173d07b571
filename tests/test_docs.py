"""The pages' links lead somewhere, and the journal's index is whole."""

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
