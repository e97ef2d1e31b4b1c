"""A name with many addresses leads to the ring, whichever of them the resolver has settled on."""

from evoring.peer.reconfiguration.joining import Joining
from evoring.proving.faults import Join
from tests.peer.watched import calm, events, watch


def test_an_applicant_asks_the_addresses_behind_its_join_address(monkeypatch):
    begin = Joining.__init__

    def with_only_a_name(joining, *arguments):
        begin(joining, *arguments)
        behind, joining._seeds = list(joining._seeds), []
        joining._ctx.behind_seeds = lambda: behind

    monkeypatch.setattr(Joining, "__init__", with_only_a_name)
    assert events(watch(calm(3, spare=1, duration_s=15, faults=(Join(at_s=2, victims=(3,)),))), "joined", 3)
