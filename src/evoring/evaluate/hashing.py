"""A machine's hash of the code and data, in the terms of a run.

`init` may see no evaluation end, so the run file can both lack inputs and list outputs. Peers *note* either kind.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from evoring.evaluate.contents import digest
from evoring.evaluate.protocol import OUTPUT, Hash, Hashed
from evoring.model.errors import InvalidInput
from evoring.model.search import Reference, Run

NAMED = 5

Digests = dict[str, str]  # by a file's name
Ask = Callable[[Hash], Awaitable[Hashed]]


def lacks_hashes(run: Run) -> bool:
    """Nothing else tells a noisy run's machines apart. `minimize` compares its function by itself."""
    return run.problem.noisy and not run.reference.hashes and not run.problem.factory.startswith("evoring.optimize.")


def require_hashes(run: Run) -> None:
    if lacks_hashes(run):
        raise InvalidInput(
            "the run is noisy and its run file has no `hashes` under [reference], so other code or data would go "
            "unnoticed. Where they are right, run `evoring init SEARCH.toml --out NEW.toml` with `noisy = true` in the "
            "search file. Then copy the tables of NEW.toml that begin with `[reference` into every machine's run file, "
            "in place of any that it has"
        )


def known_files(reference: Reference, noted: Digests) -> Digests:
    return reference.files | noted | dict.fromkeys(reference.outputs, OUTPUT)


async def hash_for(reference: Reference, noted: Digests, ask: Ask, as_loaded: bool = False) -> Hashed:
    """An output counts as `init` saw it. Any other file that differs from its known digest changes the hash."""
    known = known_files(reference, noted)
    inputs = tuple(name for name, each in known.items() if each != OUTPUT)
    given = {name: each for name, each in reference.files.items() if known[name] == OUTPUT}
    found = await ask(Hash(reference.data_files if reference.hashes else None, inputs, given, as_loaded))
    if outputs := {name: OUTPUT for name in inputs if found.files.get(name) == OUTPUT}:
        return await hash_for(reference, noted | outputs, ask, as_loaded)
    differing = {name: each for name in sorted(inputs) if (each := found.files.get(name)) and each != known[name]}
    edited = [name for name, each in found.sources.items() if reference.sources.get(name, each) != each]
    hash = digest([found.hash, differing], 8).hex() if found.hash and differing else found.hash
    return replace(found, hash=hash, differing=(*edited, *differing))


async def announce(reference: Reference, noted: Digests, ask: Ask) -> None:
    """Tells a worker the run's inputs, or it would take one that arrives during an evaluation for an output."""
    known = known_files(reference, noted)
    inputs = tuple(name for name, each in known.items() if each != OUTPUT)
    await ask(Hash((), inputs, known, unread=tuple(reference.unread)))


def with_news(reference: Reference, noted: Digests, seen: Digests) -> Digests:
    """A file keeps the digest that `init` or its first reader found, unless it turns out to be an output."""
    known = reference.files.keys() | noted.keys()
    return noted | {
        name: each if each == OUTPUT else reference.unread.get(name, each)
        for name, each in seen.items()
        if each == OUTPUT or name not in known
    }


def which_files(found: Hashed) -> str:
    """A sentence after a space, if there are any."""
    more = len(found.differing) - NAMED
    return f" It differs in {', '.join(found.differing[:NAMED])}{f' and {more} more' * (more > 0)}." * (more > -NAMED)


def advice_for(found: Hashed) -> str:
    advice = (
        f'Restore them, or `evoring fork` the run. If the fitness is as it was, add "{found.hash}" to '
        "`hashes` under [reference] in the run file"
    )
    has_data = not found.sources.keys() >= set(found.differing)
    return advice + ". If the problem itself writes such a file, add its name to `outputs` there" * has_data
