"""A peer that has said `done` evaluates nothing more, though it crashes before that report is saved (P5)."""

import asyncio

from evoring import Result
from evoring.peer.termination.finish import Termination
from evoring.proving.faults import Kill
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, watch


class Few:
    size = 5

    def random(self, rng):
        return [rng.randrange(self.size)]

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        return Result(structure[0])


def test_a_peer_that_has_run_out_stays_so_when_it_has_forgotten_what_it_tried(monkeypatch):
    problem, wind_down, ring = Few(), Termination._wind_down, []

    async def crash_when_done(termination):
        await wind_down(termination)
        if problem.size == 5:
            problem.size = 10  # as if its memory of the ids were lost
            asyncio.get_running_loop().call_soon(ring[0].take_down, "power_loss")

    def look(stage, machines):
        ring[:] = machines

    monkeypatch.setattr(Termination, "_wind_down", crash_when_done)
    faults = (Kill(at_s=15, for_s=1, victims=(0,)),)  # which launches it again
    run = watch(calm(1, workload=Shape(cost_s=0.1), duration_s=25, faults=faults), look, problem=problem)
    assert len(events(run, "restart")) == 2
    assert len(run.history.all(Evaluation)) == 5
