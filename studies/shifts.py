"""False alarms and delays of the test for shifts, in a model that drives the product's own test. See journal/shifts.md.

python -m studies.shifts alarms [RUNS] [PROCESSES]   # three weeks of 600 machines, under each kind of noise
python -m studies.shifts bounds                      # the chance of a false alarm, over 2,000 baselines
python -m studies.shifts delays                      # evaluations from a shift to the hold, and misses of a firm test

The model has no ring. It takes the schedule of tests from `evaluate.checks.shifts`, with one evaluator.
"""

import functools
import math
import statistics
import sys
from collections.abc import Callable, Iterator
from multiprocessing import Pool
from random import Random

from evoring.evaluate.checks.noise import FEWEST, MOST
from evoring.evaluate.checks.shift_test import FIRM, HOLD, ShiftTest
from evoring.evaluate.checks.shifts import EVERY, SHARE, SPARE_DRAWS
from evoring.model.search import ProblemSettings

MACHINES, HOURS = 600, 21 * 24
TESTS_AN_HOUR = 12  # so a machine makes 1.2 million evaluations. It also restarts once a day
STRICT = ProblemSettings(noisy=True, direction="minimize")
MEASURED = ProblemSettings(noisy=True, direction="minimize", measured=("fitness",))

Noise = Callable[[Random], float]
NOISES: dict[str, tuple[Noise, float]] = {  # each with its standard deviation
    "normal": (lambda rng: rng.gauss(), 1.0),
    "t3": (lambda rng: rng.gauss() / math.sqrt(rng.gammavariate(1.5, 2) / 3), 3**0.5),
    "lognormal": (lambda rng: rng.lognormvariate(0, 1.5), 8.97),
    "coin": (lambda rng: float(rng.random() < 0.5), 0.5),
    "rare": (lambda rng: float(rng.random() < 0.01), 0.0995),
    "bimodal": (lambda rng: rng.gauss(250, 25) if rng.random() < 0.5 else rng.gauss(-250, 80), 257.0),
}
UNEQUAL = ("spread 3", "offset 0.5", "drift 0.3", "time", "offset 1")  # the last is more than a little


def hours_of(case: str, rng: Random) -> Iterator[Noise]:
    """One machine's noise, for each hour."""
    kind, _, size = case.partition(" ")
    spread, side, speed = float(size or 1) ** rng.random(), rng.choice((-1, 1)), 4 ** rng.uniform(-1, 1)
    for _ in range(HOURS):
        load = rng.gauss()
        if kind == "time":  # speeds differ by up to 16 times, and the load changes each hour
            yield functools.partial(Random.lognormvariate, mu=math.log(speed) + 0.3 * load, sigma=0.1)
        elif kind in ("spread", "offset", "drift"):
            mean = {"offset": side * float(size), "drift": load * float(size)}.get(kind, 0.0)
            yield functools.partial(Random.gauss, mu=mean, sigma=spread if kind == "spread" else 1.0)
        else:
            yield NOISES[kind][0]


def tested(baseline: list[tuple[float]], problem: ProblemSettings, draw: Callable[[], float], head: float) -> ShiftTest:
    test = ShiftTest(baseline, problem, head)
    while test.is_open:
        test.add((draw(),))
    return test


def campaign(case: str, size: int, seed: int, machines: int = MACHINES) -> tuple[int, float, int]:
    """The machines that were held, the draws' share of the evaluations, and the draws of the longest test."""
    rng, problem = Random(f"{case} {size} {seed}"), MEASURED if case == "time" else STRICT
    first = next(hours_of(case if case in (*NOISES, "time") else "normal", rng))
    baseline, held, draws, longest = sorted((first(rng),) for _ in range(size)), 0, 0, 0
    for _ in range(machines):
        credit = SPARE_DRAWS / 4
        for hour, noise in enumerate(hours_of(case, rng)):
            tests = [tested(baseline, problem, functools.partial(noise, rng), FIRM)] if hour % 24 == 0 else []
            credit -= sum(len(each.draws) for each in tests)
            for _ in range(TESTS_AN_HOUR):
                if (credit := min(credit + EVERY * SHARE, SPARE_DRAWS)) > 0:
                    tests.append(tested(baseline, problem, functools.partial(noise, rng), 0.0))
                    credit -= len(tests[-1].draws)
            counts = [len(each.draws) for each in tests]
            draws, longest = draws + sum(counts), max([longest, *counts])
            if any(each.shift for each in tests):
                held += 1
                break
    return held, draws / (machines * HOURS * TESTS_AN_HOUR * EVERY), longest


def delay(case: str, size: int, deviations: float, seed: int) -> tuple[float, bool]:
    """The evaluations and draws from a shift to the hold, and whether one firm test finds it."""
    rng, (noise, deviation) = Random(seed), NOISES[case]
    baseline, shift = [(noise(rng),) for _ in range(size)], rng.choice((-1, 1)) * deviations * deviation
    is_found = bool(tested(baseline, STRICT, lambda: noise(rng) + shift, FIRM).shift)
    evaluations = rng.uniform(0, EVERY)
    while evaluations < 100_000:
        evaluations += len((test := tested(baseline, STRICT, lambda: noise(rng) + shift, 0.0)).draws)
        if test.shift:
            return evaluations, is_found
        evaluations += max(EVERY, len(test.draws) / SHARE - SPARE_DRAWS / SHARE)
    return math.inf, is_found


def bound(size: int, offset: float, seed: int) -> float:
    """For one Gaussian baseline: the most that the chance of a false alarm in a campaign can be (Lundberg's bound)."""
    rng, machine = Random(seed), statistics.NormalDist(offset)
    baseline = sorted((rng.gauss(),) for _ in range(size))
    allowance, edges = ShiftTest(baseline, STRICT).allowance, [0.0, *(machine.cdf(each) for (each,) in baseline), 1.0]
    steps = [((rank / size - allowance) / (1 - allowance), edges[rank + 1] - edges[rank]) for rank in range(size + 1)]
    rates = (each / 50 for each in range(1, 200))
    rate = max((r for r in rates if sum(chance * math.exp(r * step) for step, chance in steps) <= 1), default=0.0)
    return min(1.0, 2 * MACHINES * HOURS * TESTS_AN_HOUR * math.exp(-rate * HOLD))


def main(what: str, runs: str = "1", processes: str = "4") -> None:
    with Pool(int(processes)) as pool:
        if what == "bounds":
            for size, offset in ((size, offset) for offset in (0, 0.25, 0.5) for size in (FEWEST, MOST)):
                chance = statistics.fmean(pool.starmap(bound, [(size, offset, seed) for seed in range(2000)]))
                print(f"baseline {size}, offset {offset}: {chance:.1e}", flush=True)
            return
        if what == "alarms":
            cases = [
                (case, size, seed)
                for case in (*NOISES, *UNEQUAL)
                for size in (FEWEST, MOST)
                for seed in range(int(runs))
            ]
            for each, (held, share, longest) in zip(cases, pool.imap(_campaign, cases), strict=True):
                print(f"{each!s:26} held {held:3} of {MACHINES}, draws {share:.2%}, longest test {longest}", flush=True)
            return
        for case, size in ((case, size) for case in NOISES for size in (FEWEST, MOST)):
            cells = []
            for deviations in (2, 3, 100):
                delays, found = zip(
                    *pool.starmap(delay, [(case, size, deviations, seed) for seed in range(1000)]), strict=True
                )
                delays = tuple(sorted(delays))
                cells.append(
                    f"{deviations}: {statistics.median(delays):.0f}, p90 {delays[900]:.0f}, firm {sum(found) / 10:.1f}%"
                )
            print(f"{case:10}{size:3} ", " | ".join(cells), flush=True)


def _campaign(case: tuple[str, int, int]) -> tuple[int, float, int]:
    return campaign(*case)


if __name__ == "__main__":
    main(*sys.argv[1:])
