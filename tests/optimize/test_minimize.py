"""`minimize` and `maximize` on real rings: from this process, from scripts, and from a notebook's kernel."""

import math
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from jupyter_client.manager import start_new_kernel

import evoring
from evoring import Choice, Float, Int
from evoring.launch.folder import RingFolder
from evoring.model.files import load_search
from tests.optimize.fixtures.draws import is_a_draw
from tests.ring.harness import until

EXAMPLES = Path(__file__).parents[2] / "examples"
SPACE = {"x": Float(-10, 10), "n": Int(0, 50)}
LOGGING = """
import evoring, functools, os, time

@functools.cache
def pause(depth):
    return pause(depth - 1) if depth else 0.02

def make(target):
    def loss(p):
        time.sleep(pause(1))
        with open(os.devnull if "EVORING_CHECK" in os.environ else "calls", "a") as calls:
            print((p["x"] - target) ** 2, file=calls)
        return (p["x"] - target) ** 2
    return loss

def go(evaluations):
    return evoring.minimize(make(2), {"x": evoring.Float(-10, 10)}, evaluations=evaluations, workers=2, dir="run")
"""


def calls():
    return [float(line) for line in Path("calls").read_text().split()] if Path("calls").exists() else []


@contextmanager
def script(text):
    Path("script.py").write_text(text)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([sys.executable, "script.py"], process_group=0, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_search_gives_its_results_and_gives_them_again():
    def gain(p):
        return evoring.Result(-((p["x"] - 2) ** 2) - abs(p["n"] - 7), metrics={"twice": 2 * p["n"]})

    handler = signal.getsignal(signal.SIGINT)
    search = evoring.maximize(gain, SPACE, evaluations=600, peers=3, workers=3)
    assert search.best.structure == {"x": pytest.approx(2, abs=0.1), "n": 7}
    assert search.evaluations >= 600
    assert signal.getsignal(signal.SIGINT) is handler
    table = search.dataframe()
    assert list(table.columns) == ["id", "fitness", "params.x", "params.n", "metrics.twice"]
    assert table.fitness.is_monotonic_decreasing and table.id[0] == search.best.id
    assert evoring.maximize(gain, SPACE, evaluations=600, peers=3) == search
    assert not any(b"cloudpickle" in path.read_bytes() for path in search.dir.rglob("*") if path.is_file())


def test_a_changed_search_is_refused_by_name_and_the_folder_is_unharmed():
    def make(target):
        return lambda p: abs(p["x"] - target)

    with ThreadPoolExecutor(1) as thread:  # not only the main thread may search
        first = thread.submit(evoring.minimize, make(1), SPACE, evaluations=30, workers=1, dir="run").result()
    for optimize, function, space, options, complaint in [
        (evoring.minimize, make(2), SPACE, {}, "function's target"),
        (evoring.minimize, lambda p: 0, SPACE, {}, "'function' is"),
        (evoring.minimize, make(1), SPACE | {"n": Int(0, 51)}, {}, r"space\.n.*high=51.*high=50"),
        (evoring.maximize, make(1), SPACE, {}, "direction"),
    ]:
        with pytest.raises(evoring.EvoringError, match=complaint):
            optimize(function, space, **{"evaluations": 30, "dir": "run"} | options)
    assert evoring.load("run") == first
    further = evoring.minimize(make(1), SPACE, evaluations=first.evaluations + 60, workers=1, dir="run")
    assert further.evaluations >= first.evaluations + 60 and further.best.fitness <= first.best.fitness
    assert evoring.minimize(make(1), SPACE, evaluations=10, workers=1, dir="run") == further


@pytest.mark.filterwarnings("error")
def test_a_noisy_function_is_refused_until_it_is_declared():
    def loss(p):
        return os.urandom(1)[0] + time.time() % 1

    with pytest.raises(evoring.EvoringError, match="noisy=True"):
        evoring.minimize(loss, SPACE, evaluations=100, workers=1)
    search = evoring.minimize(loss, SPACE, evaluations=100, workers=1, noisy=True)
    assert len(search.history()) >= search.evaluations >= 100  # and it warns of no lost rows
    assert len(os.listdir("runs")) == 1


def test_the_leaders_of_a_noisy_function_are_evaluated_again_once():
    def loss(p):
        with open("calls", "a") as file:
            print(p["x"] if is_a_draw() and os.getpid() != caller else "inf", file=file)
        return abs(p["x"]) + random.SystemRandom().gauss(0, 0.5)

    caller = os.getpid()
    search = evoring.minimize(loss, SPACE, evaluations=400, workers=1, noisy=True, dir="run")
    _, *of_leaders = sorted(Counter(x for x in calls() if x < math.inf).values(), reverse=True)  # after the baseline
    assert search.reevaluated and sum(of_leaders) in range(36, 41) and not Path("run/reevaluated.json").exists()
    assert search.standard_error == search.reevaluated[0].standard_error > 0
    made = len(calls())
    assert evoring.minimize(loss, SPACE, evaluations=400, workers=1, noisy=True, dir="run") == search
    assert evoring.load("run") == search and len(calls()) - made in range(12, 61, 12)  # only the folder's check
    more = evoring.minimize(loss, SPACE, evaluations=400, workers=1, noisy=True, dir="run", reevaluations=1000)
    winner = more.reevaluated[0]
    assert more.top == search.top and search.top[0].fitness < winner.mean - 0.3
    assert (more.best.id, more.best.structure, more.best.fitness) == (winner.id, winner.structure, winner.mean)
    assert more.dataframe().loc[0, ["id", "mean"]].tolist() == [winner.id, winner.mean]
    assert winner.mean == pytest.approx(abs(winner.structure["x"]), abs=5 * winner.standard_error)


def test_infeasible_structures_are_no_failures_and_metrics_may_be_text():
    def loss(p):
        if p["x"] < 0:
            raise evoring.Infeasible("negative")
        return evoring.Result(p["x"], metrics={"note": "fine"})

    search = evoring.minimize(loss, SPACE, evaluations=100, workers=2)
    assert search.failures == 0 and search.best.fitness >= 0
    assert set(search.dataframe()["metrics.note"]) == {"fine"}
    history = search.history()
    assert len(history) == search.evaluations and history.fitness.min() == search.best.fitness
    assert ((history.outcome == "infeasible") == (history["params.x"] < 0)).all() and search.reevaluated == []


def test_values_keep_their_types_in_the_function_the_result_and_the_tables():
    def loss(p):
        assert type(p["size"]) is np.int64 and type(p["shape"]) is tuple
        return np.array(p["pick"](p["span"]) + (p[3] is not None) + ("depth" not in p["model"]))

    space = {
        "span": Choice([(1, 2), (3, 4)]),
        3: Choice([None, 3]),
        "size": Choice(np.array([16])),
        "pick": Choice([min, max]),
        "shape": (Int(4, 4), "a"),
        "model": Choice([{"depth": Int(2, 2)}, {}]),
    }
    search = evoring.minimize(loss, space, evaluations=16, workers=1)
    best = {"span": (1, 2), 3: None, "size": np.int64(16), "pick": min, "shape": (4, "a"), "model": {"depth": 2}}
    assert repr(search.best.structure) == repr(best) and not search.failures
    assert repr(evoring.load(search.dir).best.structure) == repr(best | {"pick": "min"})
    for table in (search.dataframe(), search.history().sort_values("fitness")):
        assert repr(table.filter(like="params").iloc[0].drop("params.shape.0").to_dict()) == repr(
            {"params.span": (1, 2), "params.3": None, "params.size": 16, "params.pick": min}
            | {"params.shape.1": "a", "params.model.depth": 2}
        )


def test_a_version_stands_for_the_function():
    first = evoring.minimize(lambda p: p["x"], SPACE, evaluations=20, workers=1, dir="run", version="1")
    assert evoring.minimize(lambda p: p["x"] + 0, SPACE, evaluations=20, dir="run", version="1") == first


@pytest.mark.parametrize(
    ("function", "options", "complaint"),
    [
        (len, {}, "when to stop"),
        (len, {"n_trials": 5}, "no option n_trials"),
        (len, {"evaluations": 0}, "evaluations"),
        (len, {"evaluations": 5, "workers": "many"}, "workers"),
        (SPACE, {"evaluations": 5}, "takes a function"),
    ],
)
def test_a_wrong_call_is_refused_and_leaves_no_folder(function, options, complaint):
    with pytest.raises(evoring.EvoringError, match=complaint):
        evoring.minimize(function, SPACE, **options)
    assert os.listdir() == []


@pytest.mark.parametrize("evaluations", [3, 1000])
def test_a_function_that_always_fails_raises(evaluations, capsys):
    with pytest.raises(evoring.EvoringError):
        evoring.minimize(lambda p: p["y"], SPACE, evaluations=evaluations, workers=1)
    assert capsys.readouterr().err.count("KeyError: 'y'") == 1


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_a_script_without_a_main_guard_stops_cleanly_and_goes_on_to_a_larger_budget(how):
    with script(LOGGING + "go(400)") as process:
        until(lambda: len(calls()) > 30, "some evaluations")
        os.killpg(process.pid, how)
        output = process.communicate()[0]  # the launcher holds the pipe until the peers have stopped
    assert not RingFolder(Path("run")).any_running()
    assert ("stopped and saved" in output) == (how == signal.SIGINT)
    so_far = evoring.load("run")
    assert 0 <= len(calls()) - so_far.evaluations <= 2  # one may have been under way in each worker
    assert min(each.fitness for each in (so_far.best, *so_far.unchecked)) <= min(calls()[:-2])

    with script(LOGGING + "go(450)") as process:
        assert process.wait() == 0, process.stdout.read()
    search = evoring.load("run")
    assert 450 <= search.evaluations <= len(calls()) <= 455
    assert search.best.fitness == min(calls())


def test_a_module_that_searches_when_imported_searches_once():
    Path("model.py").write_text(
        "import evoring\ndef loss(x): return x\nprint('call', file=open('searches', 'a'), flush=True)\n"
        "evoring.minimize(loss, evoring.Float(0, 1), evaluations=5, workers=1)"
    )
    with script("import model") as process:
        assert "5/5" in process.communicate()[0] and process.returncode == 0
    assert Path("searches").read_text() == "call\n"


def test_a_notebook_shows_a_failure_at_once_and_resumes_after_an_interrupt():
    manager, client = start_new_kernel()
    shown = []

    def cell(code):
        def hear(message):
            shown.append(message["content"].get("text", ""))

        return client.execute_interactive(code, output_hook=hear, timeout=120)["content"]

    try:
        cell("import evoring, time\nclass Limit:\n    x = 5")
        cell("def loss(x):\n    time.sleep(0.02)\n    assert x < Limit.x  # marked\n    return abs(x - 2)")
        go = "search = evoring.minimize(loss, evoring.Float(-10, 10), evaluations={}, workers=2)"
        with ThreadPoolExecutor(1) as thread:
            endless = thread.submit(cell, go.format(10**6))
            try:
                until(lambda: "x < Limit.x  # marked" in "".join(shown) and "/1,000,000" in "".join(shown), "the bar")
                time.sleep(0.5)
            finally:
                manager.interrupt_kernel()
        assert endless.result()["ename"] == "KeyboardInterrupt"
        assert cell(go.format(300) + "\nassert search.best.fitness < 1 and search.failures")["status"] == "ok"
        assert len(os.listdir("runs")) == 1
        cell("import logging, math\nlogging.basicConfig(level='INFO')\nmath.tau = 3")
        cell("def loss(x):\n    print('printed')\n    logging.info('logged')\n    return abs(x - math.tau)")
        assert cell(go.format(100) + "\nassert abs(search.best.structure - 3) < 0.3")["status"] == "ok"
        assert "logged" in "".join(shown) and "printed" in "".join(map(Path.read_text, Path().glob("runs/*/*.log")))
    finally:
        client.stop_channels()
        manager.shutdown_kernel(now=True)


def test_the_same_function_and_space_run_from_a_search_file():
    search_file = EXAMPLES / "function" / "search.toml"
    assert load_search(search_file).islands.parents > 2
    command = [sys.executable, "-m", "evoring", "run", search_file, "--peers", "2", "--dir", "run"]
    subprocess.run(command, check=True)
    assert evoring.load("run").best.structure == {"x": pytest.approx(2, abs=0.01), "n": 7, "kind": "b"}


def test_the_scikit_learn_example():
    text = (EXAMPLES / "tune_model.py").read_text().replace("evaluations=100", "evaluations=8, workers=2")
    with script(text) as process:
        output = process.communicate()[0]
    assert process.returncode == 0, output
    assert "params.C" in output
