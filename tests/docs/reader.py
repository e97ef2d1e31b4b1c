"""Follows a page of the manual as its reader would.

A block that is marked `sh` or `python` is run, and one with a `title` is saved under that name. A `console` block needs
root, a scheduler or minutes, so its commands are only parsed.
"""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from tests.ring.harness import PATIENCE_S

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
RUNNABLE = ("sh", "python")

_PART = re.compile(r'^#+ ([^\n]*)|^```(\w+)(?: title="(\S+)")?\n(.*?)^```$', re.MULTILINE | re.DOTALL)


class Block(NamedTuple):
    heading: str
    language: str
    title: str
    text: str


def blocks(page):
    heading = ""
    for new_heading, language, title, text in _PART.findall(page.read_text()):
        heading = new_heading or heading
        if language:
            yield Block(heading, language, title, text)


def steps(name):
    return [block for block in blocks(ROOT / name) if block.title or block.language in RUNNABLE]


class Reader:
    """`changes` maps text of the manual to what stands for it here, such as a smaller budget."""

    def __init__(self, folder, changes):
        self.folder, self.changes = folder, changes
        self.variables = ""

    def adapt(self, text):
        for old, new in self.changes.items():
            text = text.replace(old, new)
        return text

    def follow(self, name):
        """Gives what the page's steps print. Its Python is one program, which runs last."""
        program = "".join(step.text for step in steps(name) if step.language == "python" and not step.title)
        printed = "".join(self.do(step) for step in steps(name) if step.language != "python" or step.title)
        return printed + self.python(program)

    def do(self, step):
        if step.title:
            (self.folder / step.title).parent.mkdir(exist_ok=True)
            (self.folder / step.title).write_text(self.adapt(step.text))
            return ""
        return self.python(step.text) if step.language == "python" else self.shell(step.text)

    def python(self, text):
        (self.folder / "script.py").write_text(self.adapt(text))
        return self._run(sys.executable, "script.py")

    def shell(self, text):
        script = self.variables + self.adapt(text)
        self.variables = "".join(re.findall(r"^[A-Z]+=.*\n", script, flags=re.MULTILINE))
        return self._run("bash", "-euc", script)

    def _run(self, *command):
        env = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "XDG_CACHE_HOME": str(self.folder / "cache"),
            "no_proxy": "*",
        }
        done = subprocess.run(command, cwd=self.folder, env=env, capture_output=True, text=True, timeout=3 * PATIENCE_S)
        assert done.returncode == 0, f"{command[-1]}\n{done.stdout}{done.stderr}"
        return done.stdout
