"""Evaluates only while a file named `go` is there, so that a live ring can be compared with a record."""

import time
from pathlib import Path

from evoring import Result


class Gated:
    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return {"x": parents[0].structure["x"] * rng.uniform(0.95, 1.01)}

    def evaluate(self, structure, parents):
        time.sleep(0.1)
        while not Path("go").exists():
            time.sleep(0.1)
        if int(structure["x"] * 1e9) % 7 == 3:
            raise ValueError(f"cannot score {structure['x']}")
        return Result(abs(structure["x"]), weights=repr(structure["x"]).encode(), metrics={"parents": len(parents)})
