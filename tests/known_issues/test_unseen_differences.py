"""A difference between two machines that the check of fitness does not show."""

import os

from tests.host.fixtures.working_folder import a_pool, home, outcome  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.fitness import PROBLEM, edit, search_of
from tests.ring.fixtures.other_traits import AIMS, EVALUATE
from tests.ring.harness import until


@known("it cannot be told from a measured time on a faster machine")
def test_a_machine_is_refused_if_an_objective_that_varies_is_a_thousand_times_smaller_there(tmp_path, new_ring):
    evaluate = EVALUATE.replace("999_983", "999_983 / (1000 if wrong else 1)")
    search = search_of(project := tmp_path / "project", PROBLEM + evaluate)
    search.write_text(search.read_text().replace("[problem]", f"{AIMS}\ntolerance = 0"))
    edit(project, "shape.py", "WRONG = ''")
    ring = new_ring(search, 1)
    ring.start()
    ring.await_evaluations(0, 5)
    ring.boot(*ring.add(1), env=os.environ | {"STALE": "unit"})
    until(lambda: ring.events(1, "joined") or ring.events(1, "fitness_differs"), "its check")
    demand(not ring.events(1, "joined"), "it has joined")
