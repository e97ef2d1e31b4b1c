"""Clean-up removes nothing that is needed, and enough of what is not."""

import gc
import sys
import types
from statistics import median

from evoring.model.candidate import Result
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive import repair
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.island_replication.manifest import Head, Manifest
from evoring.peer.search import claims, idset, known
from evoring.peer.storage import archive, blobs, meta
from evoring.peer.termination import progress
from evoring.proving.faults import Kill, PowerLoss, SlowDisk
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch

SMALL = IslandSettings(count=2, population=5)


def test_a_crash_while_old_states_are_pruned_and_holders_lag_leaves_every_copy_whole():
    """Every commit and every delta prunes, and slow disks keep those transactions open for the crashes to hit."""
    faults = (
        SlowDisk(at_s=1, victims=(0, 1, 2), sync_s=0.3),
        SlowDisk(at_s=1, victims=(3,), sync_s=3),
        PowerLoss(at_s=5, for_s=1, victims=(0,), repeat=8, every_s=9.1),
        PowerLoss(at_s=9, for_s=1, victims=(3,), repeat=4, every_s=18.3),
        PowerLoss(at_s=12, for_s=1, victims=(1,), repeat=4, every_s=18.7, disk="empty"),
    )
    seen = set()

    def look(stage, machines):
        for machine in machines:
            if not machine.processes:  # what a crash has left
                connection = machine.medium.connection
                held = blobs.inventory(connection)
                for key in meta.keys(connection, "head/"):
                    slots = meta.get(connection, key.replace("head/", "slots/"), bytes)
                    manifest = Manifest(meta.get(connection, key, Head), slots)
                    assert manifest.refs() <= held[int(key.split("/")[1])]
                    seen.add((machine.id, manifest.version))

    run = watch(calm(peers=5, islands=SMALL, duration_s=80, faults=faults), look, 0.5)
    assert len(seen) >= 40
    assert {(e.fields["outcome"] != "lost", e.fields["unreadable"]) for e in events(run, "restart")} == {(True, 0)}


def test_a_crash_while_spare_entries_are_dropped_and_a_holder_lags_costs_no_copy(monkeypatch):
    ring, drops, drop = {}, [], ArchiveStore.drop

    async def note_the_drop(shelf, labels):
        stage, me = ring["stage"], shelf._ctx.me
        disks = [machine.medium.connection for machine in ring["machines"] if machine.id != me]
        copies = [sum(archive.get(disk, label.id) is not None for disk in disks) for label in labels]
        drops.append(noted := {"peer": me, "time": stage.now(), "copies": min(copies), "ended": False})
        await drop(shelf, labels)
        noted["ended"] = True

    def run_with(*faults):
        drops.clear()
        # Stand-ins gather spare copies, and those whom they stood in for come back empty, with slow disks.
        outage = (
            Kill(at_s=0, for_s=15, victims=(0, 1), disk="empty"),
            SlowDisk(at_s=14, for_s=166, victims=(0, 1), sync_s=12),
        )
        scenario = calm(archive=ArchiveSettings(size=200), duration_s=230, faults=(*outage, *faults))
        return watch(scenario, lambda stage, machines: ring.update(stage=stage, machines=machines))

    monkeypatch.setattr(repair, "SPARE_BUDGETS", 0)
    monkeypatch.setattr(ArchiveStore, "drop", note_the_drop)
    zero_s = run_with().zero_s
    first = drops[0]
    at_s = first["time"] - zero_s + 0.001  # nothing need be dropped until the disks recover, so they are slowed again
    lagging = tuple({0, 1} - {first["peer"]})
    run_with(PowerLoss(at_s=at_s, for_s=2, victims=(first["peer"],)), SlowDisk(at_s=at_s, victims=lagging, sync_s=12))
    assert drops[0] == first | {"ended": False}
    assert len(drops) > 1
    assert min(each["copies"] for each in drops) >= 3


def held_bytes(boot):
    """All that a peer refers to, short of code and of the simulator."""
    seen, waiting, total = set(), [boot], 0
    while waiting:
        item = waiting.pop()
        is_code = isinstance(item, type | types.ModuleType | types.FunctionType)
        if id(item) not in seen and not is_code and not type(item).__module__.startswith("evoring.proving"):
            seen.add(id(item))
            total += sys.getsizeof(item)
            waiting += gc.get_referents(item)
    return total


class Plateau:
    """A third of the children tie with the best, so the islands turn over for ever and no record swells the archive."""

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, structure, parents):
        return Result(min(1.5 * structure, 1.0), bytes(2000))


def test_in_a_soak_disk_and_memory_level_off(monkeypatch):
    """The bounded sets are shrunk, so that thousands of evaluations fill them as millions would.

    A restart reads the disk and nothing else, so it does not slow down either.
    """
    monkeypatch.setattr(idset, "GENERATION", 256)
    for module, name, value in [(known, "IN_MEMORY", 50), (known, "REMEMBERED", 200), (claims, "SAVE_EVERY_S", 2.0)]:
        monkeypatch.setattr(module, name, value)
    entries = known.entries
    for module in (known, claims):
        monkeypatch.setattr(module, "BUCKETS", 64)
        monkeypatch.setattr(module, "entries", lambda ids: ((bucket >> 10, mark) for bucket, mark in entries(ids)))
    monkeypatch.setattr(progress, "HISTORY_SAMPLES", 10)
    disk_bytes, memory_bytes = [], []

    def look(stage, machines):
        if stage.now() < 240:
            disk_bytes.append(sum(len(machine.medium.image()) for machine in machines))
            for id in evolving(machines):  # too small to show in the bytes of so short a run
                assert len(meta.keys(machines[id].medium.connection, "head/")) <= 2 * len(machines)
            assert len(evolving(machines)[0].progress.history) <= 2 * progress.HISTORY_SAMPLES
            memory_bytes.append(held_bytes(evolving(machines)[0]))

    faults = (
        Kill(at_s=3, for_s=4, victims=(1,), repeat=23),
        PowerLoss(at_s=8, for_s=4, victims=(4,), repeat=23, disk="empty"),
    )
    watch(calm(islands=SMALL, workload=Shape(cost_s=0.1), duration_s=240, faults=faults), look, 2.0, Plateau())
    quarter = len(disk_bytes) // 4
    for values in (disk_bytes, memory_bytes):
        assert median(values[-quarter:]) <= 1.1 * median(values[quarter : 2 * quarter]), values
