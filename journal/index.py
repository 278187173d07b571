#!/usr/bin/env python3
"""Writes README.md, the journal's index, from the entries' titles. Run it after adding an entry."""

import re
import subprocess
from datetime import date
from pathlib import Path

JOURNAL = Path(__file__).parent
SECTIONS = {
    "decisions": "Each design: its problem, the options that were tried, and why one was chosen.",
    "figures": "Measurements and campaigns of tests, as they stood on their day.",
    "bugs": "Each fault: how it showed, its cause, and what was done about it.",
}
PREFACE = """# Journal

An entry tells what was known when it was written, wrong guesses included.
[The docs](../README.md#documentation) describe today's product.
A superseded entry says so under its title, as `> Superseded by [title](path).`
`index.py` generates this page.
"""


def first_commits() -> dict[str, str]:
    """The day on which each file's name first appeared, so that a move between folders keeps it."""
    command = ["git", "log", "--diff-filter=A", "--no-renames", "--name-only", "--format=%x00%as", "--", "."]
    log = subprocess.run(command, cwd=JOURNAL, check=True, capture_output=True, text=True).stdout
    commits = (commit.split() for commit in log.split("\0")[1:])
    return {Path(path).name: day for day, *paths in commits for path in paths}


def row(entry: Path, days: dict[str, str]) -> str:
    text = entry.read_text()
    title = text.partition("\n")[0].removeprefix("# ")
    line = f"- {days.get(entry.name, date.today())} [{title}]({entry.relative_to(JOURNAL)})"
    if mark := re.search(r"^> (Superseded(?: in part)?) by \[.*?\]\((.*?)\)", text, re.MULTILINE):
        successor = (entry.parent / mark[2]).resolve().relative_to(JOURNAL.resolve())
        line += f" ([{mark[1].lower()}]({successor}))"
    return line + "\n"


def main() -> None:
    days = first_commits()
    page = PREFACE
    for folder, purpose in SECTIONS.items():
        rows = sorted((row(entry, days) for entry in (JOURNAL / folder).glob("*.md")), reverse=True)
        page += f"\n## {folder.title()}\n\n{purpose}\n\n{''.join(rows)}"
    (JOURNAL / "README.md").write_text(page)


if __name__ == "__main__":
    main()
