"""A wave of notice on a full core leaves a ring that can go on: journal/bugs/wave-on-starved-cores.md."""

import pytest

from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Leaving
from evoring.peer.membership.members import Wish
from evoring.peer.reconfiguration.next_config import Seen, next_config
from tests.peer.fixtures.notice_on_starved_cores import GRACE_S, STARVED, wave
from tests.peer.watched import events


@pytest.mark.parametrize("notice_s", [15, GRACE_S])
def test_a_ring_on_a_starved_core_needs_no_recovery_after_most_of_it_had_notice(monkeypatch, notice_s):
    run, recoveries = wave(monkeypatch, STARVED, notice_s=notice_s)
    assert not recoveries and events(run, "not_left") and events(run, "finished")


def after_notice(count):
    config, noticed = Config.of_roster(16), range(count)
    seen = Seen(dict.fromkeys(noticed, Wish.LEAVE), *[config.everyone] * 3, peerset.of(noticed))
    return next_config(config, RunState(), seen)


def test_leavers_give_up_their_votes_at_once_if_three_voters_stay():
    assert list(after_notice(13).voters) == [13, 14, 15]
    assert len(after_notice(14).voters) == 16


def test_those_that_stay_may_retire_the_resigned_but_not_finish_without_them():
    config = after_notice(9)
    assert config.may_retire_others(config.staying) and not config.is_larger_side(config.staying)
    assert not config.may_retire_others(peerset.of(range(12)))
    for other in (Leaving.NO, Leaving.DRAINED):
        assert not config.changed(range(9), leaving=other).may_retire_others(config.staying)


def test_a_ring_seldom_needs_recovery_on_a_core_that_is_twenty_times_as_slow():
    """That it ever does is a known issue. Such a core may refuse the audit's reads."""

    def needs_recovery(seed):
        with pytest.MonkeyPatch.context() as patch:
            return bool(wave(patch, 20, must_pass=False, seed=seed)[1])

    assert sum(map(needs_recovery, range(12))) <= 2
