"""`evoring.trial().seed`."""

import evoring
from evoring.model.search import ProblemSettings, Run
from evoring.results.reevaluate import evaluators

PROBLEM = """
import os
import evoring

class Seeded:
    random = breed = print

    def evaluate(self, structure, parents):
        seed = evoring.trial().seed
        if (child := os.fork()) == 0:
            os._exit(evoring.trial().seed != seed)
        assert os.waitpid(child, 0)[1] == 0, "a fork has another seed"
        return evoring.Result(float(seed))
"""


def test_every_evaluation_of_one_structure_has_a_seed_of_its_own_in_fresh_evaluators_too(tmp_path):
    (tmp_path / "seeded.py").write_text(PROBLEM)
    problem = ProblemSettings(factory="seeded:Seeded", directory=str(tmp_path), noisy=True)

    def seeds():
        with evaluators(Run(run_id="a", api_token="a", problem=problem), 2) as evaluate:
            return [each.fitness[0] for each in evaluate([(bytes(16), 0)] * 10)]

    drawn = seeds() + seeds()
    assert len(set(drawn)) == 20 and all(0 <= seed < 2**31 for seed in drawn)


def test_a_plain_call_has_a_seed_too():
    trial = evoring.trial()
    assert trial.seed == trial.seed != evoring.trial().seed
