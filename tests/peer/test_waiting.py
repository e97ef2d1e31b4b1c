"""The ways of waiting, on virtual time."""

import asyncio
import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from evoring.peer.ports import TICK_S, until_tick
from evoring.peer.waiting import AutoResetEvent, Batcher, first_successes, now
from tests.peer.fixtures.waiting import run

NEVER = 1000.0


@pytest.mark.parametrize(
    ("attempts", "needed", "successes", "began_s", "ended_s"),
    [
        ([(1, "a"), (2, "b"), (1, "c")], 2, "ab", [0, 0], 2),
        ([(1, None), (3, "b"), (1, "c"), (1, "d")], 2, "cb", [0, 0, 1], 3),
        ([(NEVER, "a"), (NEVER, "b"), (1, "c"), (1, "d")], 1, "c", [0, 10, 20], 21),
        ([(12, "a"), (5, "b")], 1, "a", [0, 10], 12),
        ([(1, "a"), (2, None)], 2, "a", [0, 0], 2),
        ([], 1, "", [], 0),
    ],
    ids=["no spare", "a failure", "silence costs one hedge", "the slow one still counts", "too few", "none"],
)
def test_attempts_begin_only_when_they_are_needed(attempts, needed, successes, began_s, ended_s):
    began = []

    def attempt(takes_s, result):
        began.append(now())
        future = asyncio.get_running_loop().create_future()
        future.get_loop().call_later(takes_s, future.set_result, result)
        return future

    async def main():
        return await first_successes((attempt(*each) for each in attempts), needed, hedge_s=10), now()

    assert run(main()) == (list(successes), pytest.approx(ended_s, abs=0.01))
    assert began == pytest.approx(began_s, abs=0.01)


def test_a_set_event_is_kept_for_the_next_wait_and_used_once():
    async def main():
        event = AutoResetEvent()
        event.set()
        event.set()
        asyncio.get_running_loop().call_later(7, event.set)
        return [(await event.wait(5), round(now())) for _ in range(3)]

    assert run(main()) == [(True, 0), (False, 5), (True, 7)]


@settings(deadline=None)
@given(st.lists(st.floats(0, 5), min_size=1))
def test_a_shared_round_begins_after_all_whom_it_serves_have_asked(asked_s):
    """A read of the best that joined a ballot already under way could miss a record (P4)."""
    rounds_s = []

    async def work(wishes):
        rounds_s.append(began := now())
        await asyncio.sleep(1.5)
        return began, wishes

    async def ask(rounds, caller):
        await asyncio.sleep(asked_s[caller])
        asked = now()
        began, wishes = await rounds.join(caller)
        assert asked <= began <= asked + 1.01 and caller in wishes

    async def main():
        rounds = Batcher(asyncio.create_task, work, spacing_s=lambda: 1.0)
        await asyncio.gather(*(ask(rounds, caller) for caller in range(len(asked_s))))

    run(main())
    assert len(rounds_s) <= 2 + math.floor(max(asked_s) + 0.01)


@settings(deadline=None)
@given(st.floats(0, 4e9), st.floats(0, 100), st.sampled_from([TICK_S, TICK_S / 2]))
def test_a_wait_ends_on_the_nearest_beat_and_is_never_so_short_as_to_spin(wall_s, about_s, beat_s):
    wait_s = until_tick(wall_s, about_s, beat_s)
    assert math.remainder(wall_s + wait_s, beat_s) == pytest.approx(0, abs=1e-5)
    assert abs(wait_s - max(about_s, beat_s)) <= beat_s / 2 + 1e-9
