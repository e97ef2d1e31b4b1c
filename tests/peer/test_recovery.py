"""Whose word a peer takes when it catches up without a quorum."""

from msgspec.structs import replace

from evoring.peer.membership.config import Config
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import RunState
from evoring.proving.faults import PowerLoss
from tests.peer.watched import calm, evolving, watch


def test_an_answer_is_not_enough_from_a_peer_that_does_not_know_the_new_incarnation(monkeypatch):
    vote, caught_up, is_behind = Register._vote, {}, [False]

    def abstain(register, *arguments, **options):
        votes = vote(register, *arguments, **options)
        return replace(votes, agreed=b"", caught_up=b"") if register._ctx.me == 1 and is_behind[0] else votes

    def look(stage, machines):
        second = int(stage.now() - scenario.warm_up)
        is_behind[0] = 5 <= second < 25
        caught_up[second] = [id for id, node in evolving(machines).items() if node.register.caught_up]

    monkeypatch.setattr(Register, "_vote", abstain)
    scenario = calm(peers=3, duration_s=40, faults=(PowerLoss(at_s=6, for_s=2, victims=(0, 1, 2)),))
    watch(scenario, look, must_pass=False)
    assert (set(caught_up[24]) - {1}, caught_up[39]) == (set(), [0, 1, 2])


def test_a_sole_voter_waits_for_the_members_that_may_have_become_voters():
    founded = Config.of_roster(4).changed([1, 2, 3], voter=False)
    assert RunState().witnesses(founded) == 0b1111
    assert RunState(retired=b"\x04").witnesses(founded) == 0b1011
    assert RunState().witnesses(founded.changed([1], voter=True)) == 0b11
