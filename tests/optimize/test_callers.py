"""A function that works in a plain call gives the same value in the search, or is refused."""

import logging
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import evoring
from evoring import Float
from evoring.model.errors import InvalidInput
from evoring.optimize import task
from studies.optimize import callers

TOGETHER = ["module setting", "patched library", "pickled class", "lock", "open file", "sqlite", "copied generator"]


def test_all_that_a_script_has_set_up_holds(tmp_path, monkeypatch):
    names = [*TOGETHER, "thread-local settings", "alarm", "asyncio", "scikit-learn OpenMP", "scikit-learn n_jobs"]
    parts = "".join(f"{callers.PROGRAMS[name]}\nparts.append(loss)\n" for name in names)
    monkeypatch.setitem(callers.PROGRAMS, "all", f"parts = []\n{parts}loss = lambda x: sum(f(x) for f in parts)")
    verdict, said = callers.outcome_of("all", tmp_path)
    assert verdict == "right" and "fork" not in said, said


@pytest.mark.parametrize(
    ("name", "trouble"),
    [("module's thread pool", "deadlocks"), ("module's connection", "fails"), ("device of one process", "crashes")],
)
def test_what_a_fork_cannot_run_goes_to_new_processes_with_no_failure(name, trouble, tmp_path):
    verdict, said = callers.outcome_of(name, tmp_path)
    assert verdict == "right" and f"the function {trouble} in a fork" in said, said


@pytest.mark.parametrize(
    ("name", "reason"),
    [
        ("script's connection", "cannot be sent"),
        ("caught error", "but 1e+09 in a fork"),
        ("thread pool and patched library", "In a new process it gives"),
    ],
)
def test_what_neither_can_run_is_refused(name, reason, tmp_path):
    verdict, said = callers.outcome_of(name, tmp_path)
    assert verdict.startswith("refused") and reason in verdict, said


@pytest.mark.parametrize("fault", [lambda: 1 / 0, lambda: os._exit(3), lambda: threading.Event().wait()])
def test_a_function_s_own_fault_is_a_failure_though_the_caller_has_threads(fault, capsys):
    def loss(x):
        return fault() if x == 2 else x

    beside = threading.Timer(600, print)
    beside.start()
    try:
        search = evoring.minimize(loss, evoring.Int(0, 2), evaluations=3, workers=3, timeout_s=2)
    finally:
        beside.cancel()
    assert search.best.fitness == 0 and search.failures and "fork" not in capsys.readouterr().err


@pytest.mark.parametrize("penalty", ["number", "number and x", "infeasible", "noisy"])
def test_a_penalty_that_only_forks_give_in_a_part_of_the_space_is_refused(penalty):
    def loss(x):
        noise = random.gauss(0, 0.01) * (penalty == "noisy")
        try:
            return noise + (x * x if x > 1 else pool.submit(pow, x, 2).result(timeout=0.2 if task.inherited else None))
        except TimeoutError:
            if penalty == "infeasible":
                raise evoring.Infeasible from None
            return 1e9 + x * 1e6 * (penalty == "number and x")

    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        for _ in range(2):  # nor does the same call return those scores
            with pytest.raises(evoring.EvoringError, match="in a fork, which lacks this program's other threads"):
                options = {"evaluations": 20, "workers": 2, "dir": "a", "version": "1", "noisy": penalty == "noisy"}
                evoring.minimize(loss, Float(0, 3), points=[0.5, 2.0], **options)
    with pytest.raises(evoring.EvoringError, match="in a fork"):
        evoring.load("a")


def test_scores_that_only_forks_gave_are_not_returned_once_new_processes_have_begun_anew():
    def loss(x):
        """It catches one error of a fork, and dies of another."""
        is_fork = task.inherited is not None
        if is_fork and "EVORING_TRIALS" in os.environ and "EVORING_CHECK" not in os.environ:
            if len(os.listdir("calls")) >= 3:
                os._exit(3)
            Path("calls", str(x)).touch()
        return x - 100 * is_fork

    Path("calls").mkdir()
    beside = threading.Timer(600, print)
    beside.start()
    try:
        found = evoring.minimize(loss, Float(0, 1), evaluations=8, workers=1)
    finally:
        beside.cancel()
    assert found.evaluations == 8 and all(each.fitness == each.structure for each in found.top)


def test_no_draw_is_repeated_and_no_line_is_lost_or_doubled():
    own, modern, legacy = random.Random(0), np.random.default_rng(0), np.random.RandomState(0)
    log = logging.Logger("mine")
    log.addHandler(logging.FileHandler("log", "w"))
    with open("draws", "w+") as draws:
        print("header", file=draws)

        def loss(x):
            print(random.random(), np.random.rand(), own.random(), modern.random(), legacy.rand(), file=draws)
            log.info("called")
            return x

        evoring.minimize(loss, Float(0, 1), evaluations=60, workers=3, noisy=True, reevaluations=20)
    log.handlers[0].close()
    words = Path("draws").read_text().split()
    assert len(set(words)) == len(words) == 1 + 5 * Path("log").read_text().count("called") > 5 * 75


def test_evaluators_share_the_caller_s_memory_and_leave_nothing_behind():
    data = np.ones(25_000_000)

    def loss(x):
        rollup = dict(line.split(":") for line in Path("/proc/self/smaps_rollup").read_text().splitlines()[1:])
        metrics = {"private_kb": int(rollup["Private_Dirty"].split()[0]), "server": os.getppid()}
        return evoring.Result(data.sum() * x, metrics=metrics)

    table = evoring.minimize(loss, Float(0, 1), evaluations=8, workers=2).dataframe()
    assert table["metrics.private_kb"].max() < data.nbytes / 1024 / 2
    assert not Path(f"/proc/{table['metrics.server'][0]:.0f}").exists()


def test_the_death_of_the_fork_server_is_an_error():
    def loss(x):
        if not os.path.exists("killed"):
            Path("killed").touch()
            os.kill(os.getppid(), signal.SIGKILL)
        return x

    with pytest.raises(evoring.EvoringError, match="has died"):
        evoring.minimize(loss, Float(0, 1), evaluations=10**6, workers=1)


def test_the_caller_makes_no_slow_import_while_its_ring_runs(tmp_path):
    script = (
        "import sys, evoring\n"
        "from contextlib import nullcontext\n"
        "from types import SimpleNamespace\n"
        "from evoring.optimize import running\n"
        "begin_the_ring = lambda request: sys.exit(0 if 'evoring.optimize.outcome' in sys.modules else 3)\n"
        "running._launcher = lambda *_: nullcontext(SimpleNamespace(stdin=SimpleNamespace(write=begin_the_ring)))\n"
        "evoring.minimize(lambda x: x, evoring.Float(0, 1), evaluations=1, workers=1)\n"
        "sys.exit(4)\n"
    )
    (tmp_path / "go.py").write_text(script)
    assert subprocess.run([sys.executable, "go.py"], cwd=tmp_path, check=False).returncode == 0


@pytest.mark.parametrize("dir", ["named", None])
def test_what_a_sample_in_the_caller_does_to_the_functions_variables_is_no_other_function(dir):
    seen, peak = [], 1

    def loss(x):
        seen.append(x)
        return abs(x - peak)

    def search(evaluations):
        return evoring.minimize(loss, Float(0, 3), evaluations=evaluations, workers=1, dir=dir)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        first, _, last = map(search, (6, 9, 12))
        assert seen and (last.dir, last.evaluations) == (first.dir, 12)
        peak = 2
        with pytest.raises(InvalidInput, match="another search"):
            evoring.minimize(loss, Float(0, 3), evaluations=15, workers=1, dir=first.dir)
