"""What `evoring run` remembers, and what may change when it is run again on the same folder."""

from collections.abc import Iterator
from typing import Any

import msgspec

from evoring.launch.folder import FORMAT, RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import read_text, write_private
from evoring.model.search import Run, Search, StopRules


class Told(msgspec.Struct, frozen=True):
    """Written before the ring is told to start: a launcher that dies in between must not start it twice."""

    stop: StopRules  # the search file's, when last applied; `evoring stop-rules` stands until the file changes
    format: int = FORMAT


def told(folder: RingFolder) -> Told | None:
    """None if the run has never been started."""
    if not folder.memory.exists():
        return None
    try:
        return msgspec.json.decode(read_text(folder.memory), type=Told)
    except msgspec.DecodeError:
        return Told(folder.load_run().stop)


def remember(folder: RingFolder, stop: StopRules) -> None:
    write_private(folder.memory, msgspec.json.encode(Told(stop)), overwrite=True)


def refuse_changes(folder: RingFolder, run: Run, search: Search | None, peers: int | None) -> None:
    changes = [f"it has {run.peers} peers, not {peers}"] if peers not in (None, run.peers) else []
    if search:
        changes += _differences("", _fixed_part(run), _fixed_part(search))
    if changes:
        raise InvalidInput(
            f"{folder.path} holds another run: {'; '.join(changes)}. "
            "Only the stop rules may change in the file. `evoring configure` changes some settings of a running ring; "
            "give a new --dir to begin a new run"
        )


def _fixed_part(search: Search) -> dict[str, Any]:
    problem = msgspec.structs.replace(search.problem, directory="", noisy=False, tolerance=0.0)
    sections = {"problem": problem, "islands": search.islands, "archive": search.archive, "history": search.history}
    members = {"members": msgspec.structs.asdict(search.members)}
    return {name: msgspec.to_builtins(section) for name, section in sections.items()} | members


def _differences(name: str, old: Any, new: Any) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict):
        for key in {**old, **new}:
            yield from _differences(f"{name}.{key}" if name else key, old.get(key), new.get(key))
    elif old != new and repr(old) != repr(new):  # NaN differs from itself
        yield f"its {name} is {'unset' if old is None else repr(old)}, not {'unset' if new is None else repr(new)}"
