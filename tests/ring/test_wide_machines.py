"""A machine with more evaluators than one loop can feed runs several peers, and still counts as one machine."""

import os
import signal

from evoring.client import Client
from evoring.launch.addresses import reserve
from tests.ring.harness import ask, evoring, is_of_an_intact_disk, saved_at, until, write_search

FREE = "--port", 0, "--http-port", 0


def members(launcher):
    found = launcher.ask("m0", Client.ring).members
    return all(each.up and each.role == "active" for each in found) and found


def test_a_folder_with_one_peer_gains_siblings_and_keeps_them_all(tmp_path, launch):
    evoring("init", write_search(tmp_path / "project"), "--out", run_file := tmp_path / "run.toml")
    command, folder = ("launch", run_file, "--host", "127.0.0.1", *FREE), tmp_path / "ring"
    narrow = launch(*command, "--evaluators", 1, dir=folder)
    evoring("start", "--dir", folder, "--wait", 60)
    narrow.await_evaluations("m0", 20)
    best = ask("best", "--dir", folder)["fitness"]
    narrow.process.terminate()
    narrow.wait()
    saved = saved_at(narrow.folder.data("m0"), 0)

    wide = launch(*command, "--evaluators", 4, "--peers", 3, dir=folder)
    found = until(lambda: len(found := members(wide) or ()) == 3 and found, "the siblings")
    assert {each.host for each in found} == {"127.0.0.1"}
    assert is_of_an_intact_disk(wide.events("m0", "restart")[-1], saved)

    wide.kill()
    os.kill(wide.pids()["m0-1"], signal.SIGKILL)
    again = launch(*command, "--evaluators", 1, dir=folder)
    until(lambda: len(again.events("m0-1", "restart")) == 2 and len(members(again) or ()) == 3, "all three")
    assert again.pids().keys() == {"m0", "m0-1", "m0-2"}
    evoring("stop", "--dir", folder)
    until(lambda: again.ask("m0", Client.status).state == "finished", "the finish")
    assert ask("best", "--dir", folder)["fitness"] >= best
    again.process.terminate()
    again.wait()


def test_a_wide_machine_has_its_copies_elsewhere_and_leaves_as_one(tmp_path, launch, held):
    invitation, listen = tmp_path / "invitation.toml", f"127.0.0.1:{reserve('127.0.0.1', 0, held)}"
    options = "--peers", 1, "--listen", listen, "--invitation", invitation
    first = launch("run", write_search(tmp_path / "project"), *options, dir=tmp_path / "first")
    until(invitation.exists, "the invitation")
    options = "--host", "127.0.0.2", *FREE, "--evaluators", 3, "--peers", 3, "--leave-on-exit"
    wide = launch("join", invitation, *options, dir=tmp_path / "wide")
    until(lambda: len(members(wide) or ()) == 4, "the siblings")
    submitted = [ask("submit", "--dir", tmp_path / "wide", f'{{"x": {x}}}') for x in range(10, 16)]
    assert all(0 in each["holders"] for each in submitted)

    wide.process.terminate()
    assert wide.wait().count("has handed everything over") == 3
    until(lambda: first.ask(0, Client.status).members == (0,), "the ring of one")
