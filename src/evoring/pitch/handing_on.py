"""The process that works out a new run's record of its split (logs/splits.py), from its logs and from earlier runs.

It reads the new run's settings and those of the earlier runs as its input, and prints the record.
"""

import contextlib
import sys

import msgspec
from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.pitch.data.dataset import SPLITS
from evoring.pitch.logs.cache import load_logs
from evoring.pitch.logs.finding import find_logs
from evoring.pitch.options import Options, parse_options

Earlier = tuple[ProblemSettings, dict[str, str]]  # with its identity


def record_for(new: ProblemSettings, earlier: list[Earlier]) -> dict[str, str]:
    options = parse_options(new.options)
    records = [
        options.split,
        *(parse_options(old.options).split or _found_again(old, ids, new) for old, ids in earlier),
    ]
    entries = sorted((each for record in records for each in record.items()), key=_least_used_first)
    options = replace(options, split=dict(entries))
    if not options.data:
        return options.split
    with contextlib.chdir(new.directory or "."):
        layout = load_logs(options).layout
    if layout.misdealt:
        raise InvalidInput(layout.misdealt)
    return options.split | layout.record


def _least_used_first(entry: tuple[str, str]) -> tuple[int, int]:
    return -[entry[1].startswith(split) for split in SPLITS].index(True), len(entry[1])


def _found_again(old: ProblemSettings, identity: dict[str, str], new: ProblemSettings) -> dict[str, str]:
    """Of a run that kept no record. Its split follows from its logs, if all are here as they were. If not, any flight
    that its options do not name may have been trained on."""
    digests = {key.removeprefix("log "): digest for key, digest in identity.items() if key.startswith("log ")}
    options, seen = parse_options(old.options), dict[str, str]()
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


if __name__ == "__main__":
    try:
        given = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[ProblemSettings, list[Earlier]])
        sys.stdout.buffer.write(msgspec.json.encode(record_for(*given)))
    except (InvalidInput, OSError) as error:
        sys.exit(str(error))
