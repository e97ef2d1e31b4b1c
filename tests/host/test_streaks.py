"""Calls that touch nothing share one watch. The first that touches something is judged as any other."""

import asyncio
import contextlib
import mmap
import os

import pytest

from evoring.evaluate.watch.turns import Turns
from tests.host.fixtures.changed_project import LIBC, NO_FANOTIFY, user
from tests.host.fixtures.evaluator import evaluate, job
from tests.host.fixtures.working_folder import a_pool, before_any_python, home, is_held_for, outcome  # noqa: F401
from tests.host.support import on_uvloop, until

# ruff: noqa: F811

COUNTS = (
    "p = os.sys.modules['evoring.evaluate.watch.project'].Project; self.judged = []; "
    "p._judge = lambda *each, plain=p._judge: self.judged.append(1) or plain(*each)"
)
JUDGED = "len(self.judged)"
NATIVE = "c.read(d := c.open(b'a', 0), b := bytes(2), 1), c.close(d), b[:1]"


async def in_a_streak(pool):
    judged = [await outcome(pool, JUDGED) for _ in range(8)]
    assert judged[-4] == judged[-1]


@on_uvloop
async def test_no_call_is_judged_in_a_streak_and_it_begins_again_after_a_touch(home):
    with a_pool(home, COUNTS) as pool:
        await in_a_streak(pool)
        before = await outcome(pool, f"time.sleep(0.05), {JUDGED}")
        assert await outcome(pool, f"open('a').read(), {JUDGED}") == before < await outcome(pool, JUDGED)
        await in_a_streak(pool)


@pytest.mark.parametrize("setting", ["", NO_FANOTIFY], ids=["fanotify", "inotify"])
@pytest.mark.parametrize("read", ["open('a').read()", NATIVE, "shell('cat ?')", "c.system(b'cat a > /dev/null')"])
@on_uvloop
async def test_an_edit_is_in_no_score_although_a_streak_has_begun_since(home, monkeypatch, setting, read):
    before_any_python(home, monkeypatch, setting)
    with a_pool(home, f"{LIBC}; {COUNTS}") as pool:
        await in_a_streak(pool)
        user(home, "printf 2 > a")
        await in_a_streak(pool)
        assert is_held_for("a", await outcome(pool, read))


@on_uvloop
async def test_a_look_for_a_file_that_is_gone_is_in_no_score(home):
    with a_pool(home, COUNTS) as pool:
        assert await outcome(pool, "open('a').read()") == 1
        await in_a_streak(pool)
        user(home, "rm a")
        assert is_held_for("a", await outcome(pool, "os.access('a', 0)"))


@on_uvloop
async def test_a_read_whose_events_another_thread_has_taken_ends_the_streak(home):
    with a_pool(home, f"{LIBC}; {COUNTS}") as pool:
        user(home, "printf 2 > a")
        await in_a_streak(pool)
        assert is_held_for("a", await outcome(pool, f"x := [{NATIVE}][-1], time.sleep(0.2), x"))


@pytest.mark.parametrize("is_busy", [False, True])
@on_uvloop
async def test_another_gets_its_turn_during_a_streak(home, is_busy):
    turns = Turns(str(home))
    with a_pool(home, COUNTS) as pool:
        await in_a_streak(pool)
        if is_busy:  # for longer than the test may take, and with no wait for an order
            pool.submit([job(100 + at, "time.sleep(0.1), 1") for at in range(1500)])
            await pool.outputs()
        entering = asyncio.create_task(asyncio.to_thread(turns.enter, True, contextlib.nullcontext))
        await until(entering.done)
        os.close(turns.descriptor)


MAPS = "import mmap; self.data = mmap.mmap(os.open('a', 0), 0, prot=1); self.own = open('own', 'w+')"


@pytest.mark.parametrize("is_mapped", [False, True], ids=["write", "mapping"])
@on_uvloop
async def test_data_that_stays_mapped_ends_no_streak_until_it_is_edited(home, is_mapped):
    with (
        (home / "a").open("r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        a_pool(home, f"{MAPS}; {COUNTS}") as pool,
    ):
        await in_a_streak(pool)
        assert await outcome(pool, "self.data[:]") == 1
        (mapping if is_mapped else file).write(b"2")
        assert is_held_for("a", await outcome(pool, "self.data[:]"))


@pytest.mark.parametrize(
    "command",
    [
        "printf 2 > data/in/x",
        "echo > data/in/new",
        "rm data/in/x",
        "echo > data/db-wal",
        "ln -sfn v2 link",
        "mv data old",
    ],
)
@on_uvloop
async def test_inputs_that_are_no_longer_walked_are_seen_to_change(home, monkeypatch, command):
    setting = "import evoring.evaluate.watch.declared as d; d.SETTLED_NS, d.WALK_EVERY_NS = 0, 10**12"
    before_any_python(home, monkeypatch, setting)
    user(home, "mkdir -p data/in v1 v2; printf 1 | tee data/in/x data/db v1/x; touch data/db-wal v2/x; ln -s v1 link")
    walks = "s = os.sys.modules['evoring.evaluate.project.snapshot']; self.walks = []; "
    walks += "s.walk = lambda *each, plain=s.walk: self.walks.append(1) or plain(*each)"
    with a_pool(home, walks, inputs=("data", "link")) as pool:
        counts = [await outcome(pool, "len(self.walks)") for _ in range(5)]
        user(home, command)
        await evaluate(pool, "1")
        assert counts[2] == counts[4] < await outcome(pool, "len(self.walks)")


@on_uvloop
async def test_a_line_in_an_open_log_ends_no_streak_unless_the_problem_can_read_it(home):
    with a_pool(home, f"self.log = open('rows', 'a'); {COUNTS}") as pool:
        judged = [await outcome(pool, f"print(1, file=self.log), {JUDGED}") for _ in range(8)]
        assert judged[-4] == judged[-1]
        await outcome(pool, "setattr(self, 'reader', open('rows')), 1")
        await in_a_streak(pool)
        assert await outcome(pool, f"print(1, file=self.log), {JUDGED}") < await outcome(pool, JUDGED)


@on_uvloop
async def test_an_edit_by_a_writer_that_stays_is_in_no_score(home):
    with a_pool(home, f"{LIBC}; {COUNTS}") as pool, (home / "a").open("r+b", buffering=0) as file:
        await in_a_streak(pool)
        file.write(b"2")
        await in_a_streak(pool)
        assert is_held_for("a", await outcome(pool, "open('a').read()"))
