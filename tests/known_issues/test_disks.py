"""Disks that are old, foreign, full or slow."""

import asyncio
import shutil
import sqlite3
from contextlib import closing, suppress

from evoring.host.folder import DataFolder
from evoring.host.owner import owned
from evoring.model.errors import Unsure
from evoring.model.files import load_run
from evoring.peer.ports import PeerStopped
from evoring.proving.faults import Join, Kill, PowerLoss, StalledDisk
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.lost_disks import ring
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, events, watch
from tests.stored.write import data_folders


@known("founders on snapshots take that time for the present while every later member is silent")
def test_founders_on_snapshots_show_no_older_best():
    async def script(ask, machines):
        await asyncio.sleep(22)
        before = await ask(0, "best")
        await asyncio.sleep(15)
        return before, await ask(0, "best")

    later = 3, 4, 5, 6
    restored = Kill(at_s=24, for_s=2, victims=(0, 1, 2), disk="old", old_by_s=21)
    faults = Join(at_s=5, victims=later), restored, PowerLoss(at_s=24, for_s=24, victims=later)
    _, (before, after) = play(ring(3, *faults, backups="snapshots", spare=4), script, must_pass=False)
    demand(isinstance(after, Unsure) or after.fitness >= before.fitness, (before, after))


@known("work that no disk took leaves no trace after a power cut")
def test_a_restart_says_that_work_which_no_disk_took_is_lost():
    faults = StalledDisk(at_s=3, for_s=10, victims="everyone"), PowerLoss(at_s=12, for_s=2, victims="everyone")
    run = watch(calm(3, SMALL, workload=Shape(cost_s=3), duration_s=25, faults=faults), must_pass=False)
    first, last = events(run, "restart", 0)[0], events(run, "restart", 0)[-1]
    assert first.pid != last.pid
    lost_s = max(each.end for each in run.history.all(Evaluation) if each.pid == first.pid) - last.fields["state_time"]
    demand(last.fields["outcome"] != "resumed" or lost_s < 3, f"resumed without the last {lost_s:.1f} s")


@known("a database of format 1 or 2 names no run until it is migrated")
def test_a_run_of_an_earlier_release_refuses_the_database_of_another(sample):
    """The two samples are of different runs."""
    data = sample(2) / data_folders()[0]
    for path in data.glob("peer.db*"):
        path.unlink()
    for path in (sample(1) / "data").glob("peer.db*"):
        shutil.copy(path, data)
    folder, connection = DataFolder(data, "stored", None), sqlite3.connect(data / "peer.db")
    with closing(folder), closing(connection), suppress(PeerStopped):
        owned(folder, load_run(data.parent / "run.toml")).check(connection)
        demand(False, "it is trusted")
