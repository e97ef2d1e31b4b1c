"""Stands still once its ration of evaluations is used, so that a live peer can be compared with a record."""

import threading
from pathlib import Path

from evoring import Result


class Rationed:
    def __init__(self):
        self.left = int(Path("ration").read_text())

    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        return {"x": parents[0].structure["x"] + rng.gauss(0, 0.3)}

    def evaluate(self, structure, parents):
        if not self.left:
            threading.Event().wait()
        self.left -= 1
        return Result(abs(structure["x"]), weights=repr(structure["x"]).encode(), metrics={"parents": len(parents)})
