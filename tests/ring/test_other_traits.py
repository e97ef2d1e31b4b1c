"""A machine or an edit that keeps the first objective, and changes another figure. The third objective is a time."""

import os

from tests.ring.fixtures.fitness import PROBLEM, edit, search_of
from tests.ring.fixtures.other_traits import AIMS, EVALUATE
from tests.ring.harness import evoring, refusal, until

FIGURES = "objective 2", "niche.0", "the violation"


def test_machines_and_edits_are_held_to_every_figure_that_repeats(tmp_path, new_ring):
    search = search_of(project := tmp_path / "project", PROBLEM + EVALUATE)
    search.write_text(search.read_text().replace("[problem]", AIMS))
    edit(project, "shape.py", "WRONG = ''")
    ring = new_ring(search, 1)
    ring.start()
    ring.await_evaluations(0, 5)
    edit(project, "shape.py", "WRONG = 'objective 2'")
    assert "for objective 2, which was" in refusal("update", "--same-fitness", *ring.at)
    edit(project, "shape.py", "WRONG = ''")
    *wrong, right = ring.add(4)
    ring.boot(right)
    for peer, figure in zip(wrong, FIGURES, strict=True):
        ring.boot(peer, env=os.environ | {"STALE": figure})
    for peer, figure in zip(wrong, FIGURES, strict=True):
        assert ring.processes[peer].wait(60) == 2 and not ring.events(peer, "applying")
        assert f"for {figure}, which was" in ring.events(peer, "fitness_differs")[0]["message"]
    until(lambda: ring.events(right, "joined"), "the right machine to join")
    edit(project, "shape.py", "WRONG = 'nothing'")
    assert "changes shape.py" in evoring("update", "--same-fitness", *ring.at).stdout


def test_a_machine_may_measure_a_time_that_is_a_thousand_times_longer(tmp_path, new_ring):
    timed = EVALUATE.replace("time.time_ns() % 999_983", "(1e6 + time.time_ns() % 999_983) * (1000 if wrong else 1)")
    search = search_of(project := tmp_path / "project", PROBLEM + timed)
    search.write_text(search.read_text().replace("[problem]", f"{AIMS}\ntolerance = 0"))
    edit(project, "shape.py", "WRONG = ''")
    ring = new_ring(search, 1)
    ring.start()
    ring.boot(*ring.add(1), env=os.environ | {"STALE": "it has no GPU"})
    until(lambda: ring.events(1, "joined") or ring.events(1, "fitness_differs"), "its check")
    assert ring.events(1, "joined")
