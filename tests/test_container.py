"""The container's folders. No engine is needed: the recipe's own commands make them."""

import re
import shlex
import stat
import subprocess
from pathlib import Path

from harness import ROOT


def test_any_user_of_the_image_can_make_temporary_files(tmp_path: Path) -> None:
    recipe = (ROOT / "packaging/Containerfile").read_text()
    for command in re.findall(r"install -d [^&\\\n]+", recipe):
        subprocess.run([word.lstrip("/") for word in shlex.split(command)], cwd=tmp_path, check=True)
    for folder in ("tmp", "var/tmp"):
        assert stat.S_IMODE((tmp_path / "image" / folder).stat().st_mode) == 0o1777
