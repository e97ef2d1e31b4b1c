from evoring.peer.island_replication.messages import Whole
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import Kill
from tests.peer.watched import calm, events, watch


def test_a_first_offer_of_the_islands_that_no_holder_gets_is_soon_made_again(monkeypatch):
    """As when one founder is ready a moment before the others."""
    handle, missed = Rpc._handle, set()

    def miss_the_first(rpc, request, sender, *rest):
        if isinstance(request, Whole) and sender == 0 and rpc not in missed:
            return missed.add(rpc)
        return handle(rpc, request, sender, *rest)

    monkeypatch.setattr(Rpc, "_handle", miss_the_first)
    run = watch(calm(4, warm_up=0, duration_s=15, faults=(Kill(at_s=4, for_s=1, victims=(0,), disk="empty"),)))
    assert [event.fields["outcome"] for event in events(run, "restart", 0)] == ["new", "recovered"]
