"""Code and data that change under an evaluation, or between its checkpoint and its resumption."""

import contextlib
import itertools
import os
import signal
import time
from types import SimpleNamespace

import pytest

from evoring.evaluate.checks.check import Check, Passes
from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.search import ProblemSettings, Reference
from evoring.peer.orders import COMPLAINT, WITHDRAWN, Evaluated, Failed
from tests.host.support import a_run, on_uvloop, until
from tests.host.test_evaluator import collect
from tests.host.test_trial import job

SECONDS = itertools.count(1)
PROBLEM = """
import os, time
from pathlib import Path
import evoring

class Sum:
    random = breed = print

    def evaluate(self, job, parents):
        trial = evoring.trial()
        saved = trial.dir / "state"
        done, total = map(int, saved.read_text().split()) if saved.exists() else (0, 0)
        for step in range(done + 1, 4):
            total += int(Path("data", "value").read_text()) * 1
            saved.write_text(f"{step} {total}")
            if job.get("restless"):
                os.system(f"echo 1 > data/value; touch -d @{time.time()} data/value")
            if total < 0:
                raise getattr(evoring, job.get("raises", ""), ValueError)("no")
            while job.get("waits") and os.path.exists(f"hold-{step}"):
                os.makedirs(f"at-{step}", exist_ok=True)
                time.sleep(0.01)
        return evoring.Result(total, metrics={"resumed": done})
"""


@pytest.fixture
def home(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "sum.py").write_text(PROBLEM)
    put(tmp_path, 1)
    return tmp_path


def put(home, value):
    (home / "draft").write_text(str(value))
    os.utime(home / "draft", (1e9, 1e9 + next(SECONDS)))
    (home / "draft").rename(home / "data" / "value")


@contextlib.contextmanager
def a_pool(home, is_checked=False, pinned=None):
    """`pinned` is a run with a snapshot."""
    settings = pinned.problem if pinned else ProblemSettings(factory="sum:Sum", directory=str(home))
    workspace = Workspace(pinned or a_run())
    run = a_run(problem=settings, reference=Reference(structure="{}", fitness=3.0))
    network = SimpleNamespace(address="here", host="here", send=None, attach=lambda *_: None)
    check = Check(run, network, [], lambda *_, **__: None, (Passes(), Samples()), lambda _: None, False)
    process = WorkerProcess(settings, workspace.environment | {"EVORING_TRIALS": str(home / "trials")})
    identity = process.wait_until_loaded()
    with contextlib.closing(WorkerPool([process], identity, home / "spool", check if is_checked else None)) as pool:
        yield pool
    workspace.close()


async def through(home, *values):
    """The evaluation has read the first value; it reads each further one in a step of its own, and waits."""
    for step, value in enumerate(values, 1):
        await until((home / f"at-{step}").exists)
        put(home, value)
        (home / f"hold-{step}").unlink()
    await until((home / f"at-{len(values) + 1}").exists)


def hold(home):
    for step in (1, 2, 3):
        (home / f"hold-{step}").touch()


@on_uvloop
@pytest.mark.parametrize(
    ("change", "expected"), [("none", (3, 2)), ("copy", (3, 2)), ("data", (3, 0)), ("code", (6, 0))]
)
async def test_checkpoints_are_resumed_only_with_the_code_and_data_that_made_them(home, change, expected):
    hold(home)
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await through(home, 5 if change == "data" else 1)
    if change != "none":
        put(home, 1)
    (home / "sum.py").write_text(PROBLEM.replace("* 1", "* 2" if change == "code" else "* 1  # as before"))
    for step in (2, 3):
        (home / f"hold-{step}").unlink()
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        (output,) = await collect(pool, 1)
    assert (output.record.fitness, output.record.open().metrics["resumed"]) == expected


@on_uvloop
async def test_data_that_is_wrong_for_a_part_of_an_evaluation_is_in_no_result(home):
    hold(home)
    with a_pool(home, is_checked=True) as pool:
        pool.submit([job(waits=True)])
        await through(home, 5, 1)
        (home / "hold-3").unlink()
        (output,) = await collect(pool, 1)
    assert output.record.fitness == 3


@on_uvloop
async def test_a_file_that_changes_under_every_evaluation_costs_no_result(home):
    with a_pool(home, is_checked=True) as pool:
        pool.submit([job(number, restless=number) for number in range(1, 7)])
        assert [type(each) for each in await collect(pool, 6)] == [Evaluated] * 6


@on_uvloop
@pytest.mark.parametrize("raises", ["Infeasible", "Pruned", ""])
async def test_an_outcome_without_a_fitness_waits_for_the_check_too(home, raises):
    with a_pool(home, is_checked=True) as pool:
        pool.submit([job(1)])
        await collect(pool, 1)
        put(home, -1)
        pool.submit([job(2, raises=raises)])
        assert (await pool.outputs())[0].job == COMPLAINT  # the reference fails
        put(home, 1)
        while not (outputs := [each for each in await pool.outputs() if each.job == 2]):
            pass
    assert outputs[0].record.fitness == 3


@on_uvloop
async def test_a_second_try_does_not_resume_behind_the_failure(home):
    (home / "sum.py").write_text(PROBLEM.replace("if total < 0", "if step == 3"))
    with a_pool(home) as pool:
        pool.submit([job(1), job(2), job(3)])
        assert [type(each) for each in await collect(pool, 3)] == [Failed] * 3


@on_uvloop
async def test_an_evaluator_that_is_killed_during_notice_keeps_its_checkpoints(home):
    (home / "sum.py").write_text(PROBLEM + "\nPath('pid').write_text(str(os.getpid()))\n")
    hold(home)
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await through(home)
        pool.give_notice(time.monotonic() + 60, is_hurried=False)
        os.kill(int((home / "pid").read_text()), signal.SIGKILL)
        (output,) = await collect(pool, 1)
        assert (output.error, pool.ended_trials) == (WITHDRAWN, []) and list(home.glob("trials/*/files/state"))
