"""A command follows the ring, whether a folder or an invitation names it."""

import subprocess

import pytest
from msgspec.structs import replace

from evoring.cli.target import Target, WithOthers, _stopped
from evoring.launch.addresses import reserve
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder, Whereabouts
from evoring.model.files import write_run
from evoring.model.search import Contacts, Search
from tests.ring.harness import argv
from tests.web.fakes import FakeApi, serving
from tests.web.fixtures.dashboard_finish import Finishing


@pytest.fixture
def run():
    return create_run(Search(), 3, {})


def invitation(folder, run, address):
    write_run(replace(run, contacts=Contacts(http=(address,))), folder / "invitation.toml")
    return str(folder / "invitation.toml")


def test_a_command_that_waits_finds_a_ring_that_comes_back_elsewhere(tmp_path, run, held):
    write_run(run, (folder := RingFolder(tmp_path)).run_file)
    folder.record(0, Whereabouts("", f"127.0.0.1:{reserve('127.0.0.1', 0, held)}", "old", 0.0))
    with Target(dir=tmp_path, wait=20).connect(None) as client, serving(FakeApi(3), run) as served:
        folder.record(0, Whereabouts("", served.address, "new", 1.0))
        client.stop()
    assert ("stop",) in served.api.calls


def test_a_drain_by_invitation_asks_those_that_stay(tmp_path, run, held):
    file = invitation(tmp_path, run, f"127.0.0.1:{reserve('127.0.0.1', 0, held)}")
    with serving(FakeApi(3), run) as served, WithOthers(others=(served.address,)).connect(file) as client:
        assert client.status().peers == 3


def test_a_watch_by_invitation_outlasts_the_inviter_and_sees_the_finish(tmp_path, run, held):
    with serving(last := Finishing(), run) as stayer:
        with serving(first := FakeApi(3), run) as inviter:
            first.members = [replace(each, http=stayer.address) for each in first.members]
            command = argv("status", invitation(tmp_path, run, inviter.address), "--watch", "--json")
            watch = held.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            held.callback(watch.kill)
            assert "running" in watch.stdout.readline()
        assert last.is_awaited.wait(30)
        last.has_finished.set()
    assert watch.wait(30) == 0
    assert "finished" in watch.stdout.readlines()[-1]


def test_the_export_that_a_stopped_machine_advises_names_its_disks(tmp_path):
    (folder := RingFolder(tmp_path)).data(0).mkdir()
    assert f"`evoring export --dir {tmp_path}` reads" in str(_stopped(folder))
    folder.launched.touch()
    assert f"`evoring export --dir {tmp_path} --data {folder.data(0)}` reads" in str(_stopped(folder))
