"""An id whose process was never heard from has not moved to another machine."""

from msgspec.structs import replace

from evoring.peer.reconfiguration.joining import Joining
from evoring.proving.faults import Join, Kill
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_a_newcomer_that_died_before_it_heard_of_its_id_comes_back_to_that_id(monkeypatch):
    granted, deaf = Joining.id.fget, []

    def id(joining):
        if joining._ctx.members.mine.host == "host4" and not deaf:
            deaf.append(joining)
        return None if joining in deaf else granted(joining)

    monkeypatch.setattr(Joining, "id", property(id))
    faults = Join(at_s=1, victims=(4,)), Kill(at_s=5, for_s=15, victims=(4,))
    scenario = calm(4, SMALL, spare=1, duration_s=30, faults=faults)
    members = replace(scenario.search.members, retire_after_s=600)  # a standing order gives every absent id a row
    run = watch(replace(scenario, search=replace(scenario.search, members=members)))
    assert [(each.fields["peer"], each.time > run.zero_s + 20) for each in events(run, "boot", 4)] == [(4, True)]
