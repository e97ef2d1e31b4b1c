"""What leavers hand to the peers that stay is all there, though those have just come back on bad disks."""

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive import store
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.storage.archive import get, labels
from evoring.proving.faults import Kill, Terminate
from tests.peer.watched import calm, events, evolving, watch

SMALL = IslandSettings(count=1, population=10)


def test_an_heir_reads_its_copies_before_it_confirms_them(monkeypatch):
    monkeypatch.setattr(store, "SCRUB_AFTER_S", 30.0)  # as a large archive's takes long
    rotten, intact = [], []

    def look(stage, machines):
        if stage.now() > stage.scenario.warm_up_s + 3 and not rotten:
            connection = machines[1].medium.connection
            rotten.append(max(labels(connection), key=lambda row: row[1])[0])
            connection.execute("UPDATE archive SET body = zeroblob(length(body)) WHERE id = ?", rotten)
        if rotten and not machines[0].processes and not machines[2].processes and not intact:
            intact.append(get(machines[1].medium.connection, rotten[0]))

    faults = (Terminate(at_s=3, for_s=20, victims=(0, 2), leave_within_s=14),)
    run = watch(calm(3, SMALL, duration_s=25, faults=faults), look, every_s=0.1, must_pass=False)
    assert len(events(run, "left")) == 2
    assert intact[0] is not None


def test_an_heir_has_the_index_before_the_last_peer_that_had_it_goes(monkeypatch):
    """Only polls spread it otherwise, and none comes while the token is lost."""
    indexes = {}
    poll = LeaderPoll._poll

    async def not_at_heartbeats(self, endings, heartbeat=None):
        return None if heartbeat and 1 in indexes else await poll(self, endings, heartbeat)

    def look(stage, machines):
        nodes = evolving(machines)
        if 0 not in nodes and 1 in nodes:
            indexes.setdefault(1, nodes[1].index.ranking)
        if indexes and 0 in nodes and not machines[1].processes:
            indexes.setdefault(0, nodes[0].index.ranking)

    monkeypatch.setattr(LeaderPoll, "_poll", not_at_heartbeats)
    faults = (
        Kill(at_s=3, for_s=1, victims=(0,), disk="empty"),
        Terminate(at_s=7, for_s=10, victims=(1,), leave_within_s=8),
    )
    run = watch(
        calm(2, SMALL, ArchiveSettings(size=1000), duration_s=20, faults=faults), look, every_s=0.1, must_pass=False
    )
    assert events(run, "left", 1)
    assert indexes[1] and {each.id for each in indexes[1]} <= {each.id for each in indexes[0]}
