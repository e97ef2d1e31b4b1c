"""A machine's hash of the code and data, in the terms of a run.

`init` may see no evaluation end, so the run file can both lack inputs and list outputs. Peers *note* either kind.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from evoring.host.evaluator.contents import digest
from evoring.host.evaluator.protocol import OUTPUT, Hash, Hashed
from evoring.model.search import Reference

Digests = dict[str, str]  # by a file's name


async def hash_for(reference: Reference, noted: Digests, ask: Callable[[Hash], Awaitable[Hashed]]) -> Hashed:
    """An output counts as `init` saw it. Any other file that differs from its known digest changes the hash."""
    known = reference.files | noted
    inputs = tuple(name for name, each in known.items() if each != OUTPUT)
    given = {name: each for name, each in reference.files.items() if known[name] == OUTPUT}
    found = await ask(Hash(reference.data_files if reference.hashes else None, inputs, given))
    if outputs := {name: OUTPUT for name in inputs if found.files.get(name) == OUTPUT}:
        return await hash_for(reference, noted | outputs, ask)
    others = sorted(set(inputs).intersection(found.files).difference(found.data_files))
    differing = [found.files[name] for name in others if found.files[name] != known[name]]
    return replace(found, hash=digest([found.hash, *differing], 8).hex()) if found.hash and differing else found


async def announce(known: Digests, ask: Callable[[Hash], Awaitable[Hashed]]) -> None:
    """Tells a worker the run's inputs, or it would take one that arrives during an evaluation for an output."""
    await ask(Hash((), tuple(name for name, each in known.items() if each != OUTPUT), known))


def with_news(reference: Reference, noted: Digests, seen: Digests) -> Digests:
    """A file keeps the digest with which it was first seen, unless it turns out to be an output."""
    known = reference.files.keys() | noted.keys()
    return noted | {name: each for name, each in seen.items() if each == OUTPUT or name not in known}


def advice_for(hash: str) -> str:
    return (
        f'Restore them, or `evoring fork` the run. If the fitness is as it was, add "{hash}" to '
        "`hashes` under [reference] in the run file"
    )
