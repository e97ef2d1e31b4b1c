"""Real rings work on their snapshot, and take up only an update that changes no score."""

import subprocess
import sys

import pytest

from tests.ring.fixtures.fitness import EDITS, PROBLEM, edit, search_of
from tests.ring.fixtures.snapshots import LEAVES, rescored_wrongly
from tests.ring.harness import ask, evoring, refusal, until, write_search

SCRATCH = """
import subprocess
HERE = Path(__file__).resolve().parent

def evaluate(self, structure, parents):
    command = f"echo {structure['x']!r} > input.txt; sleep 0.1; cat input.txt"
    return Result(float(subprocess.check_output(command, shell=True, cwd=FOLDER)))

Hill.evaluate = evaluate
"""


@pytest.mark.parametrize("folder", ["None", "HERE"])
def test_noisy_evaluations_that_use_one_scratch_file_get_their_own_scores(tmp_path, folder):
    search = write_search(tmp_path, "evaluations = 20", "noisy = true\nisolated = false")
    ring = "--dir", tmp_path / "ring"
    edit(tmp_path, "hill.py", (tmp_path / "hill.py").read_text() + SCRATCH.replace("FOLDER", folder))
    said = evoring("run", search, "--peers", 1, "--evaluators", 4, *ring).stdout
    entries = ask("export", *ring, "--out", tmp_path / "out", "--top", 20)["candidates"]
    assert len(entries) == 20 and all(each["fitness"] == each["rescored"] for each in entries)
    assert 'outputs = ["input.txt"]' in said and (tmp_path / "input.txt").exists()
    assert all(each["fitness"] == each["structure"]["x"] for each in entries)


def test_an_edit_reaches_a_live_run_only_by_an_update_that_changes_no_score(tmp_path, new_ring):
    ring = new_ring(search_of(project := tmp_path / "project"), 1)
    edit(project, *EDITS["module"])
    ring.start()
    ring.await_evaluations(0, 5)
    assert "but the edited project gives" in refusal("update", *ring.at)
    edit(project, "shape.py", "def height(x):\n    return -x if x < 10 else 0\n")  # no result so far shows this
    assert "the edit of shape.py changes other scores" in refusal("update", *ring.at)
    edit(project, "shape.py", "def height(x):\n    return -x\n")
    edit(project, "hill.py", PROBLEM.replace("rng.uniform(1, 9)", "rng.uniform(0.5, 1)"))
    assert "changes hill.py. It repeated 4" in evoring("update", *ring.at).stdout
    until(lambda: ring.anyone.best().fitness > -1, "a child of the new code")
    (updated,) = until(lambda: ring.events(0, "updated"), "its event")
    for entry in map(ring.anyone.get, [each.id for each in ring.anyone.top(3).candidates]):
        assert entry.fitness == -entry.structure["x"] and entry.origin.snapshot in (
            ring.run.snapshot,
            updated["snapshot"],
        )
    assert ring.anyone.get(ring.anyone.best().id).origin.snapshot == updated["snapshot"] != ring.run.snapshot


def test_a_noisy_run_warns_of_an_edit_and_needs_a_word_for_an_update(tmp_path):
    search, ring = search_of(tmp_path, noisy=True), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 4\n")
    evoring("run", search, "--peers", 1, *ring)
    edit(tmp_path, "hill.py", PROBLEM + "# A comment\n")
    done = evoring("continue", *ring, "--evaluations", 8)
    assert "keeps its snapshot of hill.py" in done.stderr
    assert "--same-fitness" in refusal("update", *ring)
    evoring("update", *ring, "--same-fitness")
    assert "is as in the run's snapshot" in evoring("update", *ring).stdout


def test_a_noisy_run_that_the_last_release_began_goes_on_in_its_project(tmp_path, release):
    search, ring = (
        search_of(tmp_path, PROBLEM.replace("time.sleep(0.05)", 'os.system("sh run.sh")'), True),
        tmp_path / "ring",
    )
    search.write_text(search.read_text() + "evaluations = 4\n")
    edit(tmp_path, "run.sh", '[ "$EVORING_CHECK" ] || echo >> calls')
    evoring("run", search, "--peers", 1, "--dir", ring, env=release("c58b34c"))
    before = len((tmp_path / "calls").read_text())
    evoring("continue", "--dir", ring, "--evaluations", 8)
    assert len((tmp_path / "calls").read_text()) - before in (4, 5)  # the first may be made again
    edit(tmp_path, *EDITS["data"])
    assert "It differs in offset" in evoring("continue", "--dir", ring, "--evaluations", 12, code=2).stderr


def test_a_fork_scores_again_if_only_the_old_peers_saw_an_undeclared_file(tmp_path):
    (tmp_path / "rare.txt").write_text("5")
    rarely = f"len(parents) and structure['x'] > 8 and open('{tmp_path}/rare.txt').close()"
    search = search_of(tmp_path / "project", PROBLEM.replace("time.sleep(0.05)", rarely))
    search.write_text(search.read_text() + "evaluations = 300\n")
    evoring("run", search, "--peers", 1, "--dir", old := tmp_path / "old")
    said = evoring("fork", old / "run.toml", "--from", old, "--out", tmp_path / "new.toml").stdout
    assert "Every old result will be scored again" in said


@pytest.mark.parametrize(("method", "noisy"), [("breed", False), ("breed", True), ("random", False)])
def test_an_update_with_which_nothing_can_be_bred_is_refused(tmp_path, method, noisy):
    search, ring = search_of(tmp_path, noisy=noisy), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 4\n")
    evoring("run", search, "--peers", 1, *ring)
    edit(tmp_path, "hill.py", f"{PROBLEM}\nHill.{method} = lambda *_: 1 / 0\n")
    assert f"`{method}` failed 8 times in a row: ZeroDivisionError" in refusal("update", *ring, "--same-fitness")


READS = """
def evaluate(self, structure, parents, seen={!r}):
    import os
    with open(seen, "a") as file:
        file.write("." * ("EVORING_TRIALS" in os.environ))
    while os.path.getsize(seen) > 5 and not os.path.exists(seen + ".go"):
        time.sleep(0.01)
    return Result(structure["x"] + int(Path("a").read_text()))

Hill.evaluate = evaluate
"""


@pytest.mark.parametrize("mark", ["self.is_spent = True", "os.environ['USED'] = '1'"])
def test_an_export_scores_no_candidate_with_what_another_has_left(tmp_path, mark):
    assert not rescored_wrongly(tmp_path, mark)


def test_an_edit_of_data_stops_a_local_run_which_resumes_once_it_is_undone(tmp_path):
    search, (data, seen) = (
        write_search(tmp_path / "project", "evaluations = 30"),
        (tmp_path / "project/a", tmp_path / "n"),
    )
    data.write_text("0")
    edit(search.parent, "hill.py", (search.parent / "hill.py").read_text() + READS.format(str(seen)))
    command = "run", search, "--peers", 1, "--evaluators", 1, *(ring := ("--dir", tmp_path / "ring"))
    hurried = "import runpy, evoring.cli.run as run; run.HOLD_S = 0; runpy.run_module('evoring', run_name='__main__')"
    with subprocess.Popen(
        [sys.executable, "-c", hurried, *map(str, command)], stderr=subprocess.PIPE, text=True
    ) as run:
        try:
            until(lambda: seen.exists() and seen.stat().st_size > 5, "some results")
            data.write_text("1000")
            (tmp_path / "n.go").touch()
            assert "the problem reads a, which" in run.communicate(timeout=90)[1].splitlines()[-1]
        finally:
            run.terminate()
    assert run.returncode == 2
    data.write_text("0")
    evoring(*command)
    assert ask("best", *ring)["fitness"] < 1000


WRITES = """
import logging
logging.basicConfig(filename="run.log", filemode="w")

def evaluate(self, structure, parents):
    logging.error(structure["x"])
    return Result(structure["x"])

Hill.evaluate = evaluate
"""


def test_an_export_wipes_no_log_of_the_run(tmp_path):
    search, ring = write_search(tmp_path, "evaluations = 20"), ("--dir", tmp_path / "ring")
    edit(tmp_path, "hill.py", (tmp_path / "hill.py").read_text() + WRITES)
    evoring("run", search, "--peers", 2, *ring)
    before = (tmp_path / "run.log").read_text()
    (entry,) = ask("export", *ring, "--out", tmp_path / "out", "--top", 1)["candidates"]
    assert entry["rescored"] == entry["structure"]["x"]
    assert before.count("\n") >= 20 and (tmp_path / "run.log").read_text().startswith(before)


def test_run_says_once_that_evaluations_have_begun_to_take_turns(tmp_path):
    search = write_search(tmp_path, "duration_s = 8")
    edit(
        tmp_path, "hill.py", (tmp_path / "hill.py").read_text() + LEAVES.format("parents and os.system('date > late')")
    )
    said = evoring("run", search, "--peers", 2, "--dir", tmp_path / "ring").stderr
    assert said.count("run one at a time, since late changed") == 1


def test_status_names_a_peer_for_as_long_as_its_evaluations_take_turns(tmp_path, new_ring):
    def named():
        return [each.peers for each in ring.clients[0].status().obstacles if "one at a time" in each.message]

    search, mark = write_search(project := tmp_path / "project", "duration_s = 600"), tmp_path / "writes"
    writes = f"os.path.isdir({str(mark)!r}) and os.system('date > late')"
    edit(project, "hill.py", (project / "hill.py").read_text() + LEAVES.format(writes))
    ring = new_ring(search, 1)
    ring.start()
    ring.await_evaluations(0, 5)
    assert not named()
    mark.mkdir()
    assert until(named, "the obstacle") == [[0]]
    mark.rmdir()
    until(lambda: not named(), "the end of the turns")


SETTINGS = """
import os
Path("params").write_text(os.environ["PEAK"])

def evaluate(self, structure, parents):
    print(file=open("params", "a"))
    return Result(float(os.popen("cat param?").read().strip() or 2))

Hill.evaluate = evaluate
"""


def test_every_load_writes_anew_the_settings_to_which_evaluations_append(tmp_path, monkeypatch):
    search = write_search(tmp_path, "evaluations = 4", 'outputs = ["params"]')
    edit(tmp_path, "hill.py", (tmp_path / "hill.py").read_text() + SETTINGS)
    for peak, best in ("7", 7), ("", 2):
        monkeypatch.setenv("PEAK", peak)
        evoring("run", search, "--peers", 1, "--evaluators", 1, *(ring := ("--dir", tmp_path / f"ring-{best}")))
        assert ask("best", *ring)["fitness"] == best
