"""A wiped machine gets its id back, unless that has been started on another machine since."""

from evoring.proving.sim.disk import Medium
from evoring.proving.sim.process import Process
from tests.peer.watched import calm, events, evolving, watch


def test_a_machine_whose_id_has_moved_joins_as_a_new_peer_and_keeps_that_id_through_a_wipe():
    members = []

    def wipe(stage, machines):
        machines[0].take_down("kill")
        machines[0].medium = medium = Medium()
        process = Process(stage, machines[0], medium, machines[0].address, [machines[1].address], None)
        machines[0]._spawn(process, "empty", None)

    def look(stage, machines):
        if (second := round(stage.now())) == 10:
            machines[0].take_down("kill")
            elsewhere = machines[4]
            elsewhere.is_spare, elsewhere.host = False, "elsewhere"
            process = Process(stage, elsewhere, elsewhere.medium, elsewhere.address, [machines[1].address], 0)
            elsewhere._spawn(process, "empty", None)
        elif second in (20, 30):
            wipe(stage, machines)
        elif second in (29, 39):
            nodes = evolving(machines)
            members.append(({place: node.ctx.me for place, node in nodes.items()}, sorted(nodes[1].ctx.config.by_id)))

    run = watch(calm(4, spare=1, warm_up=5, duration_s=40), look, must_pass=False)  # the checker knows of no such move
    assert members == [({0: 4, 1: 1, 2: 2, 3: 3, 4: 0}, [0, 1, 2, 3, 4])] * 2
    assert not events(run, "replaced")
