import pytest

from evoring.peer.rpc.health import Health
from evoring.proving.faults import Drain
from tests.peer.test_changing_rings import ring
from tests.peer.test_notice import notice
from tests.peer.watched import events, watch


@pytest.mark.parametrize("leaves", [Drain(at_s=15, victims=(2,)), notice([2], at_s=15)], ids=["drain", "notice"])
def test_a_peer_hands_over_though_its_core_is_full(monkeypatch, leaves):
    monkeypatch.setattr(Health, "is_crowded", True)
    run = watch(ring(5, leaves, duration_s=45))
    assert [each.time < 25 for each in events(run, "left", 2)] == [True]
