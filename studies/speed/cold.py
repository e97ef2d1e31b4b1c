"""How long a few dozen calls take after a pause, and again at once: `python -m studies.speed.cold`."""

import copy
import json
import statistics
import time
from fractions import Fraction
from pathlib import Path

from evoring.model.candidate import Origin, Result, structure_id
from evoring.model.record import seal

PAUSES_S = (0.0, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1)
TURNS = 40


def work_s() -> float:
    began, structure = time.perf_counter(), {"kind": "new", "age": 3, "n": 5}
    seal(structure_id(structure), b"{}", (), Result(1.0), Origin(1, 1.0, "a")).candidate()
    json.dumps(copy.deepcopy(structure))
    Path("/a/b").parent.name.join(str(Fraction(3, 4) + statistics.median([1, 2, 3])))
    return time.perf_counter() - began


def burn(seconds: float) -> None:
    until = time.perf_counter() + seconds
    while time.perf_counter() < until:
        sum(range(200))


def main() -> None:
    for pause in (burn, time.sleep):
        for pause_s in PAUSES_S:
            turns = []
            for _ in range(TURNS):
                pause(pause_s)
                turns.append((work_s(), work_s()))
            first, second = (1e6 * statistics.median(each) for each in zip(*turns, strict=True))
            print(f"{pause.__name__} {1000 * pause_s:g} ms: {first:.0f} µs, then {second:.0f}")


if __name__ == "__main__":
    main()
