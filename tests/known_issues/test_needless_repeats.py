"""Draws and repeats that several peers make where one would do, and a contest that is not held again."""

import itertools
from random import Random

from evoring import Result
from evoring.peer.winner import budget
from evoring.peer.winner.contest import Arm, Contest
from evoring.proving.faults import Partition
from evoring.proving.history import Evaluation
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.evaluator_check import Flat, old_run  # noqa: F401


@known("whichever peer is the lowest one up draws a whole baseline, even if it is so only for a moment")
def test_a_peer_that_is_cut_off_before_there_is_a_baseline_goes_on_searching(ring, old_run):  # noqa: F811
    class Noisy(Flat):
        rng = Random(0)

        def evaluate(self, structure, parents):
            return Result(self.rng.gauss())

    def longest_pause(*faults):
        run, stopped = ring(
            lambda *_: 0, peers=3, cost_s=1.5, duration_s=150, noisy=True, problem=Noisy(), faults=faults
        )
        assert not stopped
        ends = sorted(each.end for each in run.history.all(Evaluation) if each.peer == 2)
        return max(later - end for end, later in itertools.pairwise(ends))

    assert longest_pause() < 20
    demand((pause := longest_pause(Partition(at_s=10, for_s=10, victims=(2,)))) < 20, pause)


@known("a contest that was dropped counts as held")
def test_a_contest_that_a_stop_cut_short_is_made_up_for_once_the_run_goes_on():
    first = Contest(arms=(Arm(b""),), repeats=21, evaluations=800)
    assert budget.during_the_run(Contest(), 2800, False)
    at_the_stop = budget.at_the_end(first, budget.Pace(850, 6, 6, 3.0), is_stopped=True)
    demand(at_the_stop or budget.during_the_run(first.ended(), 2800, False), "no contest is due")
