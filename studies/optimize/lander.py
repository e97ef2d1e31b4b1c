"""Seconds until a network of 2,132 weights lands, with evoring and with a plain evolution strategy in a process pool.

It needs `gymnasium[box2d]`. The clock runs from the first episode. An answer is the plain strategy's mean, or the
winner that a client reads, and it must have a mean return of 150 in 16 episodes that no search has seen.
"""

import math
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import cache
from pathlib import Path
from typing import Any

import cyclopts

for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(variable, "1")

import gymnasium  # noqa: E402
import numpy as np  # noqa: E402

import evoring  # noqa: E402
from evoring.launch.addresses import reserve  # noqa: E402
from evoring.model.errors import EvoringError  # noqa: E402

LAYERS = (8, 48), (48, 32), (32, 4)
SIZE = sum((inputs + 1) * outputs for inputs, outputs in LAYERS)
TARGET, SURELY = 150, 200  # a search ends once its own figure is at the second
KILL_AT_S, LOOK_EVERY_S = 2.0, 0.2
SEARCH = """
[problem]
factory = "evoring:FunctionProblem"
noisy = true
options = {{ function = "studies.optimize.lander:{}", space = "studies.optimize.lander:space" }}
"""
space = evoring.Array(SIZE)
Answers = Iterator[tuple[float, Any, float]]  # when, the weights, and the search's own figure


@cache
def moon() -> Any:
    return gymnasium.make("LunarLander-v3", max_episode_steps=500)


def episode(weights: Any, seed: int) -> float:
    ends = np.cumsum([count for inputs, outputs in LAYERS for count in (inputs * outputs, outputs)])
    parts = np.split(np.asarray(weights, np.float32), ends[:-1])
    layers = [(parts[2 * at].reshape(shape), parts[2 * at + 1]) for at, shape in enumerate(LAYERS)]
    seen, total, is_over = moon().reset(seed=seed)[0], 0.0, False
    while not is_over:
        for matrix, bias in layers[:-1]:
            seen = np.tanh(seen @ matrix + bias)
        seen, reward, has_ended, is_cut, _ = moon().step(int(np.argmax(seen @ layers[-1][0] + layers[-1][1])))
        total, is_over = total + reward, has_ended or is_cut
    return total


def seeded(weights: Any) -> float:
    return episode(weights, 1000 + evoring.trial().seed)


def unseeded(weights: Any) -> float:
    return episode(weights, int(np.random.default_rng().integers(1000, 2**31)))


def held_out(weights: Any) -> float:
    return statistics.fmean(episode(weights, seed) for seed in range(16))


def plain(seed: int, cores: Sequence[int]) -> Answers:
    """OpenAI-ES with its usual settings: 32 mirrored pairs that share their seeds, a spread of 0.05, Adam at 0.02."""
    rng, began, due_s = np.random.default_rng(seed), time.monotonic(), 1.0
    mean, first, second = rng.normal(0, 0.1, SIZE), np.zeros(SIZE), np.zeros(SIZE)
    with multiprocessing.get_context("fork").Pool(len(cores)) as pool:
        for count in range(1, sys.maxsize):
            steps, seeds = rng.normal(size=(32, SIZE)), rng.integers(1000, 2**31, 32).tolist()
            samples = zip(np.vstack([mean + 0.05 * steps, mean - 0.05 * steps]), seeds * 2, strict=True)
            returns = np.array(pool.starmap(episode, samples, 1))
            ranks = returns.argsort().argsort() / 63
            slope = (ranks[:32] - ranks[32:]) @ steps
            first, second = 0.9 * first + 0.1 * slope, 0.999 * second + 0.001 * slope**2
            mean = mean + 0.02 * first / (1 - 0.9**count) / (np.sqrt(second / (1 - 0.999**count)) + 1e-8)
            if (seconds := time.monotonic() - began) >= due_s:
                due_s = max(seconds + 1, 1.05 * seconds)
                yield seconds, mean, returns.mean()


def ring(function: str, machines: int, cores: Sequence[int]) -> Answers:
    """With several machines, one is killed after two seconds, and stays down."""
    with ExitStack() as stack:
        home, width = Path(stack.enter_context(tempfile.TemporaryDirectory())), len(cores) // machines
        (project := home / "project").mkdir()
        (project / "search.toml").write_text(SEARCH.format(function))
        os.environ["PYTHONPATH"] = os.pathsep.join([os.getcwd(), *filter(None, [os.environ.get("PYTHONPATH")])])

        def command(on: Sequence[int], *words: object) -> subprocess.Popen[bytes]:
            line = "taskset", "-c", ",".join(map(str, on)), sys.executable, "-m", "evoring", *map(str, words)
            quiet = subprocess.DEVNULL
            stack.callback((process := subprocess.Popen(line, cwd=project, stdout=quiet, stderr=quiet)).wait)
            stack.callback(process.terminate)
            return process

        command(cores, "init", "search.toml", "--peers", machines, "--out", run := home / "run.toml").wait()
        listen, http = ([f"127.0.0.1:{reserve('127.0.0.1', 0, stack)}" for _ in range(machines)] for _ in range(2))
        peers = [
            command(
                cores[at * width : (at + 1) * width],
                *("peer", run, "--id", at, "--data", home / str(at), "--listen", listen[at], "--http", http[at]),
                *("--evaluators", width, "--machine", at, "--grace-s", 2, *("--join", listen[0]) * (at > 0)),
            )
            for at in range(machines)
        ]
        client = stack.enter_context(evoring.Client(run, http[0], patience_s=30))
        while not _has_started(client, machines):
            time.sleep(0.02)
        began, latest = time.monotonic(), ""
        while True:
            time.sleep(LOOK_EVERY_S)
            if machines > 1 and time.monotonic() > began + KILL_AT_S:
                peers[-1].kill()
            with suppress(EvoringError):
                winner, seconds = client.winner(), time.monotonic() - began
                is_new = winner.repeats and winner.id != latest
                weights = np.frombuffer(client.weights(winner.id), "<f4") if is_new else None
                latest = winner.id if is_new else latest
                yield seconds, weights, winner.mean if is_new else -math.inf


def _has_started(client: evoring.Client, machines: int) -> bool:
    with suppress(EvoringError):
        client.start(machines)
        return True
    return False


def race(method: str, seed: int, cores: Sequence[int], machines: int, limit_s: float) -> float:
    os.sched_setaffinity(0, cores)
    found = []
    with closing(plain(seed, cores) if method == "plain" else ring(method, machines, cores)) as answers:  # type: ignore[type-var]
        for seconds, weights, figure in answers:
            found += [(seconds, weights)] * (weights is not None and seconds <= limit_s)
            if figure >= SURELY or seconds > limit_s:
                break
    with multiprocessing.get_context("fork").Pool(len(cores)) as pool:
        returns = pool.map(held_out, [weights for _, weights in found], 1)
    print(method, *(f"{at:.0f}:{each:.0f}" for (at, _), each in zip(found, returns, strict=True)), file=sys.stderr)
    return next((at for (at, _), each in zip(found, returns, strict=True) if each >= TARGET), math.inf)


def main(
    *methods: str, cores: int = 4, machines: int = 1, seeds: int = 5, first_seed: int = 0, limit_s: float = 75
) -> None:
    """A method is plain, seeded or unseeded. As many seeds run at once as there are cores for."""
    every = sorted(os.sched_getaffinity(0))
    places = [every[at : at + cores] for at in range(0, len(every) - cores + 1, cores)]
    for method in methods:
        seconds = list[float]()
        while (first := len(seconds)) < seeds:
            with ProcessPoolExecutor(len(places)) as pool:
                cases = zip(range(first_seed + first, first_seed + seeds), places, strict=False)
                seconds += [
                    each.result() for each in [pool.submit(race, method, *case, machines, limit_s) for case in cases]
                ]
        print(
            f"{method}, {cores} cores: {statistics.median(seconds):.1f} s", *(f"{each:.1f}" for each in sorted(seconds))
        )


if __name__ == "__main__":
    cyclopts.run(main)
