"""Time to the answer against the number of cores, for the real peers in the simulator and for central methods."""

import json
import math
import multiprocessing
import os
import statistics
from collections.abc import Callable, Sequence
from functools import partial
from typing import Annotated

import cyclopts

for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(variable, "1")

from studies.answer import central, live, ring  # noqa: E402
from studies.answer.functions import FUNCTIONS  # noqa: E402
from studies.answer.problems import PROBLEMS  # noqa: E402
from studies.answer.race import Conditions, Outcome, Over, Race  # noqa: E402
from studies.answer.rivals import timing  # noqa: E402

METHODS: dict[str, Callable[..., None]] = {
    "evoring": ring.simulated,
    "live": live.run,
    "steady": central.steady,
    "aging": central.aging,
    "islands": central.islands,
    "pygmo": partial(timing.run, "pygmo"),
    "propulate": partial(timing.run, "propulate"),
}
_cut_short: list[Over] = []  # a simulation that was cut short cannot be collected, so each run has its own process


def value(text: str) -> object:
    return text if text.isidentifier() else json.loads(text)


def run(problem: str, method: str, cores: int, seed: int, conditions: Conditions) -> Outcome:
    name, _, settings = method.partition(":")
    race = Race((PROBLEMS | FUNCTIONS)[problem](), conditions, cores, seed)
    try:
        METHODS[name](race, **{k: value(v) for k, v in (each.split("=") for each in settings.split(",") if each)})
    except Over as over:
        _cut_short.append(over)
    return race.outcome


def summary(outcomes: Sequence[Outcome]) -> str:
    seconds = sorted(each.seconds for each in outcomes)
    text = f"{statistics.median(seconds):6.0f} s ({' '.join(f'{each:.0f}' for each in seconds)})"
    if math.inf in seconds:
        text += f", loss {statistics.median(each.loss for each in outcomes):.4g}"
    for note in outcomes[0].notes:
        text += f", {note} {statistics.median(each.notes[note] for each in outcomes):.3g}"
    return text


def main(
    *problems: str,
    cores: Annotated[Sequence[int], cyclopts.Parameter(consume_multiple=True)] = (8, 64),
    methods: Annotated[Sequence[str], cyclopts.Parameter(consume_multiple=True)] = ("evoring",),
    seeds: int = 5,
    first_seed: int = 1,
    jobs: int = len(os.sched_getaffinity(0)),
    conditions: Annotated[Conditions, cyclopts.Parameter(name="*")] = Conditions(),  # noqa: B008
) -> None:
    """Prints the median of the seconds to the target, and each seed's.

    A method may have settings, as in steady:size=64. The simulator needs 1 to 3 ms of CPU for each evaluation.
    """
    cases = [(problem, method, count) for problem in problems or PROBLEMS for method in methods for count in cores]
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        every_seed = range(first_seed, first_seed + seeds)
        runs = [[pool.apply_async(run, (*case, seed, conditions)) for seed in every_seed] for case in cases]
        for (problem, method, count), some in zip(cases, runs, strict=True):
            print(f"{problem:9} {method:16}{count:5} cores", summary([each.get() for each in some]), flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
