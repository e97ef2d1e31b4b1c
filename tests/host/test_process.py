"""`evoring peer` as a process. Whole rings, and the usual mistakes, are tested in tests/ring."""

import contextlib
import os
import signal
import sqlite3
import subprocess
from pathlib import Path

import pytest

from evoring.evaluate.protocol import SHARED_BYTES
from evoring.model.search import StopRules
from tests.host.fixtures.process import OnePeer
from tests.host.support import is_alive, wait_for


def told(process):
    return [line.partition(" peer 0: ")[2] for line in process.communicate(timeout=60)[1].splitlines()]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_ends_the_peer_and_its_workers_quietly(tmp_path, held, signal_number):
    one = OnePeer(tmp_path, held)
    process = one.launch("--evaluators", "2", "--events", events := tmp_path / "logs" / "events")
    one.start()
    wait_for(lambda: len({worker for _, _, worker, _ in one.evaluations()}) == 2)
    assert {(peer, pid) for peer, pid, *_ in one.evaluations()} == {("0", str(process.pid))}
    assert "numpy" not in Path(f"/proc/{process.pid}/maps").read_text()
    process.send_signal(signal_number)
    listening, *others = told(process)
    assert process.returncode == 0 and listening.endswith(f" and for clients at {one.http}.")
    others.remove("Checking that this machine reproduces the run's results.")
    assert others[0].startswith("Looking for a ring")
    assert sorted(others[1:]) == [
        "Caught up with the ring.",
        "First start.",
        "Joined the ring.",
        "The run has been started.",
    ]
    assert not any(is_alive(worker) for _, _, worker, _ in one.evaluations())
    assert one.events("restart", events)[0]["outcome"] == "new"
    assert not (one.data / "events.jsonl").exists()


def test_evaluators_are_told_the_real_path_of_the_event_log(tmp_path, held):
    (tmp_path / "link").symlink_to(".")
    one = OnePeer(tmp_path, held)
    with open(tmp_path / "problems.py", "a") as module:
        module.write(
            f"open({str(tmp_path / 'told')!r}, 'a').write(os.environ.get('EVORING_PEER_EVENTS', '') + '\\n')\n"
        )
    one.launch("--events", os.path.relpath(tmp_path / "link/events"))
    one.start()
    wait_for(one.evaluations)
    assert str(tmp_path.resolve() / "events") in (tmp_path / "told").read_text().splitlines()


def test_sigkill_loses_only_the_evaluation_in_flight(tmp_path, held):
    one = OnePeer(tmp_path, held)
    process = one.launch()
    one.start()
    wait_for(lambda: len(one.evaluations()) >= 40)
    process.kill()
    process.wait()
    wait_for(lambda: not is_alive(one.evaluations()[0][2]))
    done = len({structure for *_, structure in one.evaluations()})  # the check of fitness repeats some
    one.launch()
    report = wait_for(lambda: one.events("restart")[1:])[0]
    assert report["outcome"] == "resumed" and done - 1 <= report["evaluations"] <= done


def test_a_batch_job_exits_after_the_finish(tmp_path, held):
    one = OnePeer(tmp_path, held, StopRules(evaluations=10))
    process = one.launch("--exit-when-finished")
    one.start()
    assert process.wait(60) == 0
    assert one.events("finished") and told(process)[-1] == "The run has finished."


def test_a_database_of_garbage_is_rebuilt(tmp_path, held):
    one = OnePeer(tmp_path, held)
    one.data.mkdir()
    (one.data / "peer.db").write_bytes(os.urandom(100_000))
    process = one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    assert one.events("disk_rebuilt")
    process.terminate()
    assert one.events("restart")[-1]["message"] in told(process)


def test_a_peer_outlasts_a_disk_that_is_full_from_the_start(tmp_path, held):
    one = OnePeer(tmp_path, held)
    process = one.launch(prefix=["prlimit", f"--fsize={SHARED_BYTES}:unlimited"])  # it limits shared memory too
    wait_for(lambda: one.ask("peer"))
    for pid in (process.pid, *Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()):
        subprocess.run(["prlimit", "--fsize=unlimited", f"--pid={pid}"], check=True)
    one.start()
    wait_for(lambda: one.ask("best"))
    assert '"disk_error"' in (one.data / "events.jsonl").read_text()


@pytest.mark.parametrize(
    ("id", "options", "message"),
    [
        (1, [], "--id must be 0 to 0"),
        (0, ["--evaluators", "0"], "--evaluators must be"),
        (0, ["--join", "node7"], "--join must be HOST:PORT"),
        (0, ["--events", "."], "cannot write events to .: Is a directory"),
    ],
)
def test_a_wrong_option_is_one_line_and_stores_nothing(tmp_path, held, id, options, message):
    one = OnePeer(tmp_path, held)
    process = one.launch(*options, id=id)
    (line,) = process.communicate(timeout=60)[1].splitlines()
    assert message in line and process.returncode == 2
    assert not one.data.exists()


def test_a_database_that_another_process_has_locked_is_not_taken_for_empty(tmp_path, held):
    one = OnePeer(tmp_path, held)
    process = one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    process.terminate()
    process.wait(60)
    with contextlib.closing(sqlite3.connect(one.data / "peer.db")) as shell:
        shell.execute("SELECT count(*) FROM archive").fetchall()
        process = one.launch()
        wait_for(lambda: process.poll() is not None or len(one.events("boot")) > 1)
        assert process.poll() == 1 and "another process has" in process.stderr.read()
    one.launch()
    assert wait_for(lambda: one.events("restart")[1:])[0]["outcome"] == "resumed"
