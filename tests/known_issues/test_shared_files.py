"""Files through which evaluators spoil each other's scores unnoticed."""

import asyncio
import os

import pytest

from evoring import Float, minimize
from evoring.evaluate.watch import scratch
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import a_pool, home, outcome
from tests.host.support import on_uvloop, until
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.noisy_scratch_file import loss
from tests.optimize.fixtures.unseen_files import NOISY, pytestmark

__all__ = ["home", "pytestmark"]

PAUSE = "[(Path('../paused').mkdir(exist_ok=True), time.sleep(0.01)) for _ in iter(Path('../hold').exists, False)]"
SQL = "__import__('sqlite3').connect('../shared', isolation_level=None).execute"
PREPARED = {  # how a load empties and fills it, and how an evaluation reads it
    "file": ("Path('../shared').write_text('')", "Path('../shared').write_text('1')", "len(open('../shared').read())"),
    "database": (
        f"{SQL}('create table if not exists t(x)'); {SQL}('delete from t')",
        f"{SQL}('insert into t values(1)')",
        f"len({SQL}('select * from t').fetchall())",
    ),
}


async def during_the_pause(folder, pausing, other):
    """Gives the outcomes of both. The pause also ends if the other waits for it."""
    (folder / "hold").mkdir()
    first = asyncio.create_task(pausing)
    await until((folder / "paused").exists)
    await asyncio.wait([second := asyncio.create_task(other)], timeout=20)
    (folder / "hold").rmdir()
    return await first, await second


@known("only the project is watched, and no repeat shows a clash of noisy evaluations")
@on_uvloop
async def test_noisy_evaluations_may_share_a_scratch_file_outside_the_project(home):
    write, read = "Path('../shared').write_text('{}')".format, "open('../shared').read()"
    with a_pool(home, noisy=True) as one, a_pool(home, noisy=True) as other:
        assert await outcome(one, f"{write(1)}, {read}") == 1
        calls = outcome(one, f"{write(1)}, {PAUSE}, {read}"), outcome(other, f"{write(2)}, {read}")
        demand((found := await during_the_pause(home.parent, *calls)) == (1, 2), found)


@known("a claim on a file reaches only one machine")
def test_a_noisy_function_may_share_a_scratch_file_across_machines(monkeypatch):
    """Each evaluator has claims of its own, as a machine does."""
    claim = scratch._claim
    monkeypatch.setattr(scratch, "_claim", lambda path: claim(f"{path} of {os.getpid()}"))
    top = minimize(loss, {"x": Float(1, 2)}, evaluations=8, workers=2, **NOISY).top
    assert len(top) == 8
    demand(not (wrong := [each for each in top if each.fitness != each.structure["x"]]), wrong)


@known("a connection does not show a write, and a load's turn holds only in its own machine's folder")
@pytest.mark.parametrize(("kind", "other_home"), [("database", "project"), ("file", "another machine")])
@on_uvloop
async def test_a_new_evaluator_prepares_nothing_while_another_reads_it(home, kind, other_home):
    empty, fill, read = PREPARED[kind]
    load = f"{empty}; {PAUSE}; {fill}"
    put(home.parent / other_home / "a", "1")
    with a_pool(home, load) as reader, a_pool(home.parent / other_home, load) as failing:
        assert await outcome(reader, read) == await outcome(failing, read) == 1
        _, found = await during_the_pause(home.parent, scores(failing, "1 / 0", "1"), outcome(reader, read))
        demand(found == 1, found)
