"""Draws that several peers make where one would do."""

import itertools
from random import Random

from evoring import Result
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
