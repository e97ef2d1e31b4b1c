"""Ordinary events that must not end, stall or slow a call."""

import mmap
import os
import random
import resource
import signal
import sqlite3
import subprocess
import sys
import tempfile
import threading
from contextlib import closing
from pathlib import Path
from types import ModuleType

import joblib
import pytest

import evoring
from evoring import Float, minimize
from evoring.evaluate.checks.noise import FEWEST
from evoring.host.resources import allowed_cores
from evoring.optimize.resuming.fingerprint import Fingerprint
from tests.optimize.fixtures.draws import calls, is_a_draw

QUIET = {"dir": "a", "progress": False}


def test_one_passing_error_does_not_end_a_call_whose_function_holds_a_connection():
    def loss(x):
        if calls() == 10:
            raise ConnectionError
        return (x - table.execute("select 2").fetchone()[0]) ** 2 + random.random()

    threading.Thread(target=(ended := threading.Event()).wait, daemon=True).start()
    with closing(sqlite3.connect(":memory:")) as table:
        search = minimize(loss, Float(0, 5), evaluations=30, workers=1, noisy=True, **QUIET)
    ended.set()
    assert search.evaluations == 30


def test_a_timeout_removes_the_evaluation_s_temporary_directory_and_no_other(tmp_path):
    def loss(x):
        tempfile.mkdtemp(prefix="kept", dir=scratch)
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            Path(folder, "mesh").touch()
            if x == 0.5:
                os.kill(os.getpid(), signal.SIGSTOP)
        return x

    (scratch := tmp_path / "scratch").mkdir()
    with tempfile.TemporaryDirectory(prefix="callers", dir=scratch):
        search = minimize(loss, Float(0, 1), evaluations=4, points=[0.2, 0.5], timeout_s=2, version="1", **QUIET)
        assert search.failures and {each.name[:4] for each in scratch.iterdir()} == {"kept", "call"}


@pytest.mark.parametrize("workers", [1, 2])
def test_libraries_that_ask_joblib_for_the_cores_get_a_worker_s_share(workers, monkeypatch):
    monkeypatch.delenv("LOKY_MAX_CPU_COUNT", raising=False)
    share = min(joblib.cpu_count(), max(1, allowed_cores() // workers))
    search = minimize(lambda x: joblib.cpu_count() + x, Float(0, 0.5), evaluations=2, workers=workers, **QUIET)
    assert int(search.best.fitness) == share


def test_a_call_runs_as_many_workers_as_its_open_files_allow():
    script = "import evoring; print(evoring.minimize(abs, evoring.Float(0, 1), evaluations=40, workers=40).evaluations)"
    limit = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))  # noqa: E731
    done = subprocess.run([sys.executable, "-c", script], preexec_fn=limit, capture_output=True, text=True, timeout=200)
    assert done.stdout == "40\n" and "ulimit" in done.stderr and "starting it again" not in done.stderr


def test_a_search_resumes_although_a_library_refuses_a_structure_after_another():
    """As LightGBM does with a `Dataset` that it has built for larger leaves."""
    first = {}

    def loss(x):
        if is_picky[0] and x != first.setdefault(os.getpid(), x):
            raise ValueError
        return x

    is_picky = mmap.mmap(-1, 1)
    options = {"workers": 1, "version": "1", "points": [0.1, 0.2, 0.3, 0.4], **QUIET}
    minimize(loss, Float(0, 1), evaluations=4, **options)
    is_picky[0] = 1
    assert minimize(loss, Float(0, 1), evaluations=4, **options).evaluations == 4


def test_other_scores_of_the_same_code_name_the_order_of_sets(monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    minimize(lambda x: x, Float(0, 1), evaluations=2, version="1", **QUIET)
    with pytest.raises(evoring.EvoringError, match="PYTHONHASHSEED"):
        minimize(lambda x: x + 1, Float(0, 1), evaluations=4, version="1", **QUIET)


def test_a_program_that_dies_in_each_check_of_old_results_goes_on_searching():
    Path("tune.py").write_text(
        "import os, signal, sys, evoring\n"
        "caller = os.getpid()\n"
        "def loss(x):\n"
        "    if 'EVORING_TRIALS' not in os.environ and os.path.getsize('lives') in (2, 3, 4):\n"
        "        if sys.argv[1] == '8' and not os.path.exists('searched'):\n"
        "            os.kill(caller, signal.SIGKILL)\n"
        "            signal.pause()\n"
        "    if 'EVORING_TRIALS' in os.environ and sys.argv[1] == '8':\n"
        "        open('searched', 'a').close()\n"
        "    return x\n"
        "with open('lives', 'a') as lives:\n"
        "    lives.write('x')\n"
        "evoring.minimize(loss, evoring.Float(0, 1), evaluations=int(sys.argv[1]), workers=1, version='1', dir='a')\n"
    )
    ends = [subprocess.run([sys.executable, "tune.py", budget], timeout=200).returncode for budget in "4888"]
    assert ends == [0, -signal.SIGKILL, -signal.SIGKILL, 0] and evoring.load("a").evaluations == 8


@pytest.mark.parametrize("attempt", range(2))
def test_points_come_before_any_child(attempt):
    def loss(x):
        with open("order", "a") as order:
            order.write("" if is_a_draw() else "p" if x in points else "c")
        return x

    points = [each / 16 for each in range(1, 9)]
    minimize(loss, Float(0, 1), evaluations=12, points=points, workers=1, **QUIET)
    assert Path("order").read_text().startswith("p" * 8 + "c")


def test_a_short_quick_noisy_search_draws_the_smallest_baseline():
    def loss(x):
        with open("draws", "a") as draws:
            draws.write("x" * (is_a_draw() and not os.path.exists("searching")))
        if calls() == 3:
            Path("searching").touch()
        return random.random()

    minimize(loss, Float(0, 1), evaluations=10, workers=1, noisy=True, version="1", **QUIET)
    assert os.path.getsize("draws") <= FEWEST + 8  # with those that show whether the noise is fresh


def test_a_call_says_that_mlflow_loses_its_active_run(monkeypatch, capfd):
    monkeypatch.setitem(sys.modules, "mlflow.tracking.fluent", fluent := ModuleType("fluent"))
    fluent.active_run = object
    minimize(abs, Float(0, 1), evaluations=1, **QUIET)
    assert "parent_run_id" in capfd.readouterr().err


def test_the_fingerprint_of_modules_that_import_each_other_by_name_is_not_cubic(tmp_path, monkeypatch):
    """It counts how often the strings in their code are gone through, as that was once done for each module."""

    class Counted(set):
        def __iter__(self):
            passes.append(1)
            return super().__iter__()

        def __or__(self, other):
            passes.append(1)
            return super().__or__(other)

    class Watched(Fingerprint):
        def _follow(self, *arguments):
            self.strings = Counted(self.strings)
            super()._follow(*arguments)

    count, passes = 40, []
    for at in range(count):
        (path := tmp_path / f"link{at}.py").write_text(f"def f(x):\n    return __import__('link{at + 1}').f(x)\n")
        monkeypatch.setitem(sys.modules, path.stem, module := ModuleType(path.stem))
        module.__file__ = str(path)
        exec(path.read_text(), vars(module))
    prints = Watched(lambda x: __import__("link0").f(x), {}).prints
    assert f"the code of link{count - 1}.f" in prints.sure and len(passes) < 5 * count


def test_a_training_finishes_although_no_process_lives_for_both_a_record_s_repeat_and_the_reference():
    def loss(x):
        if "EVORING_TRIALS" in os.environ:
            (evoring.trial().dir / "weights").touch()
            with open(f"life-{(peer := os.environ['EVORING_PEER_PID'])}", "a") as life:
                if life.write("x") and life.tell() > 1 and len(list(Path().glob("life-*"))) < 5:
                    os.kill(int(peer), signal.SIGKILL)
                    signal.pause()
        return x

    minimize(loss, Float(0, 1), evaluations=1, workers=1, version="1", **QUIET)
    assert len(list(Path().glob("life-*"))) < 5
