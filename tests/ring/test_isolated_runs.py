"""Real rings whose evaluators each work in a copy of the project."""

import os
import subprocess

import pytest

from evoring.client import Client
from evoring.evaluate.isolation.leftovers import LEFT, PREFIX
from evoring.model.files import load_run
from tests.host.fixtures.checkpoint_folders import ordinary  # noqa: F401
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import argv, ask, evoring, refusal, until

PROBLEM = """\
import os, platform, subprocess
from evoring import Result

class Solved:
    def random(self, rng):
        return {{"x": rng.randrange(10**9)}}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        x = structure["x"]
        return Result(float({score}))
"""
SOLVE = "subprocess.check_output(['sh', 'solve.sh', str(x)])"
FAIL = "its evaluations fail there"
SCRIPT = "echo $1 > in; sleep 0.05; echo $1 >> log; echo $1 >> $CALLS; echo $(( $(cat in) * $(cat ga?n) ))"


@pytest.fixture
def project(tmp_path, monkeypatch):
    def write(keys="noisy = true", stop="evaluations = 20", score=SOLVE):
        (home := tmp_path / "lab/project").mkdir(parents=True, exist_ok=True)
        (home / "solved.py").write_text(PROBLEM.format(score=score))
        (home / "solve.sh").write_text(SCRIPT)
        (home / "gain").write_text("1")
        (home / "search.toml").write_text(f'[problem]\nfactory = "solved:Solved"\n{keys}\n[stop]\n{stop}\n')
        return home / "search.toml"

    monkeypatch.setenv("CALLS", str(tmp_path / "calls"))
    return write


def copies(folder):
    return [name for _, folders, _ in os.walk(folder) for name in folders if name.startswith(PREFIX)]


def has_kept_every_row(tmp_path):
    """A kill may fall between a program's two writes."""
    rows = {row for log in tmp_path.rglob("log") for row in log.read_text().split()}
    return rows >= set((tmp_path / "calls").read_text().split())


def scores_its_own(*ring):
    return all(each["fitness"] == each["structure"]["x"] for each in ask("top", *ring, "-k", 20)["candidates"])


def test_a_noisy_run_that_starts_programs_is_isolated_through_edits_kills_and_a_join(tmp_path, project, launch):
    search, ring = project(stop="duration_s = 600"), tmp_path / "ring"
    first = launch("run", search, "--peers", 2, "--evaluators", 2, dir=ring)
    first.await_evaluations(0, 10)
    assert "each evaluator works in its own copy" in first.output and load_run(ring / "run.toml").problem.isolated
    (search.parent / "gain").write_text("2")
    first.kill(), first.kill_peers()
    until(lambda: not copies(tmp_path), "the copies to go")
    assert has_kept_every_row(tmp_path)

    invitation = tmp_path / "far/invitation.toml"
    second = launch("run", search, "--evaluators", 2, dir=ring)
    second.await_evaluations(0, second.await_evaluations(0, 1) + 10)
    assert "keeps its snapshot of gain" in second.output
    invitation.parent.mkdir()
    evoring("invite", "--dir", ring, "--out", invitation)
    invitation.write_text(invitation.read_text().replace(str(search.parent), "/not/on/this/machine"))
    joiner = launch("join", invitation, *HERE, dir=tmp_path / "far/ring")
    until(lambda: any(len(each.read_text().split()) > 5 for each in invitation.parent.rglob("log")), "its evaluations")
    evoring("stop", "--dir", ring)
    second.wait(), joiner.kill(), joiner.kill_peers()
    entries = ask("export", "--dir", ring, "--out", tmp_path / "out", "--top", 20)["candidates"]
    assert all(each["fitness"] == each["rescored"] == each["structure"]["x"] for each in entries) and entries
    until(lambda: not copies(tmp_path), "the joiner's copies to go")
    assert has_kept_every_row(tmp_path) and list(invitation.parent.glob(f"{LEFT}/*/log"))


def test_a_killed_try_leaves_no_copy(tmp_path, project, held):
    search = project("isolated = true", score="os.system('echo 1 > made; sleep 600')")
    held.callback((trying := held.enter_context(subprocess.Popen(argv("try", search)))).kill)
    until(lambda: list(tmp_path.glob(f"lab/{PREFIX}*/made")), "the evaluation")
    trying.kill()
    until(lambda: not copies(tmp_path), "the copy to go")
    assert [each.name for each in search.parent.glob(f"{LEFT}/*/*")] == ["made"]


def test_an_ordinary_user_needs_no_right_to_the_folder_above_unless_a_path_leads_there(tmp_path, project, ordinary):  # noqa: F811
    def run(search, ring):
        command = *ordinary, *argv("run", search, "--peers", 1, "--evaluators", 3, "--dir", tmp_path / ring)
        return subprocess.run(command, capture_output=True, text=True)

    search = project("isolated = true\ninputs = ['sets']")
    (search.parent / "sets").mkdir(), (search.parent / "sets/a").touch(), (tmp_path / "lab/data").touch()
    (search.parent / "sets").chmod(0o555), (tmp_path / "lab").chmod(0o555)
    assert (done := run(search, "ring")).returncode == 0, done.stderr
    assert scores_its_own("--dir", tmp_path / "ring")
    assert not copies(tmp_path) and has_kept_every_row(tmp_path) and not list(tmp_path.glob(f"lab/*/{LEFT}/*/sets"))
    refused = run(project("isolated = true\ninputs = ['../data']"), "other")
    assert refused.returncode == 2 and "is not writable. Give those paths in full" in refused.stderr


@pytest.mark.parametrize(
    ("keys", "score", "reason"),
    [
        ("outputs = ['log']", SOLVE, "its outputs log lie in the project"),
        ("ignore = ['gain']", "subprocess.getoutput('cat gain || echo 2')", "it reads gain, which the snapshot"),
        ("ignore = ['gain']", "subprocess.getoutput('cat ga?n 2>&- || echo 2')", "it reads gain, which the snapshot"),
        ("ignore = ['gain']", "subprocess.check_output('test -e ga?n; echo $?', shell=True) == b'0\\n' or 1 / 0", FAIL),
        ("", "subprocess.getoutput('cd ../proj*; echo 1 > in; cat in; rm in')", "writes and reads in in the real"),
        ("", "subprocess.getoutput('cd ../proj*; mkdir -p w; sleep 0.1; echo 1 > w/in; cat w/in')", "and reads w/in"),
    ],
)
def test_init_refuses_a_run_that_no_copy_can_serve_until_the_user_chooses(tmp_path, project, keys, score, reason):
    init = "init", project(f"noisy = true\n{keys}", score=score), "--out", tmp_path / "run.toml"
    assert reason in (said := refusal(*init)) and "`isolated = false`" in said
    project(f"noisy = true\nisolated = false\n{keys}", score=score)
    evoring(*init)
    assert not load_run(tmp_path / "run.toml").problem.isolated


@pytest.mark.parametrize(("keys", "score"), [("", SOLVE), ("noisy = true", "len(platform.processor()) + x")])
def test_an_exact_run_or_a_librarys_look_at_the_processor_isolates_nothing(tmp_path, project, keys, score):
    said = evoring("init", project(keys, score=score), "--out", tmp_path / "run.toml").stdout
    assert not load_run(tmp_path / "run.toml").problem.isolated
    assert ("with `isolated = true`" in said) == (score == SOLVE)


def test_try_says_what_a_new_run_will_do(project):
    assert "each evaluator works in its own copy" in evoring("try", project(), "-n", 2).stdout
    assert "A new run is refused" in evoring("try", project("noisy = true\noutputs = ['log']"), "-n", 2).stdout


def test_a_run_that_takes_turns_can_be_resumed_isolated(tmp_path, project):
    def go_on(keys, code=0):
        search = project(keys, "evaluations = 5")
        return evoring("run", search, "--peers", 1, "--evaluators", 2, "--dir", ring, code=code)

    ring = tmp_path / "ring"
    go_on("")
    assert "its outputs log lie in the project" in go_on("isolated = true\noutputs = ['log']", code=2).stderr
    go_on("isolated = true")
    before = (tmp_path / "lab/project/log").read_text()
    evoring("continue", "--dir", ring, "--evaluations", 30)
    assert scores_its_own("--dir", ring) and (tmp_path / "lab/project/log").read_text() == before
    assert not copies(tmp_path) and has_kept_every_row(tmp_path)


def test_a_noisy_run_that_has_begun_in_the_project_stays_there(tmp_path, project):
    options = "--peers", 1, "--evaluators", 1, "--dir", tmp_path / "ring"
    evoring("run", project("noisy = true\nisolated = false", "evaluations = 5", "x"), *options)
    assert "or fork the run" in refusal(
        "run", project("noisy = true\nisolated = true", "evaluations = 5", "x"), *options
    )
    assert not load_run(tmp_path / "ring/run.toml").problem.isolated


def test_scratch_files_of_others_and_unread_private_or_ignored_files_refuse_no_run(tmp_path, project, held):
    search = project("noisy = true\nignore = ['notes', '.other']")
    (search.parent / "notes").write_text("1"), (search.parent / "own").write_text("1")
    (search.parent / "own").chmod(0o600)
    command = "while sleep 0.02; do echo 1 > .other; read line < .other; done"
    held.callback(held.enter_context(subprocess.Popen(command, shell=True, cwd=search.parent)).kill)
    evoring("init", search, "--out", tmp_path / "run.toml")
    assert load_run(tmp_path / "run.toml").problem.isolated


def test_a_problem_that_could_not_be_loaded_again_in_its_copy_is_refused(tmp_path, project):
    search = project("noisy = true\nisolated = true")
    with (search.parent / "solved.py").open("a") as module:
        module.write("os.mkdir('work')\n")
    assert "its second load in one copy" in refusal("init", search, "--out", tmp_path / "run.toml")


def test_an_update_moves_to_new_copies_and_a_restored_backup_stays_isolated(tmp_path, project, launch):
    search, ring = project("isolated = true", "duration_s = 600"), tmp_path / "ring"
    (search.parent / "same").symlink_to("gain")
    running = launch("run", search, "--peers", 1, "--evaluators", 2, dir=ring)
    running.await_evaluations(0, 5)
    old, module = set(copies(tmp_path)), search.parent / "solved.py"
    module.write_text(module.read_text().replace("10**9", "10**9, 2 * 10**9"))
    evoring("update", "--dir", ring)
    until(lambda: not old & set(copies(tmp_path)), "the old copies to go")
    until(lambda: running.ask(0, Client.best).fitness >= 10**9, "a child of the new code")
    evoring("backup", "--dir", ring, "--out", tmp_path / "backup")
    evoring("stop", "--dir", ring), running.wait()
    evoring("restore", tmp_path / "backup", "--dir", restored := tmp_path / "restored")
    again = launch("run", "--evaluators", 2, dir=restored)
    again.await_evaluations(0, again.await_evaluations(0, 1) + 5)
    assert {each.is_symlink() for each in tmp_path.glob(f"**/{PREFIX}*-0/same")} == {True}
    evoring("stop", "--dir", restored), again.wait()
    assert scores_its_own("--dir", restored) and not copies(tmp_path) and has_kept_every_row(tmp_path)
