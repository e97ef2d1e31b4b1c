"""What is done in the real project while `init` tries a problem. It shows what a copy would change for its programs.

inotify does not say who did it, so nothing here may hold a run or cost an evaluation. It only refuses a new run.
"""

import os
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field

from evoring.evaluate.isolation.leftovers import LEFT
from evoring.evaluate.watch.inotify import CLOSED_AFTER_WRITING, CREATED, IS_A_FOLDER, MOVED_HERE, READ, Watch
from evoring.evaluate.watch.programs import folders_below
from evoring.model.search import ProblemSettings


@dataclass
class Traces:
    """By their names in the project. Declared files have none."""

    only_read: set[str] = field(default_factory=set)
    scratch: set[str] = field(default_factory=set)  # files that were read after a write, and folders that were made

    def scratch_also_in(self, earlier: "Traces") -> set[str]:
        """A folder was not yet watched when it was made."""
        return {name for name in self.scratch if f"{name}/".startswith(tuple(f"{each}/" for each in earlier.scratch))}


@contextmanager
def traces_in(problem: ProblemSettings) -> Iterator[Traces]:
    """They are filled in at the end."""
    home, traces, written = problem.path_of("."), Traces(), set[str]()
    declared = tuple(f"{problem.path_of(each)}/" for each in (*problem.inputs, *problem.outputs, LEFT))
    with closing(Watch()) as watch:
        for folder, _ in list(folders_below(home, declared)):
            watch.add(folder, READ | CREATED | CLOSED_AFTER_WRITING)
        yield traces
        for path, kinds in watch.events():
            if not path or f"{path}/".startswith(declared) or path.endswith("/__pycache__"):
                continue
            name = os.path.relpath(path, home)
            if kinds & IS_A_FOLDER:
                traces.scratch.update([name] * bool(kinds & CREATED))
            elif kinds & (CLOSED_AFTER_WRITING | MOVED_HERE):
                written.add(name)
            elif kinds & READ:
                (traces.scratch if name in written else traces.only_read).add(name)
        traces.only_read -= written
