"""Two processes with one id."""

from evoring.peer.rpc.calls import ANYONE, Rpc
from evoring.proving.history import Exit, Launch
from evoring.proving.scenario import load
from tests.peer.watched import watch


def test_a_peer_that_reaches_its_twin_only_through_others_still_learns_that_its_disk_is_full(monkeypatch):
    call = Rpc.call

    def lose(rpc, peer, request, timeout_s, tries=1, address=None):
        is_to_the_twin = peer == ANYONE and (rpc._members.mine.address, address) == ("10.0.1.1:7000", "10.0.1.2:7000")
        return call(rpc, peer, request, timeout_s, tries, "10.0.1.9:7000" if is_to_the_twin else address)

    monkeypatch.setattr(Rpc, "call", lose)
    run = watch(load("twin-on-a-full-disk"))
    assert [each.pid for each in run.history.all(Exit)] == [run.history.all(Launch)[-1].pid]
