"""How many changes of columns the log reader catches in real flights: `python -m studies.columns LOG...`."""

import gzip
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy as np

from evoring.model.errors import InvalidInput
from evoring.model.search import PITCH_READER
from evoring.pitch.logs.log import Log, read_log
from evoring.pitch.logs.shifts import first_move

ROWS = 1500
SPLICES = 10_000
SIDE = 12  # rows of each flight in a splice


def changes(target: int, before: int, after: int) -> dict[str, Callable[[list[str]], list[str]]]:
    return {
        "gone before the target": lambda row: row[:before] + row[before + 1 :],
        "gone after it": lambda row: row[:after] + row[after + 1 :],
        "gone, and padded": lambda row: [*row[:before], *row[before + 1 :], ""],
        "added": lambda row: [*row[:before], "7.5", *row[before:]],
        "added, and the last gone": lambda row: [*row[:before], "7.5", *row[before:-1]],
        "exchanged": lambda row: [*row[:target], *row[target : target + 2][::-1], *row[target + 2 :]],
    }


def caught(content: bytes, scratch: Path, rng: random.Random) -> Iterator[tuple[str, bool]]:
    rows = [line.split(",") for line in content.decode(errors="replace").replace("\0", "").splitlines()[:ROWS]]
    header = next(at for at, row in enumerate(rows) if "Pitch" in map(str.strip, row))
    target, width = [name.strip() for name in rows[header]].index("Pitch"), len(rows[header])
    for _ in range(2 * (len(rows) == ROWS)):
        at, before = rng.randrange(300, ROWS - 200), rng.randrange(3, target)
        after = rng.randrange(target + 1, width - 1) if target + 2 < width else before
        for name, change in changes(target, before, after).items():
            scratch.write_text("".join(",".join(row) + "\n" for row in [*rows[:at], *map(change, rows[at:])]))
            try:
                yield name, read_log(scratch, "Pitch").stretches[-1][1] < at - header
            except InvalidInput:
                yield name, True


def is_splice_misread(logs: list[Log], rng: random.Random) -> bool:
    first = rng.choice(logs)
    second = rng.choice([log for log in logs if log.columns.keys() == first.columns.keys()])
    starts = [(log, rng.randrange(len(log.rows) - SIDE)) for log in (first, second)]
    spliced = {
        name: np.concatenate([log.columns[name][at : at + SIDE] for log, at in starts]) for name in first.columns
    }
    return first_move(spliced, PITCH_READER) is not None


def main(paths: Iterable[Path]) -> None:
    rng, outcomes, logs = random.Random(1), Counter[tuple[str, bool]](), []
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder, "log.csv")
        for path in paths:
            scratch.write_bytes(
                content := gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
            )
            logs.append(read_log(scratch, "Pitch"))
            print(path.name, sum(end - start for start, end in logs[-1].stretches), logs[-1].remarks.changes or "")
            outcomes.update(caught(content, scratch, rng))
    for name in changes(0, 0, 0):
        print(f"{name}: {outcomes[name, True]} caught, {outcomes[name, False]} missed")
    print(f"splices taken for a move: {sum(is_splice_misread(logs, rng) for _ in range(SPLICES))} of {SPLICES}")


if __name__ == "__main__":
    main(map(Path, sys.argv[1:]))
