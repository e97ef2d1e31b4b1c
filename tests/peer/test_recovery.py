"""Whose word a peer takes when it catches up without a quorum."""

from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.proving.faults import PowerLoss
from tests.peer.watched import calm, evolving, watch


def caught_up_by_second(monkeypatch, scenario, abstainer, abstains_in, must_pass=True):
    vote, caught_up, abstains = Register._vote, {}, [False]

    def abstain(register, *arguments, **options):
        votes = vote(register, *arguments, **options)
        return replace(votes, agreed=b"", caught_up=b"") if register._ctx.me == abstainer and abstains[0] else votes

    def look(stage, machines):
        second = int(stage.now() - scenario.warm_up)
        abstains[0] = second in abstains_in
        caught_up[second] = [id for id, node in evolving(machines).items() if node.register.caught_up]

    monkeypatch.setattr(Register, "_vote", abstain)
    watch(scenario, look, must_pass=must_pass)
    return caught_up


def test_an_answer_is_not_enough_from_a_peer_that_does_not_know_the_new_incarnation(monkeypatch):
    scenario = calm(peers=3, duration_s=40, faults=(PowerLoss(at_s=6, for_s=2, victims=(0, 1, 2)),))
    caught_up = caught_up_by_second(monkeypatch, scenario, 1, range(5, 25), must_pass=False)
    assert (set(caught_up[24]) - {1}, caught_up[39]) == (set(), [0, 1, 2])


def test_a_sole_voter_waits_for_the_members_that_may_have_become_voters():
    founded = Config.of_roster(4).changed([1, 2, 3], voter=False)
    assert RunState().must_answer(founded) == peerset.of(range(4))
    assert RunState(retired=b"\x04").must_answer(founded) == peerset.of([0, 1, 3])
    assert RunState().must_answer(founded.changed([1], voter=True)) == peerset.of([0, 1])


def test_a_voter_that_returns_after_a_long_wait_is_asked_until_it_agrees(monkeypatch):
    faults = PowerLoss(at_s=1, for_s=1, victims=(0, 1)), PowerLoss(at_s=1, for_s=40, victims=(2,))
    scenario = calm(peers=3, stop=StopRules(evaluations_per_peer=2), duration_s=52, faults=faults)  # so no news comes
    caught_up = caught_up_by_second(monkeypatch, scenario, 2, range(40, 46))
    assert {0, 1} <= set(caught_up[50])
