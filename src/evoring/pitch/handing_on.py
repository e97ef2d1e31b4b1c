"""The process that works out a new run's record of its split (logs/splits.py), from its logs and from earlier runs.

It reads the new run's settings and those of the earlier runs as its input, and prints the record. For a problem
that is no pitch problem, or takes no record, it prints null.
"""

import contextlib
import os
import sys
import traceback

import msgspec
from msgspec.structs import replace

from evoring.evaluate.problem import load
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.pitch.data.dataset import SPLITS, Split
from evoring.pitch.logs.cache import load_logs
from evoring.pitch.logs.finding import find_logs, name_marks
from evoring.pitch.options import Options, parse_options
from evoring.pitch.problem import PitchProblem

Earlier = tuple[ProblemSettings, dict[str, str]]  # with its identity


def record_for(new: ProblemSettings, earlier: list[Earlier]) -> dict[str, str] | None:
    if new.is_pitch:
        return _record(new, [(_as_built_in(old), identity) for old, identity in earlier])
    if (problem := _loaded(new)) is None:
        return None
    built_in = replace(new, options=msgspec.to_builtins(problem.options))
    record = _record(built_in, [(_as_built_in(old), identity) for old, identity in earlier])
    given = _loaded(replace(new, options=new.options | {"split": record}))
    if given and given.options.split == record:
        return record
    own = problem.data.layout.record
    if any(SPLITS.index(_split(record[digest])) < SPLITS.index(_split(own[digest])) for digest in own):
        raise InvalidInput(
            f"{new.factory} would hold out flights that the earlier run has learnt from; have it pass the option "
            "`split` on to PitchProblem, or begin without the earlier run's networks"
        )
    return None


def _loaded(settings: ProblemSettings) -> PitchProblem | None:
    with contextlib.suppress(Exception, SystemExit), contextlib.chdir("."):
        problem = load(replace(settings, seed_from=ProblemSettings().seed_from))
        return problem if isinstance(problem, PitchProblem) else None
    return None


def _as_built_in(old: ProblemSettings) -> ProblemSettings:
    """A subclass may have options of its own, and set others in its code."""
    if not (old.is_pitch or "split" in old.options) and (problem := _loaded(old)):
        return replace(old, options=msgspec.to_builtins(problem.options))
    return replace(old, options={name: old.options[name] for name in old.options.keys() & Options.__struct_fields__})


def _split(entry: str) -> Split:
    return next(split for split in SPLITS if entry.startswith(split))


def _record(new: ProblemSettings, earlier: list[Earlier]) -> dict[str, str]:
    options = parse_options(new.options)
    records = [
        options.split,
        *(_with_names(parse_options(old.options).split or _found_again(old, ids, new), ids) for old, ids in earlier),
    ]
    entries = sorted((each for record in records for each in record.items()), key=_least_used_first)
    options = replace(options, split=dict(entries))
    if not options.data:
        return options.split
    with contextlib.chdir(new.directory or "."):
        layout = load_logs(options).layout
    if layout.misdealt:
        raise InvalidInput(layout.misdealt)
    return options.split | layout.new_record


def _digests(identity: dict[str, str]) -> dict[str, str]:
    return {key.removeprefix("log "): digest for key, digest in identity.items() if key.startswith("log ")}


def _with_names(record: dict[str, str], identity: dict[str, str]) -> dict[str, str]:
    """The records of earlier releases lack the names of their logs."""
    marks = {digest: " ".join(name_marks(name)) for name, digest in _digests(identity).items() if digest in record}
    return record | {digest: f"{record[digest]} {text}" for digest, text in marks.items() if text not in record[digest]}


def _least_used_first(entry: tuple[str, str]) -> tuple[int, int]:
    return -SPLITS.index(_split(entry[1])), len(entry[1])


def _found_again(old: ProblemSettings, identity: dict[str, str], new: ProblemSettings) -> dict[str, str]:
    """Of a run that kept no record. Its split follows from its logs, if all are here as they were. If not, any flight
    that its options do not name may have been trained on."""
    digests, options, seen = _digests(identity), parse_options(old.options), dict[str, str]()
    for place in (old, new) if digests else ():
        with contextlib.suppress(InvalidInput, OSError, ValueError), contextlib.chdir(place.directory or "."):
            names = {*digests, *(name.rpartition("#")[0] for name in digests)}
            paths = [str(path) for name, path in find_logs(parse_options(place.options).data).items() if name in names]
            layout = load_logs(replace(options, data=tuple(paths))).layout
            if sorted(text for key, text in layout.identity.items() if key.startswith("log ")) == sorted(
                digests.values()
            ):
                return layout.record
            seen |= layout.record
    named = {digest: _named_for(name, options) for name, digest in digests.items()}
    return named | {
        digest: " ".join([named.get(digest, "training"), *text.split()[1:]]) for digest, text in seen.items()
    }


def _named_for(name: str, options: Options) -> str:
    names = {name, name.rpartition("#")[0]}
    return "test" if names & {*options.test} else "validation" if names & {*options.validation} else "training"


def _answer() -> int:
    try:
        given = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[ProblemSettings, list[Earlier]])
        with os.fdopen(os.dup(1), "wb") as answer:
            os.dup2(2, 1)  # a user's code may print
            answer.write(msgspec.json.encode(record_for(*given)))
    except Exception as error:
        print(error if isinstance(error, InvalidInput | OSError) else traceback.format_exc(), file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    os._exit(_answer())  # a user's code may have left threads
