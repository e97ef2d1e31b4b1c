"""Retired voters excuse a ring that is not back to normal only if they make the lost disks a majority."""

import pytest

from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import awaits_an_operator
from evoring.proving.faults import Kill, Leave, Retire
from evoring.proving.history import Call
from tests.peer.test_lost_disks import ring
from tests.peer.watched import watch


@pytest.mark.parametrize(("peers", "is_majority"), [(4, True), (6, False)])
def test_only_from_the_retirement_until_recover(peers, is_majority):
    restored = Kill(at_s=15, for_s=3, victims=(0, 1), disk="old", old_by_s=12)
    run = watch(ring(peers, restored, Leave(at_s=15, victims=(2,)), Retire(at_s=27, victims=(2,))))
    facts = Facts(run.history)
    recovered = [call.end for call in run.history.all(Call) if call.operation == "recover"]
    excused = [s for s in range(int(facts.ended - run.zero_s)) if awaits_an_operator(facts, run.zero_s + s)]
    assert bool(excused) == bool(recovered) == is_majority
    assert all(27 <= s < max(recovered) - run.zero_s for s in excused)
