"""The exit status of a peer says whether all that it had is safe."""

from types import SimpleNamespace

import pytest

from evoring.cli import peer
from evoring.launch.supervisor import EXIT_LEFT, EXIT_REPLACED
from evoring.model.errors import NotLeft, Unsure
from evoring.peer.ports import Replaced


def run(monkeypatch, behave, left_status=0, leave_within_s=0.0):
    monkeypatch.setattr(peer, "_run", lambda run, options, old, narrator: behave(narrator))
    monkeypatch.setattr(peer, "id_in", lambda folder: 3)
    peer._run_and_exit(None, SimpleNamespace(id=3, data=None, leave_within_s=leave_within_s), None, left_status)


def test_a_member_that_has_notice_while_it_is_starting_says_that_it_has_not_left(monkeypatch):
    def get_a_signal(narrator):
        raise SystemExit(0)

    run(monkeypatch, get_a_signal)
    with pytest.raises(NotLeft, match="still starting"):
        run(monkeypatch, get_a_signal, leave_within_s=5.0)


def test_history_that_was_left_behind_is_no_success(monkeypatch, capfd):
    def leave(narrator):
        narrator("left_behind", {"files": "3-1.jsonl.gz"})
        narrator("left", {})
        return True

    with pytest.raises(Unsure, match=r"3-1\.jsonl"):
        run(monkeypatch, leave)
    with pytest.raises(SystemExit, match=str(EXIT_LEFT)):
        run(monkeypatch, leave, EXIT_LEFT)
    said = capfd.readouterr().err
    assert "3-1.jsonl" in said and "handed everything" not in said


def test_a_launcher_learns_of_a_replacement_from_the_status(monkeypatch):
    def give_way(narrator):
        narrator("replaced", {"by": "elsewhere"})
        raise Replaced("a newer process runs as peer 3", "elsewhere")

    with pytest.raises(Replaced):
        run(monkeypatch, give_way)
    with pytest.raises(SystemExit, match=str(EXIT_REPLACED)):
        run(monkeypatch, give_way, EXIT_LEFT)
