"""What `history` calls missing is exactly what the count stands for and no file has, whatever the sessions did."""

import asyncio
import shutil
from random import Random
from types import SimpleNamespace

import pytest

from evoring.host.history.folder import find, sizes
from evoring.host.history.log import HistoryLog
from evoring.model.gaps import Count
from evoring.model.history import DESCENT, History, Store
from evoring.peer.island_replication.manifest import SESSIONS_KEPT
from evoring.peer.orders import Evaluate, Failed
from evoring.peer.search.state import State
from tests.peer.watched import context


class Process:
    def __init__(self, log, session, *versions):
        self.log, self.session = log, session
        ctx = context(
            members=SimpleNamespace(mine=SimpleNamespace(incarnation=session)),
            sign=1.0,
            rng=Random(session),
            session=session,
            began=session,
            wall_clock=float,
            me=0,
            history=log,
        )
        outbox = SimpleNamespace(saved=list, lost_elites=list, cut=None, note_cut=lambda cut: None, unrepeated={})
        outbox.withholds = lambda id: False
        self.state = State(ctx, outbox)
        for version in versions:
            self.state.merge(version)

    def make(self, count, has_rows=True):
        for _ in range(count):
            self.state.count_failure(output := Failed(0, "raised", "", 0.0))
            if has_rows:
                job = Evaluate.one(0, bytes(16), b"{}", (), peer=0)
                self.log.add(job, output, self.state.evaluations, self.session, self.state.made)
        return self.state.snapshot(())

    @property
    def count(self):
        return Count(self.state.evaluations, self.session, self.state.made)


def missing(folder, story, is_member=True, limit_bytes=1e9):
    async def tell():
        log = HistoryLog(folder, limit_bytes)
        count = story(lambda *arguments: Process(log, *arguments))
        await log.sizes()
        log.close()
        return count

    count = asyncio.run(tell())
    store = Store("here", lambda: sizes(folder), lambda name: find(folder, name)[name])
    history = History([store], {0: count} if is_member else {}, count.evaluations)
    list(history)
    return history.missing


@pytest.mark.parametrize("is_member", [True, False])
@pytest.mark.parametrize("after", [0, 5])
def test_a_hand_over_is_no_gap_in_the_history(tmp_path, after, is_member):
    def story(start):
        old = start(1)
        new, handed_over = start(2, old.make(10)), old.make(20)
        new.make(10)
        new.state.merge(handed_over)
        new.make(after)
        return new.count

    assert missing(tmp_path, story, is_member) == 0


@pytest.mark.parametrize("is_member", [True, False])
def test_rolled_back_rows_stand_in_for_none_that_a_hand_over_lacks(tmp_path, is_member):
    def story(start):
        crashed = start(1)
        saved, _ = crashed.make(10), crashed.make(20)
        new = start(3, saved)
        new.make(5)
        new.state.merge(start(2, saved).make(20, has_rows=False))
        new.make(5)
        return new.count

    assert missing(tmp_path, story, is_member) == 20


def test_a_count_from_before_a_hand_over_is_judged_as_it_was(tmp_path):
    def story(start):
        old = start(1)
        new = start(2, old.make(10))
        new.make(4, has_rows=False)
        new.make(1)
        count = new.count
        new.state.merge(old.make(20))
        return count

    assert missing(tmp_path, story) == 4


@pytest.mark.parametrize("seed", range(10))
def test_every_lost_row_is_counted_across_more_sessions_than_a_state_lists(tmp_path, seed):
    rng, lost = Random(seed), []

    def work(process):
        process.make(rng.randrange(5))
        lost.append(rng.randrange(3))
        return process.make(lost[-1], has_rows=False)

    def story(start):
        saved = start(1).make(3)
        for session in range(2, 6 * SESSIONS_KEPT, 2):
            process = start(session + 1, saved)
            if rng.random() < 0.3:
                work(process)
                process.state.merge(work(start(session, saved)))
            saved, count = work(process), process.count
            process.make(rng.randrange(4))  # a crash undoes these
        return count

    assert missing(tmp_path, story) == sum(lost)


def test_a_late_state_adds_its_failures_and_is_no_gap(tmp_path):
    def story(start):
        first = start(1)
        saved, late = first.make(3), first.make(20)
        for session in range(2, 3 * SESSIONS_KEPT):
            saved = start(session, saved).make(1)
        process = start(100, saved, late)
        process = start(101, process.make(1), late)
        assert process.state.evaluations == process.state.failures == 3 * SESSIONS_KEPT + 22
        return process.count

    assert missing(tmp_path, story) == 0


@pytest.mark.parametrize("is_member", [True, False])
def test_no_row_counts_twice_once_a_descent_has_gone_for_room(tmp_path, is_member):
    """Another holder may still have rows from before it. In a restored run, every old peer is a former member."""

    def story(start):
        crashed = start(1)
        crashed.make(40, has_rows=False)
        saved, _ = crashed.make(30), crashed.make(5)
        (process := start(2, saved)).make(10)
        return process.count

    count, folder = [], tmp_path / "history"
    assert missing(folder, lambda start: count.append(story(start)) or count[0], is_member) == 40
    (descent,) = folder.glob(f"*{DESCENT}")
    descent.unlink()
    assert missing(folder, lambda _: count[0], is_member) == 40


def test_descents_go_with_the_rows_that_make_room(tmp_path):
    def restart(start):
        return start(2, start(1).make(1)).count

    def go_on(start):
        (process := start(3)).make(20_000)
        return process.count

    def descents():
        return [name for name in sizes(tmp_path) if name.endswith(DESCENT)]

    assert missing(tmp_path, restart) == 0 and descents()
    assert missing(tmp_path, go_on, limit_bytes=20_000) > 0 and not descents()


@pytest.mark.parametrize("is_member", [True, False])
@pytest.mark.parametrize("turns_up", [True, False])
def test_work_that_a_crash_took_from_the_count_too_is_missing_once(tmp_path, is_member, turns_up):
    def story(start):
        crashed = start(1)
        saved, _, last = crashed.make(10), crashed.make(5), crashed.make(20, has_rows=False)
        new = start(2, saved)
        new.state.record_descent(undone=[last.manifest.version])
        new.make(5)
        if turns_up:
            new.state.merge(last)
        return new.count

    assert missing(tmp_path, story, is_member) == 20


def test_an_old_segment_that_outlives_a_later_one_is_no_sign_of_a_crash(tmp_path):
    idle, busy = tmp_path / "idle", tmp_path / "busy"

    async def work():
        process = Process(log := HistoryLog(busy, 20_000), 1)
        process.make(100)
        await log.sizes()
        shutil.copytree(busy, idle)
        process.make(20_000)
        await log.sizes()
        log.close()
        return process.count

    count = asyncio.run(work())
    stores = [Store("", lambda f=f: sizes(f), lambda name, f=f: find(f, name)[name]) for f in (idle, busy)]
    history = History(stores, {0: count}, count.evaluations)
    rows = list(history)
    assert rows[0].number == 1 and history.notes == [f"{20_100 - len(rows):,} rows were rotated away: peer 0"]


@pytest.mark.parametrize("lost", [0, 3])
def test_two_lines_of_a_former_member_are_both_set_against_its_credit(tmp_path, lost):
    def story(start):
        backup = start(1).make(10)
        adopted, restored = start(2, backup), start(3, backup)
        adopted.make(20)
        restored.make(8 - lost)
        restored.make(lost, has_rows=False)
        return Count(10 + 20 + 8)

    assert missing(tmp_path, story, is_member=False) == lost
