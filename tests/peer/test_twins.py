"""Two processes with one id."""

import pytest
from msgspec.structs import replace

from evoring.peer.rpc.calls import ANYONE, Rpc
from evoring.proving.faults import FullDisk, Start, Twin
from evoring.proving.history import Exit, Launch
from evoring.proving.scenario import load
from tests.peer.watched import calm, watch


def test_a_peer_that_reaches_its_twin_only_through_others_still_learns_that_its_disk_is_full(monkeypatch):
    call = Rpc.call

    def lose(rpc, peer, request, timeout_s, tries=1, address=None):
        is_to_the_twin = peer == ANYONE and (rpc._members.mine.address, address) == ("10.0.1.1:7000", "10.0.1.2:7000")
        return call(rpc, peer, request, timeout_s, tries, "10.0.1.9:7000" if is_to_the_twin else address)

    monkeypatch.setattr(Rpc, "call", lose)
    run = watch(load("twin-on-a-full-disk"))
    assert [each.pid for each in run.history.all(Exit)] == [run.history.all(Launch)[-1].pid]


@pytest.mark.parametrize("seed", range(3))
def test_no_applicant_gives_way_to_a_twin_that_was_named_a_founder_on_a_full_disk(seed):
    full = FullDisk(at_s=1, for_s=20, victims="everyone", twins_only=True)
    faults = full, Twin(at_s=2, victims=(1, 2, 3, 4)), Start(at_s=5, victims=(0,))
    scenario = calm(9, duration_s=20, warm_up=0.0, faults=faults, seed=seed)
    run = watch(replace(scenario, ring=replace(scenario.ring, started=False)))
    twins = {each.pid for each in run.history.all(Launch)[9:]}
    assert len(twins) == 4 and {each.pid for each in run.history.all(Exit) if each.error} == twins


def test_a_peer_whose_disk_has_filled_up_keeps_its_id():
    faults = FullDisk(at_s=2, for_s=4, victims=(1,)), Twin(at_s=5.9, victims=(1,))
    run = watch(calm(4, duration_s=15, faults=faults))
    assert [each.pid for each in run.history.all(Exit) if each.error] == [run.history.all(Launch)[-1].pid]
