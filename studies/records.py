"""What the repeats of records cost a simulated ring, and how soon records are listed.

    python -m studies.records --peers 75 --evaluators 8 --cost-s 0.8 --duration-s 120 [--climb] [--off]

With `--climb`, every result tends to be better than those before it, so records never cease.
"""

import argparse
import asyncio
import statistics
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from evoring.evaluate.checks import records
from evoring.model.candidate import Candidate, Result, Structure
from evoring.model.search import IslandSettings
from evoring.peer.ports import Repeating
from evoring.proving.history import Call, Evaluation, Event
from evoring.proving.scenario import Load, load
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape


class Climb:
    def __init__(self) -> None:
        self._scores: dict[float, float] = {}

    def random(self, rng: Random) -> Structure:
        return rng.random()

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return rng.random()

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        try:
            now = asyncio.get_running_loop().time()
        except RuntimeError:
            now = 0.0
        return Result(self._scores.setdefault(structure, now + Random(structure).random()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"peers": 75, "evaluators": 8, "cost-s": 0.8, "duration-s": 120.0}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--climb", action="store_true")
    parser.add_argument("--off", action="store_true", help="repeat no record")
    given = parser.parse_args()
    if given.off:
        records.repeating = lambda check: Repeating.NEVER
    calm = load("calm")
    scenario = replace(
        calm,
        ring=replace(calm.ring, peers=given.peers, evaluators=given.evaluators),
        search=replace(calm.search, islands=IslandSettings(count=1, population=20)),
        workload=Shape(cost_s=given.cost_s, weights_bytes=100),
        clients=Load(per_second=2, best=0, top=1, get=0, submit=0),
        warm_up=1,
        duration_s=given.duration_s,
    )
    run = simulate(scenario, Climb() if given.climb else None)
    made, events = run.history.all(Evaluation), run.history.all(Event)
    repeats = [each for each in events if each.event == "record_repeated"]
    ends, copied = {each.id: each.end for each in made}, dict[str, float]()
    for each in (each for each in events if each.event == "replicated"):
        copied.setdefault(each.fields["id"], each.time)
    ids = [each.fields["id"] for each in repeats]
    waits = [copied[id] - ends[id] for id in ids if id in copied and id in ends] or [0.0]
    tops = [each.exact_to > 0 for each in run.history.all(Call) if each.operation == "top" and each.status == 200]
    print(
        f"{len(made):,} evaluations; {len(repeats)} repeats take {200 * len(repeats) / len(made):.3f}%; "
        f"a record has its copies after {statistics.median(waits):.2f} s (at most {max(waits):.2f}); "
        f"{sum(tops)} of {len(tops)} lists have exact ranks; P8 {run.report['P8'].outcome}"
    )


if __name__ == "__main__":
    main()
