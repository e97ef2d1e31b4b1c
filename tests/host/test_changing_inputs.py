"""Code and data that change under an evaluation, or between its checkpoint and its resumption."""

import os
import signal
import time

import pytest

from evoring.peer.orders import COMPLAINT, WITHDRAWN, Evaluated, Failed
from tests.host.fixtures.changing_inputs import (
    PROBLEM,
    a_pool,
    hold,
    home,  # noqa: F401
    put,
    through,
)
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

# ruff: noqa: F811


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
