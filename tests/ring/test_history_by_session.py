"""Sessions reach the reader of the history, from a running ring and from its disks."""

import shutil
from dataclasses import replace

from evoring.host.history.folder import HISTORY
from tests.ring.fixtures.history import gathered, rows_of, without_checks
from tests.ring.harness import ask, until, write_search


def test_rows_that_a_restore_took_back_stand_in_for_none_that_are_lost(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    data, backup, client = ring.data(0), tmp_path / "backup", ring.clients[0]

    def end():
        ring.processes[0].terminate()
        ring.processes[0].wait()

    def segments():
        return {path.name for path in (data / HISTORY).glob("*.rows")}

    def work():
        command = ring.command(0)  # a backup of a local ring needs no `recover`
        ring.processes[0] = ring.spawn(replace(command, options=(*command.options, "--local")), "peer-0")
        until(lambda: client.this_peer().restart, "its report")
        ring.await_evaluations(0, 10)

    ring.start()
    end()
    with_rows = rows_of(0, shutil.copytree(data, backup))
    work()
    end()
    shutil.copytree(data / HISTORY, backup / HISTORY, dirs_exist_ok=True)
    shutil.rmtree(data)
    backup.rename(data)
    kept = segments()
    work()
    client.stop()
    ring.await_finish()
    lost = ring.evaluations(0) - with_rows
    end()
    for name in segments() - kept:
        for path in (data / HISTORY).glob(f"{name}*"):
            path.unlink()

    assert ask("history", ring.run_file, "--data", data, "--out", tmp_path / "disk.csv")["missing"] == lost >= 10
    ring.boot(0)
    until(lambda: client.this_peer().restart and client.ring().members[0].evaluations, "its count")
    assert ask("history", *ring.at, "--out", tmp_path / "ring.csv")["missing"] == lost


def test_kills_cost_no_row_and_double_none(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    for _ in range(3):
        ring.await_evaluations(0, 60)
        ring.kill(0)
        ring.boot(0)
        until(lambda: ring.clients[0].this_peer().restart, "its report")
    ring.clients[0].stop()
    ring.await_finish()
    rows, told = gathered(tmp_path / "rows.csv", *ring.at)
    assert sorted(int(row["number"]) for row in without_checks(rows)) == list(range(1, ring.evaluations(0) + 1)), told
