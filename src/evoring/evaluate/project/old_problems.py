"""A problem that was written for a private folder gets one in a new run too: journal/bugs/private-folder-runs.md."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.model.search import TIDIED, Run


def tidied_like_its_kin(run: Run, old: Run | None = None) -> Run:
    """For a new run with its snapshot. It may be a fork of `old`."""
    if not run.problem.has_project or run.problem.isolated is not None:
        return run
    alike = (each for each in _runs_in_the_project(run) if each.problem.factory == run.problem.factory)
    if any(each and each.problem.isolated == TIDIED for each in (old, *alike)):
        return replace(run, problem=replace(run.problem, isolated=TIDIED))
    return run


def _runs_in_the_project(run: Run) -> Iterator[Run]:
    for name in run.project.left_out:
        if os.path.isfile(path := run.problem.path_of(name if name.endswith(".toml") else f"{name}/run.toml")):
            with suppress(InvalidInput):
                yield load_run(Path(path))
