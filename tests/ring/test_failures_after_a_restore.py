"""A restored peer must not count on in an older table of failures, which the larger copies would hide."""

import shutil

from evoring.host.history.folder import HISTORY, find
from evoring.model import causes
from evoring.model.history import fullest_tables
from tests.ring.harness import until, write_search

FAILING = """
import itertools, os
class Hill(Hill):
    turns = itertools.count(1)
    def evaluate(self, structure, parents):
        if "EVORING_PEER" in os.environ and "EVORING_CHECK" not in os.environ and next(self.turns) % 3 == 0:
            raise ValueError("every third")
        return super().evaluate(structure, parents)
"""


def test_failures_from_before_and_after_a_restore_all_count(tmp_path, new_ring):
    search = write_search(tmp_path)
    with (tmp_path / "hill.py").open("a") as module:
        module.write(FAILING)
    ring = new_ring(search, 1)
    data = ring.data(0)

    def tables(folder):
        return find(folder / HISTORY, "*.failures.json")

    def count(*folders):
        return sum(each.count for each in causes.gathered(fullest_tables(map(tables, folders)), [], []).causes)

    def fail_and_stop():
        before = count(data)
        until(lambda: count(data) > before, "more failures")
        ring.processes[0].terminate()
        ring.processes[0].wait(60)
        return count(data) - before

    ring.start()
    fail_and_stop()
    backup = shutil.copytree(data, tmp_path / "backup")
    ring.boot(0)
    fail_and_stop()
    assert len(tables(data)) == 1
    holder = data.rename(tmp_path / "holder")  # stands for the peer that has the copy
    shutil.copytree(backup, data)
    ring.boot(0)
    fail_and_stop()
    assert count(holder, data) == count(holder) + count(data) - count(backup)
