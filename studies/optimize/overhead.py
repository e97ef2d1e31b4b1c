"""Times `evoring.minimize` on a function that costs nothing: `python -m studies.optimize.overhead`."""

import sys
import tempfile
import time

import evoring

CASES = [(100, 3), (3000, 3), (3000, 200), (200_000, 10)]  # evaluations, dimensions
WORKERS = 16


def sphere(point: list[float]) -> float:
    return sum((x - 1) ** 2 for x in point)


if __name__ == "__main__":
    for evaluations, dimensions in CASES[: int(sys.argv[1])] if sys.argv[1:] else CASES:
        with tempfile.TemporaryDirectory() as folder:
            began, space = time.monotonic(), [evoring.Float(-5, 5)] * dimensions
            best = evoring.minimize(sphere, space, evaluations=evaluations, workers=WORKERS, dir=folder).best
            wall_s = time.monotonic() - began
            print(f"{evaluations} evaluations, {dimensions} dimensions: {wall_s:.1f} s, best {best.fitness:.2g}")
