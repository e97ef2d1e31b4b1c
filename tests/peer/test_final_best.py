"""The first status that says "finished" is often the last that anybody reads, so it names the best."""

from evoring.peer.api import PeerApi
from evoring.proving.faults import SlowDisk, Stop
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, evolving, watch


def test_the_status_at_the_finish_has_the_best_though_syncs_are_slow():
    asked = {}

    def look(stage, machines):
        for id, node in evolving(machines).items():
            if node.register.finished and id not in asked:
                asked[id] = node.ctx.spawn(PeerApi(machines[id].processes[0].peer).status())

    faults = SlowDisk(at_s=0, sync_s=1.5, victims="everyone"), Stop(at_s=10)
    watch(calm(peers=3, islands=SMALL, duration_s=70, faults=faults), look, every_s=0.1)
    bests = {each.result().best for each in asked.values()}
    assert len(asked) == 3 and len(bests) == 1 and None not in bests
