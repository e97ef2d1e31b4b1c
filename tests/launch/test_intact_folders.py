"""A launcher starts no member on an empty folder beside its own."""

import socket
import subprocess
import time

import pytest

from evoring.cli import launch
from evoring.host.folder import DataFolder
from evoring.launch import own_address
from evoring.launch.folder import RingFolder, Whereabouts
from evoring.launch.own_address import OwnAddress
from evoring.launch.slot import Slot
from evoring.launch.supervisor import EXIT_REFUSED, EXIT_REPLACED, Plan, Supervisor
from evoring.peer.replication.hand_over import HANDED_OVER
from tests.ring.fixtures.clusters import init


def keep(folder, name, id, machine=None, left=False):
    """As a peer that has run there leaves it."""
    data = DataFolder(folder.data(name), "run", id)
    data.claim()
    data.close()
    folder.record(name, Whereabouts("127.0.0.1:1", "127.0.0.1:2", machine or socket.gethostname(), 0.0, left=left))


def exits(supervisor, slot, code, words):
    supervisor._plan.folder.log(slot.peer).write_text(f"evoring: {words}\n")
    slot.child = subprocess.Popen(["sh", "-c", f"exit {code}"])
    supervisor._on_exit(slot, slot.child.wait())


@pytest.fixture(scope="module")
def run_file(tmp_path_factory):
    return init(tmp_path_factory.mktemp("project"), 1)[1]


@pytest.fixture
def folder(tmp_path):
    return RingFolder(tmp_path)


@pytest.fixture
def planned(run_file, folder, monkeypatch):
    def plan(**options):
        launch.launch(run_file, given=launch.Launching(dir=folder.path, host="127.0.0.1", evaluators=1, **options))
        return list(plans[-1].peers), plans[-1].twins

    plans = []
    monkeypatch.setattr(launch, "room_for", lambda *_: [])
    monkeypatch.setattr(launch, "_supervise", lambda run, plan, _: plans.append(plan))
    return plan


def test_an_id_is_started_on_the_folder_that_has_it(folder, planned):
    keep(folder, "m0", 5)
    keep(folder, "m0-1", 6)
    keep(folder, "m1", 7, left=True)
    keep(folder, 2, 9)
    assert planned(ids="5-9") == (["m0", "m0-1", 7, 8, 2], {})


def test_a_plain_launch_takes_this_machines_member_before_it_makes_a_new_one(folder, planned):
    keep(folder, 4, 4, machine="another")
    assert planned() == (["m0"], {})
    keep(folder, 5, 5)
    assert planned() == ([5], {})
    keep(folder, "m0", 6)
    assert planned() == (["m0"], {})


def test_both_folders_of_one_member_are_started(folder, planned):
    keep(folder, "m0", 5)
    keep(folder, 5, 5)
    assert planned() == (["m0"], {5: "m0"})
    assert planned(ids="5") == ([5], {"m0": 5})
    keep(folder, "m0", 5, left=True)  # it has handed over
    assert planned() == ([5], {}) and planned(machine=0) == (["m0"], {5: "m0"})


@pytest.mark.parametrize("words", [HANDED_OVER, "This one could not hand over its history."])
def test_the_second_is_started_once_the_first_is_up_and_until_it_has_handed_over(folder, planned, words):
    keep(folder, "m0", 5)
    keep(folder, 5, 5)
    supervisor = Supervisor(Plan(folder, "run", ["m0"], twins={5: "m0"}), print, print)
    first, second = supervisor._slots
    first.child = object()
    assert supervisor._awaits_its_twin(second) and not supervisor._awaits_its_twin(first)
    (first.data / "events.jsonl").write_text('{"event":"restart"}\n')
    assert not supervisor._awaits_its_twin(second)
    exits(supervisor, second, EXIT_REPLACED, words)
    assert second.ended and planned() == (["m0"], {} if words == HANDED_OVER else {5: "m0"})


def test_a_port_in_use_is_blamed_on_the_launchers_own_options(folder):
    supervisor = Supervisor(Plan(folder, "run", [0], is_launched=True), print, (said := []).append)
    exits(supervisor, supervisor._slots[0], EXIT_REFUSED, "cannot listen on a:7000 (--listen): the port is in use")
    assert "--port and --http-port" in said[0] and "--listen" not in said[0]


@pytest.mark.parametrize("given", [None, "127.0.0.1"])
def test_a_machine_that_moves_is_not_named_by_its_former_address(folder, monkeypatch, given):
    names = []
    monkeypatch.setattr(
        Slot, "start", lambda slot, lock, join, options: names.append(options[options.index("--machine") + 1])
    )
    address = OwnAddress(given, "--host", lambda: ["127.0.0.1:7000"])
    supervisor = Supervisor(Plan(folder, "run", [0], address=address, is_launched=True), print, print)
    supervisor._start(supervisor._slots)
    monkeypatch.setattr(own_address, "is_here", lambda ip: False)
    monkeypatch.setattr(own_address, "_towards", lambda peers: "127.0.0.2")
    monkeypatch.setattr(OwnAddress, "_may_move_to", lambda *_: True)
    address._seen_at = time.monotonic() - 2 * own_address.AWAY_S
    supervisor._start(supervisor._slots)
    supervisor._slots[0].release()
    assert names == ["127.0.0.1", "127.0.0.2"]
