"""How many calls a real ring makes for a budget, and how long they take. The cost is slept. See journal/budget.md.

python -m studies.budget
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from random import Random

from evoring import Candidate, Result, Structure

CASES = [(3, 1, 0.005, 100), (3, 8, 0.2, 100), (6, 1, 0.005, 5000), (4, 4, 1.0, 50)]  # peers, evaluators, cost, budget


class Counted:
    def __init__(self, cost_s: float, log: str) -> None:
        self._cost_s, self._log = cost_s, Path(log)

    def random(self, rng: Random) -> Structure:
        return rng.gauss(0, 1)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return parents[0].structure + rng.gauss(0, 1)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        with self._log.open("a") as log:
            print(time.time(), structure, file=log)
        time.sleep(self._cost_s)
        return Result(structure)


def main() -> None:
    for peers, evaluators, cost_s, budget in CASES:
        with tempfile.TemporaryDirectory() as scratch:
            search, log = Path(scratch, "search.toml"), Path(scratch, "calls")
            search.write_text(
                f'[problem]\nfactory = "studies.budget:Counted"\ndirectory = "{Path(__file__).parent.parent}"\n'
                f'options = {{cost_s = {cost_s}, log = "{log}"}}\n[stop]\nevaluations = {budget}\n'
            )
            options = ["--peers", str(peers), "--evaluators", str(evaluators), "--dir", f"{scratch}/ring"]
            subprocess.run([sys.executable, "-m", "evoring", "run", search, *options], check=True, capture_output=True)
            times, structures = zip(*map(str.split, log.read_text().splitlines()[1:]), strict=True)  # not the trial
        took_s = max(map(float, times)) - min(map(float, times)) + cost_s
        print(
            f"{peers} x {evaluators} at {cost_s} s, budget {budget}: {len(times)} calls of {len(set(structures))} "
            f"structures in {took_s:.1f} s; with no idling {budget * cost_s / peers / evaluators:.1f} s"
        )


if __name__ == "__main__":
    main()
