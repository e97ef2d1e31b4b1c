"""On full cores a heartbeat is late, and the peers that wait for it must not each make a token."""

import asyncio

from msgspec.structs import replace

from evoring.peer.membership.placement import ring_order
from evoring.peer.rpc.health import MAX_SLACK_S, Health
from evoring.peer.termination.token import LAP, Token, TokenRing
from evoring.proving.faults import Partition
from tests.peer.fixtures.true_reasons import SMALL
from tests.peer.watched import calm, events, watch


def test_a_lost_token_is_replaced_by_one_peer_though_no_answer_comes_in_time(monkeypatch):
    pass_on, hear = TokenRing._pass, TokenRing.hear

    async def lose_the_first(ring, mark, arrived):
        if mark.identity[0] == 1 and mark.hops == 3:
            ring.held = None
        else:
            await pass_on(ring, mark, arrived)

    def hear_late(ring, heartbeat):
        asyncio.get_running_loop().call_later(3.0 * (heartbeat.mark.identity[0] > 1), hear, ring, heartbeat)
        return True

    monkeypatch.setattr(Health, "is_crowded", True)
    monkeypatch.setattr(Health, "slack_s", 1.0)
    monkeypatch.setattr(TokenRing, "_pass", lose_the_first)
    monkeypatch.setattr(TokenRing, "hear", hear_late)
    monkeypatch.setattr(TokenRing, "_on_defer", lambda *_: None)
    run = watch(calm(24, SMALL, warm_up=0, duration_s=25, settle_s=1))
    assert len(events(run, "token_replaced")) == 1


def test_the_last_peer_of_the_ring_still_makes_one_in_time_if_it_is_cut_off(monkeypatch):
    monkeypatch.setattr(Health, "is_crowded", True)
    monkeypatch.setattr(Health, "slack_s", MAX_SLACK_S)
    cut = Partition(at_s=5, for_s=25, victims=(last := ring_order(24)[-1],))
    run = watch(calm(24, SMALL, warm_up=0, duration_s=30, settle_s=1, faults=(cut,)), must_pass=False)
    assert events(run, "token_replaced", last)[0].time - run.zero_s - 5 < 20


def test_a_copy_that_is_laps_behind_is_dropped_though_it_runs_in_front_of_the_token(monkeypatch):
    """No peer on the copy's way has held the token, so only the heartbeats show that it has gone further."""
    pass_on = TokenRing._pass

    async def double_it_once(ring, mark, arrived):
        if mark.hops == 1:
            there = (mark.travel % LAP + 6) % 24
            copy = replace(mark, travel=2 * LAP + there, hops=2)
            ring._ctx.rpc.call(ring_order(24)[there], Token(copy, None), 1.0)
            mark = replace(mark, travel=mark.travel + 10 * LAP, hops=100)
        await pass_on(ring, mark, arrived)

    monkeypatch.setattr(TokenRing, "_pass", double_it_once)
    run = watch(calm(24, SMALL, warm_up=0, duration_s=15, settle_s=1))
    late = [each.fields["hops"] for each in events(run, "token_pulse") if each.time > run.zero_s + 8]
    assert min(late) > 100
    assert not events(run, "token_replaced")
