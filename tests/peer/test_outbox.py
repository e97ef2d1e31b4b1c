"""What an outbox sends while there is no floor, and what its saved cut tells a ring that has lost its floor."""

import asyncio
from types import SimpleNamespace

from evoring import Result
from evoring.model.record import Traits, seal
from evoring.model.search import ArchiveSettings, Search
from evoring.peer.archive.outbox import Outbox
from evoring.peer.consensus.run_state import Floor, RunState
from tests.peer.watched import context


def outbox(floor):
    return Outbox(context(), SimpleNamespace(run_state=RunState(floor=floor)), SimpleNamespace(has=lambda rank: False))


def test_no_list_is_exact_below_a_floor_that_a_restored_state_was_cut_by():
    async def overdue_after_a_rollback():
        after = outbox(Floor(21.0, b"old", 5))
        after.note_cut(outbox(Floor(25.0, b"new", 5)).cut)
        return after.best_overdue()

    assert asyncio.run(overdue_after_a_rollback()) == (25.0, b"new")


def test_without_a_floor_more_is_sent_as_soon_as_the_index_has_the_first():
    async def sent_in_turn():
        ctx = context(run=Search(archive=ArchiveSettings(size=5)), sign=1, members=SimpleNamespace(size=10))
        ctx.config, indexed = SimpleNamespace(spans=range(10)), []
        box = Outbox(ctx, SimpleNamespace(run_state=RunState()), SimpleNamespace(has=indexed.__contains__))
        for number in range(8):
            box.post(seal(number.to_bytes(16), b"1", (), Result(number)))
        for record in (first := list(box.to_send())):
            box.note_delivered(record)
        before = list(box.to_send())
        indexed += map(box.rank, first)
        return [[each.fitness for each in sent] for sent in (first, before, box.to_send())]

    assert asyncio.run(sent_in_turn()) == [[5, 6, 7], [], [2, 3, 4]]


def outrun(check):
    """Calls `check(box, register)` with an outbox whose own results 1 to 6 outdo a floor of 0, on a board of two."""

    async def run():
        ctx = context(run=Search(archive=ArchiveSettings(size=2)), sign=1)
        register = SimpleNamespace(run_state=RunState(floor=Floor(0.0, b"", 2)))
        box = Outbox(ctx, register, SimpleNamespace(has=lambda rank: False))
        for number in (1, 2, 3, 3, 3, 4, 5, 6):
            assert box.bar() == max(0, number - 4)  # an id that comes again counts once
            box.post_own(seal(number.to_bytes(16), b"1", (), Result(number)), waited_s=0.0)
        check(box, register)

    asyncio.run(run())


def test_a_result_that_two_leaderboards_of_own_ones_outdo_is_dropped_and_stays_overdue():
    def check(box, register):
        box.post_own(seal(bytes(16), b"1", (), Result(2.5)), waited_s=10.0)
        assert bytes(16) not in box.records
        assert box.best_overdue() == box.cut.rank == (2.5, bytes(16))

    outrun(check)


def test_own_results_set_no_bar_once_the_floor_has_fallen():
    def check(box, register):
        assert box.bar() == 3
        register.run_state = RunState(floor=Floor(-1.0, b"", 2))
        assert box.bar() == -1

    outrun(check)


def test_a_copied_elite_is_reported_until_the_index_has_it_though_a_newer_result_beats_it():
    async def reported():
        ctx = context(sign=1, has_elites=True, config=SimpleNamespace(spans=range(2)))
        indexed = []
        index = SimpleNamespace(has=indexed.__contains__, is_news=lambda label: label[:2] not in indexed)
        box = Outbox(ctx, SimpleNamespace(run_state=RunState(floor=Floor(9.0, b"", 2))), index)
        copied, newer = (seal(n.to_bytes(16), b"1", (), Result(n), traits=Traits(niche=(0,))) for n in (1, 2))
        box.post(copied)
        box.note_delivered(copied)
        box.post(newer)
        box.prune()
        assert [label.id for label in box.delivered_labels()] == [copied.id]
        indexed.append(box.rank(copied))
        box.release([copied.id])
        assert box.saved() == [newer]

    asyncio.run(reported())
