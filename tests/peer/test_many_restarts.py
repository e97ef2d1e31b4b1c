"""What restarts must leave as it was: ids, islands and done reports."""

import itertools

import pytest
from msgspec.structs import replace

from evoring.model.candidate import structure_id
from evoring.model.search import IslandSettings, StopRules
from evoring.peer.storage import blobs
from evoring.proving.faults import ChangeRules, Kill, PowerLoss
from evoring.proving.history import Evaluation
from evoring.proving.sim.disk import Medium
from evoring.proving.workload import Shape
from studies.hills import Hills
from tests.peer.watched import calm, events, evolving, watch

ISLANDS = IslandSettings(count=3, population=4)


def test_after_twenty_restarts_no_id_names_two_candidates_and_islands_keep_their_size():
    disks = ["intact", "old", "empty", "old"] * 5
    faults = tuple(
        (Kill if turn % 2 else PowerLoss)(at_s=20 + 7 * turn, for_s=1, victims=(0,), disk=disk, old_by_s=18)
        for turn, disk in enumerate(disks)
    )
    named, sizes, elites = {}, set(), []

    def look(stage, machines):
        for id, boot in evolving(machines).items() if stage.now() > 15 else ():
            islands = [boot.state.islands.members(island) for island in range(ISLANDS.count)]
            members = [record for island in islands for record in island]
            sizes.add((*map(len, islands), len({record.id for record in members})))
            for record in members:
                candidate = replace(record.candidate(), origin=None)  # a check evaluates one again elsewhere
                assert named.setdefault(record.id, candidate) == candidate
            if id == 0:
                elites.append((stage.now(), max(record.fitness for record in members)))

    run = watch(calm(islands=ISLANDS, duration_s=165, faults=faults), look, 0.5, Hills(0))
    assert len({event.pid for event in events(run, "restart", 0)}) == 21
    assert all(structure_id(candidate.structure) == id for id, candidate in named.items())
    assert sizes == {(4, 4, 4, 12)}
    for (time, _), (_, next_best) in itertools.pairwise(elites):  # a restart from a copy may undo 3 s of work
        assert next_best >= min(best for then, best in elites if time - 3 <= then <= time)
    assert elites[-1][1] > elites[0][1]


def cut_short(medium, copied):
    medium.connection = Medium(medium.image()[:10_000]).connection


def flip_a_byte_of_each_member(medium, copied):
    """Of those that have a copy: the last 2 s of results have none yet, and would rightly count as unreadable."""
    for ref, body in medium.connection.execute("SELECT ref, body FROM blobs WHERE owner = 0").fetchall():
        if ref in copied:
            flipped = body[:-1] + bytes([body[-1] ^ 1])
            medium.connection.execute("UPDATE blobs SET body = ? WHERE owner = 0 AND ref = ?", (flipped, ref))


@pytest.mark.parametrize("damage", [cut_short, flip_a_byte_of_each_member])
def test_a_damaged_disk_is_mended_from_a_copy_and_the_peer_says_so(damage, monkeypatch):
    ring = {}

    def harm(medium, rng):
        held = (blobs.inventory(machine.medium.connection).get(0, ()) for machine in ring["machines"][1:])
        damage(medium, set().union(*held))

    monkeypatch.setattr(Medium, "damage", harm)
    scenario = calm(islands=ISLANDS, duration_s=20, faults=(Kill(at_s=10, for_s=1, victims=(0,), disk="damaged"),))
    run = watch(scenario, lambda stage, machines: ring.update(machines=machines))
    report = events(run, "restart", 0)[-1].fields
    assert (report["outcome"], report["unreadable"]) == ("recovered", 0)
    assert report["evaluations"] > 20


def test_looser_stop_rules_reach_every_peer_and_wake_none_that_is_done():
    looser = ChangeRules(at_s=20, to={"evaluations_per_peer": 60})
    faults = (Kill(at_s=0, for_s=25, victims=(0,)), looser, Kill(at_s=28, for_s=1, victims=(2,), disk="empty"))
    slow = Shape(cost_s=0.8, fill_cost_s=0.2, weights_bytes=2000)  # or peer 0 would be done before it is killed
    run = watch(calm(stop=StopRules(evaluations_per_peer=30), workload=slow, duration_s=70, faults=faults))
    made = [sum(each.peer == peer for each in run.history.all(Evaluation)) for peer in range(6)]
    assert made == [60, 30, 30, 30, 30, 30]
