"""Damage may take the config from a disk and leave the rest. Without a roster, the peer then knows no segments."""

from msgspec.structs import replace

from evoring.peer.consensus import stored
from evoring.peer.storage import meta
from evoring.proving.faults import Kill
from tests.peer.watched import calm, events, watch


def test_a_peer_that_has_entries_and_no_config_resumes():
    def look(stage, machines):
        if not machines[1].processes:
            meta.delete(machines[1].medium.connection, stored.CONFIG)

    scenario = calm(peers=4, duration_s=15, faults=(Kill(at_s=8, for_s=3, victims=(1,)),))
    run = watch(replace(scenario, ring=replace(scenario.ring, roster=0)), look)
    assert [event.fields["outcome"] for event in events(run, "restart", peer=1)][:2] == ["new", "resumed"]
