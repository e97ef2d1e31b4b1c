"""Retired voters excuse a ring that is not back to normal only if they make the lost disks a majority."""

import pytest
from msgspec.structs import replace

from evoring.model.search import ProblemSettings
from evoring.proving.check.elites import check_elites
from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import awaits_an_operator
from evoring.proving.faults import Kill, Leave, Recover, Retire, Stop
from evoring.proving.history import Call
from tests.peer.fixtures.lost_disks import ring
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


def test_a_calm_ring_may_refuse_its_niches_only_until_recover():
    """The backups are from after the finish, so no lost leader excuses anything."""
    restored = Kill(at_s=25, for_s=3, victims=(0, 1, 2), disk="old", old_by_s=3)
    scenario = ring(4, Stop(at_s=5), restored, Recover(at_s=55, victims=(3,)))
    search = replace(scenario.search, problem=ProblemSettings(niches=(3, 3)))
    clients = replace(scenario.clients, per_second=0.1, elites_per_second=1)
    run = watch(replace(scenario, search=search, clients=clients))
    facts = Facts(run.history)
    refused = [each for each in facts.calls("niches") if each.status == 503]
    assert any(facts.is_calm(each.begin - 10, each.end) for each in refused)

    later = facts.ended + 11
    run.history.add(replace(refused[-1], begin=later, end=later))
    assert [each.time for each in check_elites(Facts(run.history)).breaches] == [later]
