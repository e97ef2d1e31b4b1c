"""What `status` gets wrong about the evaluators' time. See journal/goodput-in-status.md."""

import random

from tests.known_issues.verdict import demand, known
from tests.model.fixtures.alarms import timeline
from tests.peer.fixtures.goodput import under_churn
from tests.ring.harness import PROBLEM, until, write_search

TRAINING = """
import os, evoring

class Training(Hill):
    def evaluate(self, structure, parents):
        trial = evoring.trial()
        done = len(os.listdir(trial.dir))
        for step in range(done + 1, 21 if structure.get("is_long") else 0):
            time.sleep(0.5)
            (trial.dir / str(step)).touch()
            trial.report(step, 1.0)
        return super().evaluate(structure, parents)

    def breed(self, parents, rng):
        return {**super().breed(parents, rng), "is_long": True}
"""


@known("one job of 30 s after hundreds of 0.3 s is just what a block looks like")
def test_the_first_rare_long_jobs_are_not_called_stuck():
    for rng in map(random.Random, range(5)):
        looks = timeline(lambda *_, rng=rng: 30 if rng.random() < 0.005 else 0.3, 600.0)
        demand(not (named := [time for time, look in looks.items() if look]), named)


@known("what a peer did between its last row and its crash is estimated")
def test_goodput_is_within_a_point_while_each_of_six_peers_crashes_every_minute():
    for seed in range(16):  # the first that shows the bug ends the test
        for cost_s in (4.0, 0.2):
            logged, said, _ = under_churn(cost_s, 6, per_minute=1.0, for_s=120, seed=seed)
            demand(abs(said.goodput - logged.share) <= 0.01, (seed, cost_s, said.goodput, logged.share))


@known("an evaluation's seconds are those of its last process")
def test_work_that_is_resumed_from_a_checkpoint_is_not_lost(tmp_path, new_ring):
    search = write_search(tmp_path, population=4)
    (tmp_path / "hill.py").write_text(PROBLEM + TRAINING)
    search.write_text(search.read_text().replace(":Hill", ":Training"))
    ring = new_ring(search, 3)
    ring.start()
    until(lambda: any(each.peer == 2 and each.step >= 14 for each in ring.clients[2].status().in_flight), "a training")
    ring.kill(2)
    ring.boot(2)
    until(lambda: ring.clients[2].this_peer().restart, "its report")
    ring.await_evaluations(2, 2)
    status = ring.clients[2].status()
    demand(status.waste["lost"] * status.evaluator_s < 2, status.waste)
