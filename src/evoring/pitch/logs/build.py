"""The process that builds a cache entry. It gets the entry's path as its argument and the options as its input."""

import sys
import tempfile
from pathlib import Path

import msgspec

from evoring.model.errors import InvalidInput
from evoring.pitch.logs import cache
from evoring.pitch.logs.finding import find_logs
from evoring.pitch.options import DataOptions


def build(entry: Path, options: DataOptions) -> None:
    from evoring.pitch.logs.survey import Survey  # a worker imports this module too, and must set polars up first

    draft = entry.with_name("draft")  # the cache's lock is held, and a killed builder's draft is overwritten
    try:
        with tempfile.TemporaryFile(dir=entry.parent) as scratch, draft.open("w+b") as file:
            survey = Survey(find_logs(options.data, options.reader), options, scratch)
            survey.split_by_flight()
            cache.seal(file, survey.write(file).layout)
        draft.replace(entry)
    finally:
        draft.unlink(missing_ok=True)


if __name__ == "__main__":
    try:
        build(Path(sys.argv[1]), msgspec.json.decode(sys.stdin.buffer.read(), type=DataOptions))
    except (InvalidInput, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(cache.EXIT_DISK if isinstance(error, OSError) else cache.EXIT_REFUSED)
