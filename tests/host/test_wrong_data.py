"""What was made on wrong data is of no use once the data is right: neither a report nor a checkpoint."""

import os

import pytest

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Evaluated
from tests.host.fixtures import trial as trial_fixtures
from tests.host.fixtures.changing_inputs import PROBLEM, a_pool, put, through
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import job
from tests.host.fixtures.wrong_data import (
    READS,
    REPORTING,
    cut_short,
    home,  # noqa: F401
    last_with_own_files,
    resumed,
)
from tests.host.support import a_run, on_uvloop

# ruff: noqa: F811


@on_uvloop
@pytest.mark.parametrize("earlier", [100, 3])
async def test_reports_prune_only_those_with_the_same_data(home, monkeypatch, earlier):
    monkeypatch.setattr(trial_fixtures, "PROBLEM", REPORTING)
    for value, skill in ((earlier, 3), (3, 2)):
        put(home, value)
        with trial_fixtures.a_pool(home, prune=True, prune_after=1) as pool:
            last = await trial_fixtures.outcome(pool, skill=skill)
    assert isinstance(last, Evaluated) == (earlier != 3)


@on_uvloop
async def test_checkpoints_are_held_to_every_byte_of_a_large_file(home):
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'Path("data", "large").read_bytes()[300_000]'))
    for value in (5, 1):
        (home / "data" / "large").write_bytes(bytes(300_000) + bytes([value]) + bytes(8_000_000))
        os.utime(home / "data" / "large", (1e9, 1e9 + value))
        if value == 5:
            await cut_short(home)
    assert await resumed(home) == (3, 0)


@on_uvloop
async def test_a_named_file_that_a_program_reads_and_rewrites_costs_the_checkpoints_once(home):
    rewrites = 'os.system("cat last.txt; date +%N | tee " + "last.txt"); saved.write_text'
    (home / "sum.py").write_text(PROBLEM.replace("saved.write_text", rewrites))
    (home / "last.txt").write_text("none")
    await cut_short(home)
    await cut_short(home)
    assert await resumed(home) == (3, 1)


@on_uvloop
@pytest.mark.parametrize("reads", ['open("data/value", "r+").read()', 'os.popen("cat data/val*").read()'])
@pytest.mark.parametrize("inputs", [(), ("data",)], ids=["snapshot", "declared"])
async def test_checkpoints_of_wrong_data_are_not_resumed_however_it_is_read(home, reads, inputs):
    reports = "trial.report(step, total)\n            if total < 0"
    (home / "sum.py").write_text(PROBLEM.replace(READS, reads).replace("if total < 0", reports))
    marks = tuple(f"hold-{step}" for step in (1, 2, 3))
    problem = ProblemSettings(factory="sum:Sum", directory=str(home), inputs=inputs, outputs=marks)
    (home / "sum.py").write_text((home / "sum.py").read_text().replace('f"at-', f'f"{home}/at-'))
    run = with_snapshot(a_run(problem=problem))
    with a_pool(home, pinned=run) as pool:
        pool.submit([job(waits=True)])
        await through(home, 5)
    put(home, 1)
    assert await resumed(home, run) == (3, 0)


@on_uvloop
async def test_checkpoints_are_held_to_data_that_is_opened_for_update(home):
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'open(Path("data", "value"), "r+").read()'))
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await through(home, 5)
    put(home, 1)
    assert await resumed(home) == (3, 0)


@on_uvloop
async def test_checkpoints_are_held_to_named_data_that_another_program_reads(home):
    (home / "sum.py").write_text(PROBLEM.replace(READS, 'os.popen("cat " + "data/value").read()'))
    put(home, 5)
    await cut_short(home)
    put(home, 1)
    assert await resumed(home) == (3, 0)


@on_uvloop
async def test_a_worker_that_has_listed_a_folder_before_holds_checkpoints_to_its_present_files(home):
    lists = 'sum(int(each.read_text()) for each in Path("data").iterdir())'
    (home / "sum.py").write_text(PROBLEM.replace(READS, lists))
    await cut_short(home)
    with a_pool(home) as pool:
        pool.submit([job(2)])
        await collect(pool, 1)
        (home / "data" / "value").rename(home / "data" / "more")
        put(home, 1)
        for step in (1, 2, 3):
            (home / f"hold-{step}").unlink()
        pool.submit([job(waits=True)])
        (output,) = await collect(pool, 1)
    assert output.record.fitness == 6


UNWATCHED_SCRIPT = """
import os, signal, sys
os.kill(os.getppid(), signal.SIGSTOP)  # the worker does not look again before it is killed
with open(sys.argv[1], "w") as saved:
    saved.write("1 " + open("da" + "ta/val" + "ue").read())
os.mkdir(sys.argv[2])
"""


@on_uvloop
async def test_a_checkpoint_is_held_to_a_file_that_a_script_read_just_before_the_kill(home):
    command = f'[sys.executable, "first.py", str(saved), "{home}/at-1"]'
    run = f'import subprocess, sys; os.path.exists("{home}/hold-1") and subprocess.run({command})'
    (home / "first.py").write_text(UNWATCHED_SCRIPT)
    (home / "sum.py").write_text(PROBLEM.replace("done, total =", run + "; done, total ="))
    await cut_short(home)
    put(home, 2)
    assert await resumed(home) == (6, 0)


@on_uvloop
@pytest.mark.parametrize(("command", "steps_kept"), [("wc rows", 0), ("echo >> rows; sleep 2", 1)])
async def test_a_named_file_that_grows_long_after_the_kill_is_a_log_only_if_it_grew_before(home, command, steps_kept):
    (rows := home / "rows").write_text("1\n")
    (home / "sum.py").write_text(PROBLEM.replace("done, total =", f"os.system({command!r}); done, total ="))
    await cut_short(home)
    with rows.open("a") as file:
        file.write("2\n")
    os.utime(rows, (later := rows.stat().st_mtime + 60, later))
    assert await resumed(home) == (3, steps_kept)


@on_uvloop
async def test_a_report_that_is_made_on_an_edited_file_of_the_snapshot_is_no_rival(home):
    (home / "sum.py").write_text(REPORTING)
    run = with_snapshot(a_run(problem=ProblemSettings("sum:Steps", directory=str(home), prune=True, prune_after=1)))
    with a_pool(home, pinned=run) as pool:
        for value in (100, 1):
            put(home, value)
            pool.submit([job(skill=value)])
            (output,) = await collect(pool, 1)
            assert isinstance(output, Evaluated) == (value == 1)


@on_uvloop
async def test_a_file_to_which_a_command_sends_its_output_costs_no_checkpoints(home):
    rewrites = 'os.system("date +%N > " + "last.txt"); saved.write_text'
    (home / "sum.py").write_text(PROBLEM.replace("saved.write_text", rewrites))
    (home / "last.txt").write_text("none")
    await cut_short(home)
    assert await resumed(home) == (3, 1)


@on_uvloop
@pytest.mark.parametrize("earlier", [100, 3])
async def test_a_report_on_wrong_data_is_no_rival_although_the_other_files_differ(home, monkeypatch, earlier):
    last = await last_with_own_files(home, monkeypatch, REPORTING, (earlier, 3, "one"), (3, 2, "other"))
    assert isinstance(last, Evaluated) == (earlier != 3)
