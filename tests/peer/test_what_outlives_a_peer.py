"""Failed structures, counts of losses and news of leaders must not go with the peer that had them."""

import pytest

from evoring.cli import words
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer import status
from evoring.peer.archive.index import Delivered
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import Drain, Kill, Terminate
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from tests.peer.fixtures.failures import Small, scored
from tests.peer.fixtures.history_copies import SMALL, disks  # noqa: F401
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize(
    "fault",
    [
        Drain(at_s=8, victims=(3,)),
        Kill(at_s=8, for_s=1, victims=(3,)),
        Kill(at_s=8, for_s=1, victims=(3,), disk="empty"),
    ],
    ids=["drain", "kill", "empty disk"],
)
def test_failed_structures_are_tried_again_whatever_becomes_of_their_peer(monkeypatch, fault):
    init = Logged.__init__

    def fail_at_first(logged, problem, cost_s, place, pid, log, now):
        init(
            logged, Small(200, lambda _: place == 3 and 2 < now() < 5 and OSError("away")), cost_s, place, pid, log, now
        )

    monkeypatch.setattr(Logged, "__init__", fail_at_first)
    scenario = calm(
        4, IslandSettings(count=1, population=10), workload=Shape(cost_s=0.3), duration_s=60, faults=(fault,)
    )
    run = watch(scenario, problem=Small(200))
    assert sum(each.fitness is None for each in run.history.all(Evaluation)) > 5
    assert "run out" in events(run, "done", 0)[0].fields["reason"] and scored(run) == set(range(200))


def test_a_peers_losses_are_counted_after_it_has_left():
    faults = Kill(at_s=3, for_s=1, victims=(3,), disk="empty"), Drain(at_s=12, victims=(3,))
    reports = {}

    def look(stage, machines):
        for id, node in evolving(machines).items():
            reports[id] = words.report(status.of_ring(node, None, False), status.of_members(node).members, "")

    run = watch(calm(4, SMALL, duration_s=25, faults=faults), look)
    assert events(run, "left") and events(run, "restart", 3)[-1].fields["outcome"] == "recovered"
    assert all("former members went back to a saved state" in reports[id] for id in range(3))


def test_an_orderly_exit_leaves_a_copy_of_the_latest_history(disks):  # noqa: F811
    faults = (Terminate(at_s=14, for_s=100, victims=(3,)),)
    seen = {}

    def look(stage, machines):
        if machines[3].processes:
            seen["own"] = machines[3].processes[0].peer and machines[3].processes[0].peer.node.ctx.history
        elif "rows" not in seen and seen.get("own"):
            copies = [files for history, files in disks.items() if history is not seen["own"]]
            own = {name: rows for name, rows in disks[seen["own"]].items() if name.startswith("3-")}
            seen["rows"] = own, {name: max((files.get(name, b"") for files in copies), key=len) for name in own}

    watch(calm(4, SMALL, workload=Shape(cost_s=0.3, weights_bytes=100), duration_s=20, faults=faults), look, 0.2)
    assert seen["rows"][0] and seen["rows"][0] == seen["rows"][1]


def test_every_majority_has_a_peer_that_knows_of_a_replicated_result(monkeypatch):
    tell, told = Rpc.tell, {}

    def note(rpc, peers, request):
        if isinstance(request, Delivered):
            told.setdefault(request.label.id.hex(), set()).update(peers := list(peers))
        tell(rpc, peers, request)

    monkeypatch.setattr(Rpc, "tell", note)
    run = watch(calm(10, SMALL, ArchiveSettings(size=200), duration_s=5))
    replicated = events(run, "replicated")
    assert len(replicated) > 50
    assert all(len({each.peer, *each.fields["holders"], *told[each.fields["id"]]}) >= 5 for each in replicated)
