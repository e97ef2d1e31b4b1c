"""Evaluates only while a file named `go` is there, so that a live ring can be compared with a record."""

import time
from pathlib import Path

from evoring import Child, Result, trial

LARGE = 300_000  # such weights lie in a file beside the database


class Gated:
    def random(self, rng):
        return {"x": rng.uniform(1, 9)}

    def breed(self, parents, rng):
        x = parents[0].structure["x"]
        is_worse = Path("go").exists() and Path("go").read_text()
        return Child({"x": x * rng.uniform(1.0 if is_worse else 0.95, 1.01)}, notes={"from": x}, cost=0.25)

    def evaluate(self, structure, parents):
        time.sleep(0.1)
        while not Path("go").exists():
            time.sleep(0.1)
        if int(structure["x"] * 1e9) % 7 == 3:
            raise ValueError(f"cannot score {structure['x']}")
        x, lot = structure["x"], int(structure["x"] * 1e9)
        weights = repr(x).encode().ljust(LARGE * (lot % 5 == 1))
        common = {"metrics": {"parents": len(parents), "bytes": len(weights)}, "niche": [lot % 3, min(2, int(x / 4))]}
        if x == 100:
            (trial().dir / "model").write_text("of 100")
            return Result((x, -x), files=trial().dir, **common)
        return Result((abs(x), -round(x)), weights=weights, cost=0.5, **common)
