import pytest
from msgspec.structs import replace

from evoring.peer.archive.writes import KeepReply, Writer
from evoring.peer.rpc.health import Health
from evoring.proving.faults import Drain
from tests.peer.fixtures.changing_rings import ring
from tests.peer.fixtures.notice import notice
from tests.peer.watched import events, evolving, watch


@pytest.mark.parametrize("leaves", [Drain(at_s=15, victims=(2,)), notice([2], at_s=15)], ids=["drain", "notice"])
def test_a_peer_hands_over_though_its_core_is_full(monkeypatch, leaves):
    monkeypatch.setattr(Health, "is_crowded", True)
    run = watch(ring(5, leaves, duration_s=45))
    assert [each.time < 25 for each in events(run, "left", 2)] == [True]


def test_entries_that_a_fallback_took_reach_their_holders_though_every_core_is_full(monkeypatch):
    def look(stage, machines):
        is_deaf[0] = 15 < stage.now() < 25
        if stage.now() > 50 and not astray:
            nodes = {node.ctx.me: node for node in evolving(machines).values()}
            for id in {label.id for node in nodes.values() for label in node.archive.ranking if label.is_archived}:
                astray.append(any(nodes[peer].archive.score(id) is None for peer in nodes[0].writer.nearest(id)))

    async def keep_unless_deaf(writer, request, sender):
        return KeepReply(False) if is_deaf[0] and writer._ctx.me == 2 else await keep(writer, request, sender)

    astray, is_deaf, keep = [], [False], Writer._keep
    monkeypatch.setattr(Health, "is_crowded", True)
    monkeypatch.setattr(Writer, "_keep", keep_unless_deaf)
    scenario = ring(7, duration_s=55)
    watch(replace(scenario, clients=replace(scenario.clients, per_second=5, submit=5)), look, must_pass=False)
    assert len(astray) > 20 and not any(astray)
