"""Which peers a launcher runs on a machine, and with how many evaluators."""

import time

import pytest
from msgspec.structs import replace

from evoring.cli import launch
from evoring.launch.folder import RingFolder, Whereabouts
from evoring.launch.slot import Slot
from evoring.launch.supervisor import Supervisor
from evoring.model.files import load_run, write_run
from tests.ring.fixtures.clusters import init


@pytest.fixture
def started(tmp_path, monkeypatch):
    """Gives each peer's evaluators and the number of its first."""
    run_file, found = init(tmp_path, 1)[1], {}

    def note(slot, lock, join, options):
        found[slot.peer] = tuple(int(options[options.index(name) + 1]) for name in ("--evaluators", "--first-slot"))

    def start(seconds, **options):
        run = load_run(run_file)
        write_run(replace(run, reference=replace(run.reference, seconds=seconds)), run_file, update=True)
        found.clear()
        given = launch.Launching(dir=tmp_path / "ring", host="127.0.0.1", port=0, http_port=0, **options)
        launch.launch(run_file, given=given)
        return found

    monkeypatch.setattr(Slot, "start", note)
    monkeypatch.setattr(launch, "room_for", lambda *_: [])
    monkeypatch.setattr(
        launch, "_supervise", lambda run, plan, _: (s := Supervisor(plan, print, print))._start(s._slots)
    )
    return start


def test_only_quick_evaluations_on_a_wide_machine_get_several_peers(started):
    assert started(0.0001, evaluators=32) == {"m0": (32, 0)}
    assert started(0.8, evaluators=384) == {"m0": (384, 0)}
    assert started(0.0001, evaluators=384, ids="0") == {0: (384, 0)}
    assert started(0.05, evaluators=130) == {"m0": (44, 0), "m0-1": (43, 44), "m0-2": (43, 87)}
    assert started(0.05, evaluators=128, machine=7).keys() == {"m7", "m7-1"}


def test_a_narrower_machine_runs_every_sibling_that_has_not_left(started, tmp_path):
    folder = RingFolder(tmp_path / "ring")
    folder.create()
    for name in ("m0", "m0-1", "m0-2", "m0-10", "m1-1"):
        folder.data(name).mkdir()
        folder.record(name, Whereabouts("10.0.0.1:7000", "10.0.0.1:8000", "gone", time.time(), left=name == "m0-2"))
    assert started(0.05, evaluators=6) == {"m0": (2, 0), "m0-1": (2, 2), "m0-10": (2, 4)}
