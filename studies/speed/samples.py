"""Adds up what `sampler/sitecustomize.py` wrote, in ms of CPU for each second of a process."""

import marshal
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import cyclopts

Sample = tuple[float, float, list[tuple[str, str, int]]]  # when, the CPU seconds since the last, and the stack


def main(folder: Path, role: str = "peer", *, skip_s: float = 25.0, for_s: float = 1e9, top: int = 50) -> None:
    """Takes `for_s` of each process, from `skip_s` after its launch."""
    tables: dict[str, dict[str, float]] = {name: Counter() for name in ("with callees", "own line")}  # type: ignore[misc]
    all_s = used_s = 0.0
    for path in folder.glob(f"{role}-*"):
        samples = list(_read(path))
        samples = [each for each in samples if skip_s <= each[0] - samples[0][0] < skip_s + for_s]
        all_s += samples[-1][0] - samples[0][0] if samples else 0.0
        for _, seconds, stack in samples:
            used_s += seconds
            for name in {f"{Path(file).stem}.{function}" for file, function, _ in stack}:
                tables["with callees"][name] += seconds
            for file, function, line in stack[:1]:
                tables["own line"][f"{Path(file).stem}.{function}:{line}"] += seconds
    print(f"{1000 * used_s / all_s:.2f} ms a second, over {all_s:.0f} s")
    for title, table in tables.items():
        print(f"\n{title}")
        for name in sorted(table, key=table.__getitem__, reverse=True)[:top]:
            print(f"{1000 * table[name] / all_s:8.3f} {name}")


def _read(path: Path) -> Iterator[Sample]:
    with path.open("rb") as file:
        while file.peek(1):
            yield from marshal.load(file)


if __name__ == "__main__":
    cyclopts.run(main)
