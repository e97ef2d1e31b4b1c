"""Whether evaluating the leaders again picks a truly better winner. `python -m studies.optimize.noisy [RUNS]`

The true loss is a sphere in 5 dimensions, whose optimum is 0, and each evaluation adds Gaussian noise. The first table
is of real calls of `minimize`. The second spends the same repeats in other ways on the leaders of those calls.
"""

import math
import random
import statistics
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import evoring
from evoring.model.halving import Arm, field_for, successive_halving

EVALUATIONS, REPEATS, REPLAYS = 1000, 200, 50
NOISES = (0.1, 1.0)
Sample = Callable[[int], float]


def true_loss(point: Any) -> float:
    return float(sum(x * x for x in point))


def noisy_loss(noise: float, point: Any) -> float:
    return true_loss(point) + random.SystemRandom().gauss(0, noise)


def search(noise: float, evaluations: int, repeats: int) -> "evoring.SearchResult":
    with tempfile.TemporaryDirectory() as folder:
        return evoring.minimize(
            partial(noisy_loss, noise),
            [evoring.Float(-2, 2)] * 5,
            evaluations=evaluations,
            reevaluations=repeats,
            noisy=True,
            version="1",
            workers=1,
            dir=folder,
            progress=False,
        )


def halving(count: int, sample: Sample) -> int:
    return successive_halving(count, REPEATS, lambda indices: [sample(index) for index in indices])[0].index


def evenly(count: int, sample: Sample) -> int:
    return max(range(count), key=lambda index: sum(sample(index) for _ in range(REPEATS // count)))


def racing(count: int, sample: Sample) -> int:
    """Samples all that are left in turn, and drops those that are two pooled standard errors behind."""
    alive, budget = [Arm(index, [sample(index)]) for index in range(count)], REPEATS - count
    while budget >= len(alive) > 1:
        for arm in alive:
            arm.scores.append(sample(arm.index))
        budget -= len(alive)
        error = math.sqrt(2 * statistics.fmean(statistics.variance(arm.scores) for arm in alive) / len(alive[0].scores))
        lead = max(arm.mean for arm in alive)
        alive = [arm for arm in alive if arm.mean >= lead - 2 * error]
    return max(alive, key=lambda arm: arm.mean).index


def spread(values: list[float]) -> str:
    return f"{statistics.fmean(values):.4f} +- {statistics.stdev(values) / math.sqrt(len(values)):.4f}"


def report(noise: float, runs: list["evoring.SearchResult"], longer: list["evoring.SearchResult"]) -> None:
    winners = [each.reevaluated[0] for each in runs]
    lucky, chosen = ([true_loss(each.structure) for each in some] for some in ([r.top[0] for r in runs], winners))
    covered = sum(abs(w.mean - true) < 2 * (w.standard_error or 0) for w, true in zip(winners, chosen, strict=True))
    print(f"\nnoise {noise}, {len(runs)} runs: true loss, then the loss reported")
    print(f"  best of {EVALUATIONS}   {spread(lucky)}   {spread([each.top[0].fitness for each in runs])}")
    more = [true_loss(each.top[0].structure) for each in longer]
    print(f"  best of {EVALUATIONS + REPEATS}   {spread(more)}   {spread([each.top[0].fitness for each in longer])}")
    print(f"  re-evaluated   {spread(chosen)}   {spread([each.mean for each in winners])}")
    print(f"  better than the best in {sum(map(float.__lt__, chosen, lucky))}", end=", ")
    print(f"worse in {sum(map(float.__gt__, chosen, lucky))}; true loss within two standard errors in {covered}")
    rng, field = random.Random(0), field_for(REPEATS)

    def replay(choose: Callable[[int, Sample], int], count: int, run: "evoring.SearchResult") -> float:
        losses = [true_loss(each.structure) for each in run.top[:count]]
        picks = (choose(count, lambda index: rng.gauss(-losses[index], noise)) for _ in range(REPLAYS))
        return statistics.fmean(losses[pick] for pick in picks)

    for choose in (halving, racing, evenly):
        for count in (field // 4, field // 2, field, 2 * field):
            print(f"  {choose.__name__:<8} of {count:>3}  {spread([replay(choose, count, run) for run in runs])}")


def main(runs: int = 40) -> None:
    with ProcessPoolExecutor(6) as pool:
        for noise in NOISES:
            with_repeats = pool.map(search, [noise] * runs, [EVALUATIONS] * runs, [REPEATS] * runs)
            longer = pool.map(search, [noise] * runs, [EVALUATIONS + REPEATS] * runs, [0] * runs)
            report(noise, list(with_repeats), list(longer))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
