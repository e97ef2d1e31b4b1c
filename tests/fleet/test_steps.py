"""Single steps of `up` and `down`, with no host."""

import fcntl
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from evoring.cli import up
from evoring.evaluate.project.packages import require_pins
from evoring.evaluate.watch import turns
from evoring.fleet import agent, bootstrap, build, rollout
from evoring.fleet.hosts import Fleet, Host, remember
from evoring.fleet.session import Session
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import write_run
from evoring.model.search import Contacts, Fork, Reference, Search


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (folder := RingFolder(tmp_path / "ring")).create()
    write_run(create_run(Search(), None, {}), folder.run_file)
    return folder


@pytest.fixture
def ssh(tmp_path, monkeypatch):
    """Runs the command here, after a first try that a jump host turns away."""
    (script := tmp_path / "bin/ssh").parent.mkdir()
    script.write_text(
        f'#!/bin/sh\ncd {tmp_path}\n[ "$1" = -G ] && echo hostname 198.51.100.1 && exit\n'
        "mkdir tried 2>/dev/null && echo 'Connection closed by UNKNOWN port 65535' >&2 && exit 255\n"
        'for last; do :; done\nSSH_CONNECTION="a 1 10.0.0.1 22" exec sh -c "$last"\n'
    )
    script.chmod(0o755)
    monkeypatch.setenv("PATH", f"{script.parent}:{os.environ['PATH']}")
    return Fleet("run", python=sys.executable, remote_dir=str(tmp_path / "remote"))


def test_a_host_is_tried_again_and_no_script_in_its_home_is_run(folder, ssh, tmp_path):
    (tmp_path / "select.py").write_text("open('ran', 'w')")
    with rollout.Rollout(folder, ssh, print) as steps:
        steps.connect([Host("one")], create=True)
    assert not steps.failures and not (tmp_path / "ran").exists()


def test_a_folder_at_the_projects_path_counts_only_if_it_has_the_inputs(folder, ssh, tmp_path):
    run = folder.load_run()
    run = replace(run, problem=replace(run.problem, directory=str(tmp_path), inputs=("data",)))
    for has_inputs in False, True:
        with rollout.Rollout(folder, ssh, print, run) as steps:
            steps.connect([Host("one")], create=True)
        assert steps.sessions[0].has_project == has_inputs
        (tmp_path / "data").touch()


def test_a_peer_is_also_sought_at_the_address_that_ssh_has_dialled(folder, ssh, monkeypatch):
    def client(run, address, **_):
        found = MagicMock()
        found.__enter__().this_peer.side_effect = None if address.startswith("198.") else Unsure("no route")
        return found

    monkeypatch.setattr(rollout, "Client", client)
    with rollout.Rollout(folder, ssh, print) as steps:
        steps.connect([Host("one")], create=True)
        steps._reach(steps.sessions[0], "10.0.0.1:8000")
        steps.note_the_addresses()
    assert folder.contacts().http == ("198.51.100.1:8000",)


def test_a_peer_that_ends_with_the_login_is_a_failure(folder, monkeypatch):
    monkeypatch.setattr(rollout, "LOGOUT_S", 0)
    monkeypatch.setattr(rollout, "Client", Mock(side_effect=Unsure("refused")))
    steps, session = rollout.Rollout(folder, Fleet(), print), Mock(Session, host=Host("one"), http="10.0.0.1:8000")
    steps.sessions, steps._started = [session], [session]
    steps.confirm()
    assert "KillUserProcesses" in steps.failures["one"]


def test_a_host_gives_up_a_client_that_has_fallen_silent():
    code = Path(bootstrap.__file__).read_text().replace("SILENT_S = 120", "SILENT_S = 1")
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, bufsize=0) as host:
        host.stdin.write(b"\n")
        assert host.wait(60) == -signal.SIGALRM


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGTERM])
def test_no_signal_comes_between_the_stop_and_the_start(number):
    before = signal.getsignal(number)
    with rollout._uninterrupted():
        assert signal.getsignal(number) != before
    assert signal.getsignal(number) == before


def test_a_host_that_was_stopped_for_a_restart_starts_though_the_client_is_gone(folder, monkeypatch):
    monkeypatch.setattr(agent.Agent, "start", start := Mock())
    (host := agent.Agent()).stop(then={"setup": "new"})
    host.end()
    start.assert_called_once_with(setup="new")


def test_only_a_new_run_drops_inputs_and_only_those_that_were_sent(folder):
    for name in "staged/data/good", "staged/data/bad", "project/data/output":
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).touch()
    agent._place(["data/good", "data/bad"], ["data/good", "data/bad"], drops_the_rest=False)
    for is_new, left in (False, {"good", "bad", "output"}), (True, {"good", "output"}):
        agent._place(["data/good"], [], drops_the_rest=is_new)
        assert set(os.listdir("project/data")) == left


def test_the_locks_are_such_as_nfs_grants(folder, monkeypatch):
    """There, `flock` locks every byte, and a shared lock needs a file that is open for reading."""
    monkeypatch.setattr(fcntl, "flock", lambda file, _: fcntl.lockf(file, fcntl.LOCK_SH))
    assert not agent._is_launcher_alive()
    with open("claims", "ab") as file:
        turns.lock_before_the_claims(file.fileno())
        claim = turns.Claim(Path("claims"), b"one")
        assert not claim.has_rivals()
        rival = turns.Claim(Path("claims"), b"other")
        assert claim.has_rivals()
    claim.close()
    rival.close()


def test_no_other_version_of_a_pinned_package_is_sent(folder):
    with pytest.raises(InvalidInput, match="pip install pytest==1"):
        require_pins(replace(folder.load_run(), reference=Reference(requirements={"pytest": "pytest==1"})))


def test_nor_is_an_edited_module_from_the_python_path(tmp_path):
    (module := tmp_path / "lablib.py").write_text("BONUS = 100")
    sent = rollout._unedited_modules(files := {f"{build.SITE}/lablib.py": module}, {})
    assert rollout._unedited_modules(files, sent) == sent
    module.write_text("BONUS = 0")
    with pytest.raises(InvalidInput, match=r"lablib\.py has been edited"):
        rollout._unedited_modules(files, sent)


def test_a_folder_that_has_lost_its_fleet_file_takes_the_options_again(folder):
    folder.launched.touch()
    folder.note_contacts(Contacts(http=("10.0.0.1:8000",)))
    assert up._with_options(folder, {"hosts_file": "hosts", "remote_dir": "/scratch"}).remote_dir == "/scratch"


def test_no_host_is_to_import_a_backup_that_has_been_deleted(folder):
    run = replace(folder.load_run(), fork=Fork("old", is_of_backup=True))
    for importer in "gone", "":
        assert up._importer(folder, run, Fleet(hosts=(Host("gone"),), importer=importer), [Host("next")]) == ""


def test_down_passes_over_a_host_that_is_neither_listed_nor_a_member(folder, monkeypatch):
    Path("hosts").write_text("one\n")
    remember(folder, Fleet(hosts_file="hosts", hosts=(one := Host("one"), Host("dead", "", "10.0.0.4"))))
    monkeypatch.setattr(up, "Client", MagicMock())
    monkeypatch.setattr(up, "Rollout", steps := MagicMock())
    steps().__enter__().failures = {}
    up.down(dir=folder.path)
    steps().__enter__().connect.assert_called_once_with((one,), create=False)
