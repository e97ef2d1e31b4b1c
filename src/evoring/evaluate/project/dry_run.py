"""Runs a problem in a `Mirror` of its project, to see what it would do to the user's files."""

import asyncio
import os
import secrets
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from multiprocessing.pool import ThreadPool
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.mirror import Mirror
from evoring.evaluate.protocol import DATA, SCRATCH
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.migrate.documents import BEGAN_IN_PRIVATE_FOLDERS
from evoring.model.errors import InvalidInput
from evoring.model.record import Record
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Run
from evoring.peer.orders import Bred, Breed, Evaluate, Evaluated, Failed, Job, Output
from evoring.system.terminal import warn

STRUCTURES = 20  # at most, and fewer once they have taken SLOW_REFERENCE_S
FAILURES = 3  # in a row, before a slow problem is given up
NAMES_ADVISED = 20


def dry_run(run: Run, store: Path, products: set[str]) -> None:
    """`products` are the problem's own files. Raises InvalidInput if it would change or remove any other."""
    if run.reference.seconds >= SLOW_REFERENCE_S:
        warn(f"this problem {BEGAN_IN_PRIVATE_FOLDERS}, so one evaluation is first tried in a copy")
    with tempfile.TemporaryDirectory(prefix="evoring-dry-run-", ignore_cleanup_errors=True) as root:
        mirror = Mirror(run, store, Path(root, "mirror"))
        settings = replace(run.problem, directory=str(mirror.path), seed_from="", prune=False)
        paths = os.pathsep.join(_import_paths(run.problem.path_of("."), mirror.path))
        environment = {"EVORING_PEER": "-1", SCRATCH: root, DATA: root, "PWD": str(mirror.path), "PYTHONPATH": paths}
        with ThreadPool(1) as thread:  # the caller may have an event loop of its own
            failure = thread.apply(asyncio.run, [_evaluate(settings, environment, run.reference.record())])
        harmed = {name: is_gone for name, is_gone in mirror.harmed() if name not in products}
    story = f"this problem {BEGAN_IN_PRIVATE_FOLDERS}. It would now work in {run.problem.path_of('.')} itself"
    if harmed:
        deeds = {"changed": [name for name in harmed if not harmed[name]], "removed": [*filter(harmed.get, harmed)]}
        done = " and ".join(f"{verb} {some_of(names)}" for verb, names in deeds.items() if names)
        listed = msgspec.json.encode([name for name in harmed if name.isprintable()][:NAMES_ADVISED]).decode()
        raise InvalidInput(
            f"{story}, and in a copy of that it {done}. Your files are untouched. Have the problem work in a "
            "`tempfile.TemporaryDirectory()`, and run `evoring update --same-fitness`. Or move away the files that it "
            f"does not need. If they are its own, and no score depends on them, add "
            f"`outputs = {listed}` under [problem]"
        )
    if failure:
        raise InvalidInput(f"{story}, so it must first be tried in a copy. There it failed: {failure}")


def _import_paths(project: str, mirror: Path) -> Iterator[str]:
    """PYTHONPATH or an editable install may name the real project, to which `__file__` would then lead."""
    hooks = (module for name, module in list(sys.modules.items()) if name.startswith("__editable__"))  # setuptools'
    mapped = [os.path.dirname(path) for hook in hooks for path in getattr(hook, "MAPPING", {}).values()]
    given = list(filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep)))
    for path in (*given, *filter(None, sys.path), *mapped):
        name = os.path.relpath(os.path.realpath(path), os.path.realpath(project))
        if not name.startswith("..") and "site-packages" not in name and not path.startswith(sys.base_prefix + "/lib"):
            yield str(mirror / name)
    yield from given


async def _evaluate(settings: ProblemSettings, environment: dict[str, str], reference: Record | None) -> str:
    """Loads the problem, and has it draw, breed and evaluate. Gives the last error if no evaluation came to its end."""

    async def do(job: Job) -> Output:
        pool.submit([job])
        while not (outputs := [each for each in await pool.outputs() if each.job == job.job]):
            continue  # a complaint
        return outputs[0]

    with closing(WorkerProcess(settings, environment)) as process:
        try:
            identity = process.wait_until_loaded()
        except InvalidInput as error:
            return str(error)
        with closing(WorkerPool([process], identity, Path(environment[SCRATCH]))) as pool:
            began, failure, has_ended, parent = time.monotonic(), "", False, None
            for number in range(STRUCTURES):
                if time.monotonic() - began > SLOW_REFERENCE_S and (has_ended or number >= FAILURES):
                    break
                parents = (parent, parent) if parent and number % 2 else ()
                output = await do(Breed(2 * number, secrets.randbits(63), [parents]))
                if reference and not number:
                    output = await do(Evaluate.one(1, reference.id, reference.open().structure, urgent=True))
                elif isinstance(output, Bred):
                    order = Evaluate.one(2 * number + 1, output.ids[0], output.structures[0], parents, urgent=True)
                    output = await do(order)
                if isinstance(output, Evaluated):
                    parent = output.record
                failure = output.error if isinstance(output, Failed) else failure
                has_ended |= isinstance(output, Evaluated) or getattr(output, "infeasible", False)
    return "" if has_ended else failure
