"""A launcher must not start a peer again whose id has gone to another process."""

import subprocess

import pytest

from evoring.launch import output
from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import EXIT_REPLACED, Plan, Supervisor

WORDS = "a newer process runs as peer 0"


@pytest.mark.parametrize("log", ["", "x" * 2000 + f"\nevoring: {WORDS}\n"], ids=["full disk", "long log"])
def test_it_stays_down_whatever_became_of_its_last_words(tmp_path, monkeypatch, log):
    monkeypatch.setattr(output, "LOG_BYTES", 1000)
    folder, said = RingFolder(tmp_path), []
    supervisor = Supervisor(Plan(folder, "run", [0]), said.append, said.append)
    monkeypatch.setattr(supervisor, "_start", lambda due: supervisor._leaving.set())
    (slot,) = supervisor._slots
    folder.log(0).parent.mkdir(parents=True, exist_ok=True)
    folder.log(0).write_text(log)
    slot.child = subprocess.Popen(["sh", "-c", f"exit {EXIT_REPLACED}"])
    slot.child.wait()
    supervisor._watch()
    assert slot.ended and "stays down" in said[0] and (WORDS in said[0] or not log)
