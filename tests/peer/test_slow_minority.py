"""Peers that are well do not wait for a minority on poor links, or for an overload that is over."""

from msgspec.structs import replace

from evoring.peer.archive.writes import Keep
from evoring.peer.consensus.best import ReadBest
from evoring.peer.rpc.calls import Rpc
from evoring.peer.rpc.health import MAX_SLACK_S, Health
from evoring.proving.history import Call
from evoring.proving.scenario import Load
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, evolving, watch


def test_a_reader_does_not_wait_out_slow_hubs_because_half_of_the_links_are_poor(monkeypatch):
    """Such links raise the slack, as the median round trip is theirs."""
    reply = Rpc._reply
    monkeypatch.setattr(Rpc, "_reply", lambda rpc, to, *rest: to.kind == ReadBest.__name__ or reply(rpc, to, *rest))
    monkeypatch.setattr(Health, "slack_s", 3.0)
    scenario = calm(7, SMALL, duration_s=20)
    run = watch(replace(scenario, clients=Load(per_second=4, best=0.5, top=0.5, get=0, submit=0, zipf=0)))
    reads = [each for each in run.history.all(Call) if each.operation == "best" and each.begin > run.zero_s + 5]
    assert len(reads) > 20 and 2 < max(each.end - each.begin for each in reads) < 7


def test_copies_that_an_overload_lost_are_made_again_as_soon_as_it_is_over(monkeypatch):
    state, held_up, reply, slack_s = {"time": 0.0}, set(), Rpc._reply, Health.slack_s.fget

    def is_overloaded():
        return 5 < state["time"] < 11

    def lose(rpc, to, *rest):
        if not (to.kind == Keep.__name__ and is_overloaded()):
            reply(rpc, to, *rest)

    def look(stage, machines):
        state["time"] = stage.loop.time()
        waiting = {id for node in evolving(machines).values() for id in node.outbox.records}
        held_up.update(waiting if is_overloaded() else ())
        if waiting & held_up:
            state["until"] = state["time"]

    monkeypatch.setattr(Rpc, "_reply", lose)
    monkeypatch.setattr(Health, "slack_s", property(lambda health: MAX_SLACK_S if is_overloaded() else slack_s(health)))
    watch(calm(8, SMALL, duration_s=25), look, 0.1, must_pass=False)
    assert len(held_up) > 5 and state["until"] < 11 + 3
