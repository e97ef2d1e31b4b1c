"""Launchers on a shared folder, and what a batch system and its file server do to them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from urllib.request import urlopen

import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.launch import takeover
from evoring.launch.addresses import reserve
from evoring.launch.folder import RingFolder, Whereabouts
from tests.ring.fixtures.clusters import init
from tests.ring.harness import Launcher, ask, evoring, until

# The launcher, noting the time of each call that a file server would see.
COUNTING = """
import io, os, sys, time
from evoring.cli.app import main
def counted(call):
    def wrapper(path, *arguments, **options):
        if sys.argv[-1] in str(path):
            os.write(1, f"asked {time.time()}\\n".encode())  # whole, as several threads ask
        return call(path, *arguments, **options)
    return wrapper
os.stat, os.listdir, os.scandir, io.open = map(counted, (os.stat, os.listdir, os.scandir, io.open))
main()
"""


def await_up(launcher, peer, count):
    until(lambda: launcher.ask(peer, Client.status).up == count, f"{count} peers to meet")


def test_a_late_task_finds_an_early_one_among_stale_addresses_and_strangers(tmp_path, launch):
    command, ring = init(tmp_path, 24), RingFolder(tmp_path / "ring")
    early = launch(*command, "--ids", 0, dir=ring.path)
    stranger = launch(*init(tmp_path / "other", 1), "--ids", 0, dir=tmp_path / "other" / "ring")
    await_up(early, 0, 1)
    await_up(stranger, 0, 1)
    with ExitStack() as held:
        for peer in range(2, 23):
            dead = f"127.0.0.1:{reserve('127.0.0.1', 0, held)}"
            ring.record(peer, Whereabouts(dead, dead, "gone", time.time()))
        ring.record(23, replace(stranger.folder.whereabouts(0), since=time.time(), pid=None))
        os.kill(paused := early.pids()[0], signal.SIGSTOP)  # so that only the stranger answers at first
        late = launch(*command, "--ids", 1, dir=ring.path)
        await_up(late, 1, 1)
        os.kill(paused, signal.SIGCONT)
        await_up(late, 1, 2)
    assert "another run" not in late.output


def test_a_peer_comes_back_with_its_data_file(tmp_path, launch):
    (data := tmp_path / "peak.txt").write_text("2")
    command = init(tmp_path, 1, problem='ignore = ["peak.txt"]\n[problem.options]\npeak_file = "peak.txt"')
    data.unlink()
    away = (tmp_path / "run.toml").rename(tmp_path / "away")
    launcher = launch(*command, "--ids", 0, "--patience-s", "inf", dir=tmp_path / "ring")
    until(lambda: "run.toml" in launcher.output, "the launcher to miss its run file")
    away.rename(tmp_path / "run.toml")
    until(lambda: "peak.txt" in launcher.output, "the cause")
    data.write_text("2")
    await_up(launcher, 0, 1)
    launcher.kill()
    launcher = launch(*command, "--ids", 0, "--patience-s", 0, dir=tmp_path / "ring")
    until(lambda: "taking them over" in launcher.output, "the new launcher")
    data.write_text("")  # as while it is being copied
    os.kill(launcher.pids()[0], signal.SIGKILL)
    until(lambda: launcher.folder.log(0).read_text().count("ValueError") >= 4, "more refusals than a new peer gets")
    data.write_text("2")
    await_up(launcher, 0, 1)


def test_peers_that_give_up_together_are_all_named(tmp_path):
    command = init(tmp_path, 3)
    for peer in range(3):
        (tmp_path / "ring" / f"peer-{peer}").mkdir(parents=True)
        (tmp_path / "ring" / f"peer-{peer}" / f"evoring-v1.peer-{peer}.run-other{peer}").touch()
    error = evoring(*command, "--ids", "0-2", "--patience-s", 0, "--dir", tmp_path / "ring", code=2).stderr
    assert all(f"peer {peer}: " in error and f"other{peer}" in error for peer in range(3))


def test_a_task_takes_over_from_a_machine_that_died_holding_its_locks(tmp_path, launch):
    command, ring = init(tmp_path, 2), RingFolder(tmp_path / "ring")
    lasting, dying = (launch(*command, "--ids", peer, dir=ring.path) for peer in (0, 1))
    evoring("start", "--dir", ring.path, "--wait", 60)
    before = dying.await_evaluations(1, 20)
    dying.kill()
    os.kill(frozen := dying.pids()[1], signal.SIGSTOP)  # its locks stay, as on an NFSv3 server
    try:
        ring.record(1, replace(ring.whereabouts(1), machine="elsewhere"))
        requeued = launch(*command, "--ids", 1, dir=ring.path)
        until(lambda: ring.whereabouts(1).is_here(), "the takeover")
        requeued.await_evaluations(1, before + 20)
        assert ring.data(1).name == "peer-1.1"
        assert requeued.ask(1, Client.this_peer).restart.outcome in ("resumed", "recovered")
        os.kill(frozen, signal.SIGCONT)  # it was not dead after all
        until(lambda: "a newer process runs as peer 1" in ring.log(1).read_text(), "the old process to give way")
    finally:
        with suppress(ProcessLookupError):
            os.kill(frozen, signal.SIGKILL)
    evoring("stop", "--dir", ring.path, "--wait", 30)
    until(lambda: lasting.ask(0, Client.status).state == "finished", "the finish")


def test_a_peer_whose_id_is_alive_elsewhere_is_not_started_again(tmp_path, launch):
    command = init(tmp_path, 2)
    lasting, old = (launch(*command, "--ids", peer, dir=tmp_path / "a") for peer in (0, 1))
    evoring("start", "--dir", tmp_path / "a", "--wait", 60)
    old.await_evaluations(1, 5)
    new = launch(*command, "--ids", 1, "--join", lasting.folder.whereabouts(0).listen, dir=tmp_path / "b")
    assert "peer 1 stays down" in new.wait(code=2)
    old.await_evaluations(1, 40)


def test_a_launcher_leaves_the_file_server_in_peace(tmp_path):
    command = [sys.executable, "-c", COUNTING, *map(str, init(tmp_path, 1)), "--ids", "0", "--dir", tmp_path / "ring"]
    launcher = Launcher(command, RingFolder(tmp_path / "ring"), tmp_path / "output")
    try:
        began = until(lambda: launcher.pids() and time.time(), "the peer")
        time.sleep(7)
    finally:
        launcher.kill()
        launcher.kill_peers()
    times = [float(line.split()[1]) for line in launcher.output.splitlines() if line.startswith("asked ")]
    assert times and sum(each > began + 3 for each in times) <= 10


@pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")
def test_prometheus_follows_a_peer_to_its_new_port_and_forgets_a_finished_run(tmp_path, launch):
    command, ring = init(tmp_path, 1), RingFolder(tmp_path / "ring")
    launcher = launch(*command, "--ids", 0, dir=ring.path)
    await_up(launcher, 0, 1)
    (tmp_path / "ring.pem").write_text(ring.load_run().certificate)
    job = {
        "job_name": "evoring",
        "honor_labels": True,
        "tls_config": {"ca_file": "ring.pem"},
        "authorization": {"credentials": evoring("viewing-key", "--dir", ring.path).stdout.strip()},
        "file_sd_configs": [{"files": [f"{ring.path}/targets/*.json"]}],
    }
    (tmp_path / "config").write_text(json.dumps({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}))
    with ExitStack() as held:
        address = f"127.0.0.1:{reserve('127.0.0.1', 0, held)}"
        argv = ["prometheus", "--config.file=config", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
        held.callback(held.enter_context(subprocess.Popen(argv, cwd=tmp_path)).kill)

        def targets():
            with suppress(OSError), urlopen(f"http://{address}/api/v1/targets") as answer:
                return [(each["scrapeUrl"], each["health"]) for each in json.load(answer)["data"]["activeTargets"]]

        until(lambda: targets() == [(f"https://{ring.whereabouts(0).http}/metrics", "up")], "a scrape")
        launcher.process.terminate()
        launcher.wait()
        moved = reserve("127.0.0.1", 0, held)
        launcher = launch(*command[:-4], "--http-port", moved, "--ids", 0, "--exit-when-finished", dir=ring.path)
        until(lambda: targets() == [(f"https://127.0.0.1:{moved}/metrics", "up")], "a scrape at the new port")
        evoring("start", "--dir", ring.path, "--wait", 30)
        evoring("stop", "--dir", ring.path, "--wait", 30)
        launcher.wait()
        until(lambda: targets() == [], "the target to go")


def test_a_peer_that_wakes_after_its_folder_was_copied_goes_on_in_the_copy(tmp_path, launch):
    command, ring = (*init(tmp_path, 1), "--ids", 0), RingFolder(tmp_path / "ring")
    first = launch(*command, dir=ring.path)
    evoring("start", "--dir", ring.path, "--wait", 60)
    first.await_evaluations(0, 1)
    os.kill(frozen := first.pids()[0], signal.SIGSTOP)
    until(lambda: takeover._copy(ring.data(0), takeover._versions(ring.data(0))), "a copy, whose launcher then dies")
    os.kill(frozen, signal.SIGCONT)
    id = ask("submit", "--dir", ring.path, '{"x": 0.25}', "--wait", 60)["id"]
    first.process.terminate()
    first.wait()
    launch(*command, dir=ring.path)
    assert ask("get", "--dir", ring.path, id, "--wait", 60)["fitness"] == 0


def test_a_peer_whose_process_was_never_recorded_is_stopped_by_the_next_launcher(tmp_path, launch):
    command, ring = (*init(tmp_path, 1), "--ids", 0), RingFolder(tmp_path / "ring")
    await_up(first := launch(*command, dir=ring.path), 0, 1)
    first.kill()
    where = ring.whereabouts(0)
    (ring.path / "peer-0.json").unlink()  # as on a full disk
    try:
        second = launch(*command, dir=ring.path)
        until(lambda: "taking them over" in second.output or "is locked" in second.output, "the second launcher")
        second.process.terminate()
        second.wait()
        assert not ring.is_running(0) and ring.whereabouts(0).http == where.http
    finally:
        ring.record(0, where)
