"""A result is not given up for migrants that a crash may take away."""

from evoring import Result
from evoring.model.candidate import canonical, structure_id
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import Kill
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch


class Scripted:
    def __init__(self):
        self.fitnesses = []

    def random(self, rng):
        return [self.fitnesses.pop() if self.fitnesses else 1.0, rng.getrandbits(40)]

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        return Result(structure[0])


def test_a_resumed_state_has_a_result_that_only_unsaved_migrants_had_outdone():
    problem, best_two = Scripted(), []

    def look(stage, machines):
        if node := evolving(machines).get(0):
            best_two[:] = [each.fitness for each in node.state.islands.members(0)[:2]]
            if round(stage.now(), 1) == 4.0:
                problem.fitnesses = [90.0]
            if round(stage.now(), 1) == 8.1:  # after a commit
                for n in range(3):
                    assert node.state.islands.add_migrant(
                        seal(structure_id([80.0, n]), canonical([80.0, n]), (), Result(80.0))
                    )
            if round(stage.now(), 1) == 8.4:
                problem.fitnesses = [50.0]
            if round(stage.now(), 1) == 8.9:
                machines[0].take_down("kill")

    settings = {"islands": IslandSettings(count=1, population=4, lookahead=1), "archive": ArchiveSettings(size=1)}
    faults = (Kill(at_s=8, for_s=1, victims=(0,)),)  # which launches it again
    run = watch(calm(1, **settings, workload=Shape(cost_s=0.1), warm_up=1, faults=faults), look, 0.1, problem, False)
    assert 50.0 in [each.fitness for each in run.history.all(Evaluation)]
    assert events(run, "restart")[-1].fields["outcome"] == "resumed"
    assert best_two == [90.0, 50.0]
