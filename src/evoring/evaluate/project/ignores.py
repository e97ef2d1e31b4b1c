"""What an update leaves out, beyond what the run file says.

A run does not know which search file it was made from, and that may have been renamed or edited in any way. So a file
that is new to the snapshot stays out if any of the project's search files withholds it. Only the likeliest of them can
take a file out that the snapshot has.
"""

import glob
import os
import re
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from pathlib import Path

from msgspec.structs import replace

from evoring.evaluate.project.selection import Selection, Withheld
from evoring.model.errors import InvalidInput
from evoring.model.files import FILE_BYTES, load_search
from evoring.model.search import ProblemSettings, Run

_WITHHOLDS = re.compile(rb"(?ms)^\s*(\[\s*problem\b.*^\s*|problem\.)(ignore|inputs|outputs)")


def with_later_ignores(run: Run, pinned: Collection[str], products: Iterable[str] = ()) -> Run:
    """`pinned` are the files of its present snapshot. Raises InvalidInput if a search file cannot be understood."""
    problem, searches = run.problem, list(_searches(run, pinned))
    problem = _ignoring(problem, (pattern for each in _likeliest(problem, searches) for pattern in each.ignore))
    problem = _ignoring(problem, (_pattern_of(name) for name in sorted(products) if name not in pinned))
    rules, files = list(map(Withheld, searches)), Selection(problem, {}).files if searches else {}
    new = (name for name in files if name not in pinned)
    withheld = (name for name in new if any(each.pattern_for(str(files[name])) for each in rules))
    return replace(run, problem=_ignoring(problem, map(_pattern_of, withheld)))


def likeliest_searches(run: Run, pinned: Collection[str]) -> list[ProblemSettings]:
    """Those that the run may have been made from, as they are now. Raises InvalidInput."""
    return _likeliest(run.problem, list(_searches(run, pinned)))


def _likeliest(problem: ProblemSettings, searches: list[ProblemSettings]) -> list[ProblemSettings]:
    likeliest = [each for each in searches if each.factory == problem.factory]
    likeliest = [each for each in likeliest if each.options == problem.options] or likeliest
    return [each for each in likeliest if {*each.ignore} >= {*problem.ignore}] or likeliest


def _pattern_of(name: str) -> str:
    return f"/{glob.escape(name)}"


def _ignoring(problem: ProblemSettings, patterns: Iterable[str]) -> ProblemSettings:
    return replace(problem, ignore=tuple(dict.fromkeys((*problem.ignore, *patterns))))


def _may_withhold(text: bytes) -> bool:
    """It is meant for a search file, and is neither a run file nor the settings of another program."""
    return b"factory" in text and b"api_token" not in text and bool(_WITHHOLDS.search(text))


def _searches(run: Run, pinned: Collection[str]) -> Iterator[ProblemSettings]:
    """One that lies outside the project names it as its `directory`."""
    home = Path(run.problem.path_of("."))
    inside = {*(home / name for name in run.project.left_out if name.endswith(".toml")), *home.glob("*.toml")}
    inside -= {home / name for name in pinned if name.endswith(".toml")}
    for path in sorted({*inside, *home.parent.glob("*.toml"), *Path().glob("*.toml")}):
        if not (os.path.isfile(path) and os.access(path, os.R_OK)) or path.stat().st_size > FILE_BYTES:
            continue
        if isinstance(problem := _problem_in(path.absolute(), text := path.read_bytes()), str):
            if path in inside and _may_withhold(text):
                raise InvalidInput(f"cannot tell what the snapshot must leave out until you mend this: {problem}")
        elif path in inside or os.path.realpath(problem.directory) == os.path.realpath(home):
            yield replace(problem, directory=str(home))


@lru_cache(32)
def _problem_in(path: Path, text: bytes) -> ProblemSettings | str:
    """Or why it is no search file. A peer asks for each file that it sends, and a run file is slow to parse."""
    try:
        return load_search(path).problem
    except InvalidInput as error:
        return str(error)
