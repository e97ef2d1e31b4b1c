"""A `top` at a peer that knows of the finish is exact, though the peer that polls for it may not know yet."""

from msgspec.structs import replace

from evoring.peer.archive.poll import Outcome
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import Stop
from evoring.proving.history import Call
from evoring.proving.scenario import Load
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_the_answer_of_a_hub_that_is_an_epoch_behind_counts_after_its_broadcast(monkeypatch):
    tell = Rpc.tell

    def tell_as_of_the_first_epoch(rpc, peers, request):
        tell(rpc, peers, replace(request, epoch=1) if isinstance(request, Outcome) else request)

    monkeypatch.setattr(Rpc, "tell", tell_as_of_the_first_epoch)
    scenario = calm(5, SMALL, duration_s=15, faults=(Stop(at_s=5),))
    run = watch(replace(scenario, clients=Load(per_second=4, best=0, top=1, get=0, submit=0, zipf=0)))
    finished = events(run, "finished")[-1].time
    tops = [each for each in run.history.all(Call) if each.operation == "top" and each.begin > finished]
    assert len(tops) > 10 and all(each.exact_to for each in tops)
