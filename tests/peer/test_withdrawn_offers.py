"""A stand-in stops fetching a state's large weights once the usual holder is back."""

from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.peer.island_replication.replicator import Replicator
from tests.peer.fixtures.bundles import MB, heavy
from tests.peer.watched import evolving, watch


def test_a_holder_of_a_moment_does_not_fetch_the_whole_state(monkeypatch):
    holders, extra, fetching, copies = Replicator.holders, {}, [], []

    def with_one_more(replicator):
        usual = holders(replicator)
        return [*usual, extra["peer"]] if replicator._ctx.me == 0 and extra.get("is_named") else usual

    def look(stage, machines):
        if stage.now() > 29.5 and (nodes := evolving(machines)):
            extra.setdefault("peer", min(nodes.keys() - {0, *holders(nodes[0].replicator)}))
            extra["is_named"] = stage.now() < 31.5
            fetching.append(0 in nodes[extra["peer"]].replica._changing)
            copies.extend(nodes[extra["peer"]].snapshots.of(0))

    monkeypatch.setattr(Replicator, "holders", with_one_more)
    scenario = heavy(6, size=50 * MB, duration_s=45)
    search = replace(scenario.search, islands=IslandSettings(count=1, population=16))
    watch(replace(scenario, search=search), look, must_pass=False)
    assert any(fetching) and not fetching[-1] and not copies
