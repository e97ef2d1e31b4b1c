"""Copies, exports and counts."""

from evoring.proving.faults import Leave
from tests.known_issues.verdict import demand, known
from tests.peer.test_losing_side import SIZE, reunite
from tests.peer.test_recover import insist
from tests.peer.test_uncounted_losses import ORDER, plan


@known("the floor of a losing side's smaller archive outlives the reunion")
def test_every_rank_is_exact_again_after_a_mistaken_recover():
    tops = []

    async def then(stage, machines):
        tops.append(await insist(machines[0], "top", SIZE))

    reunite(("configure", {"archive.size": 5}), then)
    demand(tops[0].exact_to == SIZE, f"{tops[0].exact_to} of {SIZE} are exact")


@known("nobody counts what was archived while some members were already away")
def test_recover_counts_the_losses_of_a_majority_that_went_in_two_steps():
    lost = plan(Leave(at_s=12, victims=tuple(ORDER[:4])), Leave(at_s=35, victims=(ORDER[6],))).lost
    demand(not lost.uncounted, lost)
