"""A peer that has run out of new structures, in a ring that has too."""

from evoring.peer.consensus.run_state import RunState
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.repeats import STUCK
from evoring.proving.faults import Kill
from evoring.proving.history import Evaluation
from tests.peer.watched import calm, watch


def test_a_last_child_that_is_granted_is_evaluated(monkeypatch):
    """While it was claimed the peer was stuck, and had no room for it. Put off, it made room, and so on for ever."""
    run_breeder, last = Breeder.run, []

    async def run_out(breeder):
        state = breeder._state
        if state.inherited:
            last.append(child := state.inherited[0])
            state.inherited, state.children = [child], {child.id: child}
            breeder._repeats._in_a_row = STUCK
            state.outbox._register.merge(RunState(exhausted=True))
        await run_breeder(breeder)

    monkeypatch.setattr(Breeder, "run", run_out)
    run = watch(calm(peers=1, faults=(Kill(at_s=1, for_s=1, victims=(0,)),), duration_s=4))
    assert last[0].id.hex() in {each.id for each in run.history.all(Evaluation)}
