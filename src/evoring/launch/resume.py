"""What `evoring run` remembers, and which edits of its file take effect when `run` or `launch` resumes a folder."""

import re
from collections.abc import Iterator
from operator import attrgetter
from typing import Any

import msgspec

from evoring.evaluate.isolation.obstacles import require_a_copy
from evoring.launch.folder import FORMAT, RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import read_text, write_private, write_run
from evoring.model.search import ProblemSettings, Run, Search, StopRules, configured

# Peers need not agree on these, so each follows its file from its next start.
EDITABLE = (
    *("problem.directory", "problem.noisy", "problem.tolerance", "islands.founders", "history.disk_mb"),
    *("problem.gpus", "problem.prune", "problem.trials_dir", "problem.checkpoint_mb"),
    *("problem.outputs", "problem.ignore", "problem.measured", "problem.isolated"),
)
STILL_RUNNING = "peers that are still running follow the edited file only once they are started again"
_MAY_DIFFER = (*Search.__struct_fields__, "format", "reference", "copied_from", "folder")
_AS_CREATED = [name for name in Run.__struct_fields__ if name not in _MAY_DIFFER]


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


def last_rules(folder: RingFolder, run: Run) -> StopRules:
    """Those of the search file or the call, when last applied. Only others than these replace the ring's."""
    return known.stop if (known := told(folder)) else run.fork.stop_as_written or run.stop


def with_last_rules(folder: RingFolder | None, run: Run) -> Run:
    """For a backup, so that a restored run can tell whether they have been edited since."""
    rules = last_rules(folder, run) if folder else run.fork.stop_as_written
    fork = msgspec.structs.replace(run.fork, stop_as_written=None if rules == run.stop else rules)
    return msgspec.structs.replace(run, fork=fork)


def remember(folder: RingFolder, stop: StopRules) -> None:
    write_private(folder.memory, msgspec.json.encode(Told(stop)), overwrite=True)


def refuse_changes(folder: RingFolder, run: Run, search: Search | None, peers: int | None) -> None:
    changes = [f"it has {run.peers} peers, not {peers}"] if peers not in (None, run.peers) else []
    if search:
        changes += _differences("", _fixed_part(_edited(run, search)), _fixed_part(search))
    if changes:
        raise InvalidInput(
            f"{folder.path} holds another run: {'; '.join(changes)}. "
            "Undo that in the file. `evoring configure` changes some settings of a running ring; "
            "give a new --dir to begin a new run"
        )


def refuse_launch_changes(folder: RingFolder, held: Run, run: Run) -> None:
    """Machines may hold different copies of a run file, so unlike `run`, `launch` cannot take stop rules from it."""
    refuse_changes(folder, held, run, run.peers)
    if changes := "; ".join(_differences("stop", msgspec.to_builtins(held.stop), msgspec.to_builtins(run.stop))):
        raise InvalidInput(
            f"the run in {folder.path} began with other stop rules: {changes}. "
            "Undo that in the run file, and change them with `evoring stop-rules`"
        )
    if edited := [name for name in _AS_CREATED if getattr(run, name) != getattr(held, name)]:
        raise InvalidInput(f"{folder.path} holds this run with another {edited[0]}; undo that edit of the run file")


def apply_edits(folder: RingFolder, run: Run, search: Search) -> bool:
    """Peers read the folder's own copy of the run file. Gives whether that has changed."""
    if is_edited := repr(edited := _edited(run, search)) != repr(run):  # NaN differs from itself
        if edited.problem.noisy and edited.problem.isolated and not run.problem.isolated:
            raise InvalidInput(
                "a noisy run that has begun cannot be isolated, since no repeat could show whether it scores the same "
                "in a copy. Undo that in the file, or fork the run"
            )
        if (edited.problem.isolated, edited.problem.outputs) != (run.problem.isolated, run.problem.outputs):
            require_a_copy(edited)
        write_run(edited, folder.run_file, update=True)
    return is_edited


def _edited(run: Run, search: Search) -> Run:
    if isinstance(search, Run) and search.run_id == run.run_id:
        copied_from = tuple(dict.fromkeys((*search.copied_from, *run.copied_from)))
        run = msgspec.structs.replace(run, reference=search.reference, copied_from=copied_from)
    return configured(run, {name: attrgetter(name)(search) for name in EDITABLE})


def as_written(problem: ProblemSettings) -> ProblemSettings:
    """Without what a pitch run records of its logs: their split and channels, and the rules by which they are read."""
    options = {name: value for name, value in problem.options.items() if name != "split" or not _is_a_record(value)}
    if problem.is_pitch:
        options.pop("reader", None)
        options.pop("earlier_channels", None)
    return msgspec.structs.replace(problem, options=options)


def _is_a_record(value: object) -> bool:
    """A subclass of the pitch problem gets one too, and any other problem may have an option of that name."""
    return isinstance(value, dict) and all(re.fullmatch("[0-9a-f]{16}", digest) for digest in value)


def _fixed_part(search: Search) -> dict[str, Any]:
    sections = {name: getattr(search, name) for name in Search.__struct_fields__ if name != "stop"}
    sections["problem"] = as_written(search.problem)
    sections["islands"] = msgspec.structs.replace(search.islands, founders=0)  # a run has its default filled in
    fixed = {name: msgspec.to_builtins(msgspec.structs.asdict(section)) for name, section in sections.items()}
    fixed["problem"]["objectives"] = list(search.problem.objectives.items())  # their order matters
    return fixed


def _differences(name: str, old: Any, new: Any) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict):
        for key in {**old, **new}:
            yield from _differences(f"{name}.{key}" if name else key, old.get(key), new.get(key))
    elif old != new and repr(old) != repr(new):  # NaN differs from itself
        yield f"its {name} is {'unset' if old is None else repr(old)}, not {'unset' if new is None else repr(new)}"
