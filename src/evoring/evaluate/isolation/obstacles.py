"""Why a real copy of the snapshot would not do for a problem, as far as that shows before it is loaded in one."""

import os
import re
from collections.abc import Collection, Iterator
from pathlib import Path

from evoring.evaluate.isolation.copies import copied_inputs, inside, require_a_place, users_links
from evoring.evaluate.isolation.leftovers import LEFT
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.selection import MOST_BYTES, MOST_FILES, ignored_among
from evoring.evaluate.protocol import OUTPUT
from evoring.evaluate.watch.calls import is_text
from evoring.model.errors import InvalidInput
from evoring.model.search import Run

_HEAD_BYTES = 8192  # a file with a zero among these is no text


def require_a_copy(run: Run) -> None:
    """Raises InvalidInput if the run is isolated, and no copy would do."""
    if run.problem.isolated is True and run.problem.has_project and (found := list(obstacles(run))):
        raise InvalidInput(f"the problem cannot be isolated, since {'. Also, '.join(found)}")


def obstacles(run: Run, seen_read: Collection[str] = ()) -> Iterator[str]:
    """On a machine that has the project. The run's reference, if it has one, tells what the problem reads.

    Its programs may also read the project's files that were `seen_read` while it was tried there.
    """
    problem, links = run.problem, users_links(run)
    if outputs := [name for name in inside(problem.outputs) if name not in links]:
        yield (
            f"its outputs {some_of(outputs)} lie in the project, of which each evaluator has its own copy. To share "
            f"one, move it out and write `../{outputs[0]}`. Or take it out of `outputs`, and each evaluator's is "
            f"kept in {LEFT}/"
        )
    inputs = list(copied_inputs(run))
    files = [path for name in inputs for path in snapshot.input_files(problem, name)]
    if len(files) > MOST_FILES or sum(map(os.path.getsize, files)) > MOST_BYTES:
        yield (
            f"its inputs {some_of(inputs)} lie in the project, and are too large to copy for each evaluator. Move "
            f"them out, and write `../{inputs[0]}` or leave a link in their place"
        )
    if names := list(_with_full_paths(run)):
        yield (
            f"the project's full path is in {some_of(names)}, and would lead an evaluator out of its copy. Use "
            "relative paths, or list a file that the problem does not need in `ignore`"
        )
    read = (*(name for name, each in run.reference.files.items() if each != OUTPUT), *run.reference.sources)
    absent = sorted(name for name in seen_read if name not in run.project.files)
    read += (*ignored_among(problem, absent), *filter(run.project.private.__contains__, absent))
    if names := [name for name in dict.fromkeys(read) if not name.startswith(("/", "../", "$"))]:
        yield f"it reads {some_of(names)}, which the snapshot leaves out. List such files in `inputs`"
    if names := sorted(snapshot.links_in(run).keys() - run.project.links.keys()):
        yield f"its snapshot was taken without the links {some_of(names)}. Fork the run"
    try:
        require_a_place(run)
    except InvalidInput as error:
        yield str(error)


def _with_full_paths(run: Run) -> Iterator[str]:
    """Only Python's own use of one would be seen later. Prose and logs often quote them."""
    files, homes = run.project.files, {run.problem.path_of("."), os.path.realpath(run.problem.path_of("."))}
    spellings = b"|".join(re.escape(os.fsencode(each)) for each in homes)
    pattern = re.compile(rb"(?:%b)(?![\w.-])([^\s'\"`:;,)<>|&]*)" % spellings)
    for name in (name for name in files if files[name] and (name.endswith(".py") or not is_text(name))):
        text = path.read_bytes() if os.path.isfile(path := Path(run.problem.path_of(name))) else b""
        for found in pattern.finditer(text) if 0 not in text[:_HEAD_BYTES] else ():
            is_whole = not re.match(rb"[\w.]", text[found.start() - 1 : found.start()])
            if is_whole and os.fsdecode(found[1]).strip("/") in ("", *files):
                yield name
                break
