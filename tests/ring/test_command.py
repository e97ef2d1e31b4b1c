"""A program as the fitness of real rings."""

import csv
import json
import os
import re
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from tests.ring.harness import ask, evoring, refusal, until

EXAMPLE = Path(__file__).parents[2] / "examples" / "simulator"


@pytest.fixture(autouse=True)
def temporary(tmp_path, monkeypatch):
    (folder := tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    yield folder
    until(lambda: not any("/.evoring-work-" in top for top, _, _ in os.walk(tmp_path)), "the evaluators' copies to go")


def working_in(folder):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            found += [int(process.name)] * os.readlink(process / "cwd").startswith(f"{folder}/")
    return found


def is_clear(temporary):
    return not (working_in(temporary) or list(temporary.glob("evoring-trial-*")))


def test_the_example_scores_rightly_through_a_kill_and_an_edit_of_its_template(tmp_path, temporary, new_ring):
    shutil.copytree(EXAMPLE, project := tmp_path / "project")
    (search := project / "search.toml").write_text(search.read_text().partition("[stop]")[0])
    (ring := new_ring(search, 3)).start()
    (deck := project / "case/beam.deck").write_text(deck.read_text().replace("2.0", "3.0"))
    ring.kill(1)
    ring.boot(1)
    ring.await_voting(1)
    for peer in ring.ids:
        ring.await_evaluations(peer, 20)
    assert "the edited project gives" in refusal("update", *ring.at)
    evoring("submit", *ring.at, json.dumps({"width": 0.005, "height": 0.3, "ribs": 0, "material": "steel"}), code=2)
    evoring("stop", *ring.at)
    ring.await_finish()
    (cause,) = ask("failures", *ring.at)["causes"]
    assert cause["error"] == "the command exited with status 1" and cause["traceback"].count("> no convergence") == 1
    kept = Path(re.search(r"Its folder is (\S+)", cause["traceback"])[1])
    assert f"width     {cause['structure']['width']}\n" in (kept / "beam.deck").read_text()
    evoring("history", *ring.at, "--out", history := tmp_path / "history.csv")
    rows = [row for row in csv.DictReader(history.read_text().splitlines()) if row["fitness"]]
    assert len(rows) > 20
    for row in rows:
        beam = json.loads(row["structure"])
        mass = {"steel": 7850, "aluminium": 2700}[beam["material"]] * beam["width"] * beam["height"] * 2
        assert float(row["fitness"]) == pytest.approx(mass + 0.4 * beam["ribs"])
    until(lambda: is_clear(temporary), "the folders to go")


LINGERS = """
[problem]
factory = "evoring:Command"
timeout_s = {timeout_s}
options.space.x = {{ float = [0, 1] }}
options.command = '''
(setsid sleep 999 > /dev/null 2>&1 &); sleep 999 & mktemp -d > /dev/null
if [ {{x}} = 0.123 ]; then echo stuck; : > hangs; wait; fi; echo {{x}}'''
"""


@pytest.mark.parametrize("end", ["timeout", "worker", "notice", "peer", "launcher and peer"])
def test_no_process_or_folder_outlasts_its_evaluation(tmp_path, temporary, launch, end):
    (project := tmp_path / "project").mkdir()
    (project / "search.toml").write_text(LINGERS.format(timeout_s=3 if end == "timeout" else 600))
    launcher = launch("run", project / "search.toml", "--peers", 1, "--evaluators", 1, dir=tmp_path / "ring")
    launcher.await_evaluations(0, 5)
    client = launch("submit", '{"x": 0.123}', dir=tmp_path / "ring")
    folder = until(lambda: next(temporary.glob("*/work/hangs"), None), "an evaluation to hang").parents[1]
    assert sorted(working_in(temporary)) == sorted(working_in(folder)) or end == "timeout"
    if end in ("worker", "notice"):
        shell = next(pid for pid in working_in(folder) if Path(f"/proc/{pid}/comm").read_text() == "sh\n")
        os.killpg(os.getpgid(shell), signal.SIGTERM) if end == "notice" else os.kill(os.getpgid(shell), signal.SIGKILL)
    elif end != "timeout":
        if end == "launcher and peer":  # a peer goes on without its launcher
            launcher.kill()
        os.kill(launcher.pids()[0], signal.SIGKILL)
    until(lambda: not (working_in(folder) or folder.exists()), "the evaluation to go")
    if end == "timeout":
        assert "timed out" in client.wait(code=2)
        until(lambda: "> stuck" in evoring("failures", "--dir", tmp_path / "ring").stdout, "its last output")
    launcher.kill()
    launcher.kill_peers()
    until(lambda: is_clear(temporary), "all to go")
    assert not (tmp_path / "ring/peer-0/failed").exists()
