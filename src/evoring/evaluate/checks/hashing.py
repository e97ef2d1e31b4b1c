"""A machine's hash of the code and data that lie outside the snapshot, in the terms of a run.

`init` sees only a few evaluations, so the run file can lack inputs and outputs. Peers *note* either kind.
"""

import os
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from evoring.evaluate.project.contents import SUBFOLDERS, Digests, digest, some_of
from evoring.evaluate.project.snapshot import EXECUTABLE
from evoring.evaluate.protocol import OUTPUT, UNSURE, Hash, Hashed
from evoring.model.errors import InvalidInput
from evoring.model.search import Run

Ask = Callable[[Hash], Awaitable[Hashed]]
BROKEN_ADVICE = "Restore them, or `evoring fork` the run. If the problem writes them, list them in `problem.outputs`"
LACKING_ADVICE = "Copy such a file here. If no score depends on it, add its name to `outputs` under [problem]"


def lacks_hashes(run: Run) -> bool:
    """Nothing else tells a noisy run's machines apart. `minimize` compares its function by itself."""
    return run.problem.noisy and not (run.snapshot or run.reference.hashes or run.problem.is_a_call)


def require_hashes(run: Run) -> None:
    if lacks_hashes(run):
        raise InvalidInput(
            "the run is noisy and its run file has no snapshot and no `hashes` under [reference], so other code or "
            "data would go unnoticed. Where they are right, `evoring fork` the run"
        )


def known_files(run: Run, noted: Digests) -> Digests:
    known, declared = (
        run.reference.files | noted,
        tuple(run.problem.path_of(each) + "/" for each in run.problem.outputs),
    )
    outputs = (name for name in known if declared and f"{run.problem.path_of(name)}/".startswith(declared))
    return known | dict.fromkeys((*run.reference.outputs, *outputs), OUTPUT)


def comparable(files: Digests) -> Digests:
    """Without variables: one that is not declared may differ between machines that are right."""
    return {name: each for name, each in files.items() if each not in (OUTPUT, UNSURE) and not name.startswith("$")}


async def hash_for(run: Run, noted: Digests, ask: Ask) -> Hashed:
    """An output counts as `init` saw it. Any other file that differs from its known digest changes the hash."""
    reference, known = run.reference, known_files(run, noted)
    given = {name: each for name, each in reference.files.items() if known[name] == OUTPUT}
    found = await ask(Hash(reference.data_files, inputs := tuple(comparable(known)), given))
    if outputs := {name: OUTPUT for name in inputs if found.files.get(name) == OUTPUT}:
        return await hash_for(run, noted | outputs, ask)
    if same := with_unread_additions(run, known, found):
        found = await ask(Hash(reference.data_files, inputs, given | same))
    differing = {name: each for name in sorted(inputs) if (each := found.files.get(name)) and each != known[name]}
    edited = [name for name, each in found.sources.items() if reference.sources.get(name, each) != each]
    hash = digest([found.hash, differing], 8).hex() if found.hash and differing else found.hash
    broken = tuple(name for name in differing if _as_shipped(run, name)) or found.broken
    return replace(found, hash=hash, broken=broken, differing=(*(found.broken or ()), *edited, *differing))


async def lacking_files(run: Run, noted: Digests, ask: Ask) -> set[str]:
    """Those that `init` saw read, and that are not here. One may go by another name, if others of its kind are read."""
    names = {name for name in comparable(known_files(run, noted)) if name in run.reference.files and "*" not in name}
    if names := names and names - (await hash_for(run, noted, ask)).files.keys():
        others = comparable((await ask(Hash())).files).keys() - run.reference.files.keys()
        kinds = {os.path.splitext(name)[1] for name in others if "*" not in name}
        names = {name for name in names if os.path.splitext(name)[1] not in kinds}
    return names


def _is_a_host(run: Run) -> bool:
    """Whether it is that of a caller of `minimize`, who works in the real folder while others work in its snapshot."""
    return bool(run.project.files) and not run.problem.directory


def _as_shipped(run: Run, name: str) -> str:
    """The digest that a file of data must have at such a host, if any."""
    return run.project.files.get(name, "").removesuffix(EXECUTABLE) * (_is_a_host(run) and not name.endswith(".py"))


def of_another_peer(run: Run, files: Digests) -> Digests:
    """Those to note. A host's next call compares them, so it must not take on other machines' variables or paths."""
    if not _is_a_host(run):
        return files
    return {name: each for name, each in comparable(files).items() if os.path.isfile(run.problem.path_of(name))}


def with_unread_additions(run: Run, known: Digests, found: Hashed) -> Digests:
    """The listings that differ from the run's only in names that are never read. Any other run can test a new file."""
    same = {name: known[name] for name, each in found.parts.items() if known.get(name) in {*each} - {found.files[name]}}
    return {name: each for name, each in same.items() if run.problem.noisy or name.endswith(SUBFOLDERS)}


async def announce(run: Run, noted: Digests, ask: Ask) -> None:
    """Tells a worker the run's inputs, or it would take one that arrives during an evaluation for an output."""
    known = known_files(run, noted)
    await ask(Hash((), tuple(comparable(known)), known))


def with_news(run: Run, noted: Digests, seen: Digests) -> Digests:
    """A file keeps the digest that `init` or its first reader found, unless it turns out to be an output."""
    known = run.reference.files.keys() | noted.keys()
    seen = seen | {name: _as_shipped(run, name) or each for name, each in comparable(seen).items()}
    return noted | {name: each for name, each in seen.items() if each == OUTPUT or name not in known}


def which_files(found: Hashed) -> str:
    """A sentence after a space, if there are any."""
    return f" It differs in {some_of(list(found.differing))}." if found.differing else ""


def advice_for(found: Hashed) -> str:
    advice = (
        f'Restore them, or `evoring fork` the run. If the fitness is as it was, add "{found.hash}" to '
        "`hashes` under [reference] in the run file"
    )
    has_data = not found.sources.keys() >= set(found.differing)
    return advice + ". If the problem itself writes such a file, add its name to `outputs` under [problem]" * has_data
