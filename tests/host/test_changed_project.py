"""Links, removals, additions and native code reach no score unnoticed, and what is harmless holds nothing."""

import contextlib
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.workspace import Workspace
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from tests.host.fixtures.changed_project import LIBC, NO_FANOTIFY, require_fanotify, user
from tests.host.fixtures.evaluator import evaluate as evaluate_all
from tests.host.fixtures.fork_server import FAIL, scores
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.snapshot import a_noisy_run
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import BLIND, a_pool, before_any_python, home, is_held_for, outcome
from tests.host.support import a_run, on_uvloop

__all__ = ["home"]

RUN = "__import__('subprocess').check_output"
CHANGES = {
    "data": ("Path('data/k.csv').read_text()", "ln -sfn v2 data"),
    "terms/penalty.py": (
        "sum(__import__('importlib').import_module('terms.' + each.stem).K for each in Path('terms').glob('*.py'))",
        "rm terms/penalty.py",
    ),
    "model.py": (f"{RUN}([__import__('sys').executable, 'train.py'])", "sed -i s/1/1000/ model.py"),
}
REMOTE = (
    "import evoring.evaluate.watch.turns as t, evoring.evaluate.watch.inotify as w; "
    "t.is_on_a_network = lambda _: True; w.REMOVED = w.CREATED = 0"
)


@pytest.mark.parametrize("name", CHANGES)
@on_uvloop
async def test_a_change_to_the_project_is_in_no_score(home, name):
    files = {"v1/k.csv": "1", "v2/k.csv": "1000"}
    files |= {"terms/gain.py": "K = 1000", "terms/penalty.py": "K = -999", "model.py": "def k():\n    return 1\n"}
    files["train.py"] = "import inspect, model\nexec(inspect.getsource(model.k))\nprint(k())\n"
    for each, text in files.items():
        put(home / each, text)
    user(home, "ln -s v1 data")
    value, change = CHANGES[name]
    with a_machine(await a_noisy_run(home, value), home) as evaluate:
        assert await evaluate() == 1
        user(home, change)
        found = await evaluate()
        assert found == 1 if name == "model.py" else is_held_for(name, found)


@pytest.mark.parametrize("other", ["v2/k.csv", "v2/j.csv"])
@on_uvloop
async def test_a_link_that_a_program_follows_holds_evaluations_until_it_is_switched_back(home, other):
    put(home / "v1/k.csv", "1"), put(home / other, "2"), user(home, "ln -s v1 data")
    with a_pool(home) as pool:
        user(home, "ln -sfn v2 data")
        assert await outcome(pool, "7") == 7
        assert "the problem reads data" in str(await outcome(pool, code := "shell('cat data/*')"))
        user(home, "ln -sfn v1 data")
        assert await outcome(pool, code) == 1


@pytest.mark.parametrize(("folder", "earlier"), [("data/", 0), ("data/", 1), ("", 1)])
@pytest.mark.parametrize("setting", ["", BLIND, REMOTE], ids=["local", "blind", "remote"])
@on_uvloop
async def test_a_file_that_a_pattern_no_longer_finds_holds_evaluations(home, monkeypatch, folder, earlier, setting):
    before_any_python(home, monkeypatch, setting)
    put(home / f"{folder}1.csv", "1"), put(home / f"{folder}2.csv", "2")
    with a_pool(home) as pool:
        code = f"shell('cat {folder}*.csv')"
        assert not earlier or await outcome(pool, code) == 12
        (home / f"{folder}2.csv").unlink()
        assert is_held_for(f"{folder}2.csv", await outcome(pool, code))


@on_uvloop
async def test_an_unread_table_beside_a_script_can_be_removed(home):
    put(home / "1.csv", "1"), put(home / "old.csv", "2"), put(home / "train.py", "import csv; print(*open('1.csv'))")
    with a_pool(home) as pool:
        assert await outcome(pool, code := "shell(os.sys.executable + ' train.py')") == 1
        (home / "old.csv").unlink()
        assert await outcome(pool, code) == 1


@on_uvloop
async def test_a_program_may_clear_leftovers_from_beside_its_data(home):
    put(home / "case/in.dat", "1"), put(home / "case/step9.dat", "2")
    with a_pool(home) as pool:
        assert await scores(pool, *["shell('rm -f case/step*; cat case/i*')"] * 4) == [1] * 4


@on_uvloop
async def test_a_file_that_is_added_under_a_name_that_a_noisy_problem_looks_for_is_in_no_score(home):
    run = await a_noisy_run(home, "Path('gain.txt').read_text() if os.path.exists('gain.txt') else 1")
    with a_machine(run, home) as evaluate:
        assert await evaluate() == 1
        put(home / "gain.txt", "2")
        assert is_held_for("gain.txt", await evaluate())
        (home / "gain.txt").unlink()
        assert await evaluate() == 1


@on_uvloop
async def test_nor_is_one_that_is_added_while_a_program_runs(home):
    code = "shell(':'), {}, open('gain').read() if os.path.exists('gain') else 1"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code.format(0)) == 1
        assert is_held_for("gain", await during(pool, home, code.format(WAIT), "echo 2 > gain"))


@on_uvloop
async def test_a_result_that_the_first_program_failed_to_write_is_no_addition(home):
    code = "shell('rm -f re?; [ {0} = 0 ] || echo {0} > re$(echo s)'), os.path.exists('res') and open('res').read()"
    with a_pool(home) as pool:
        assert [await outcome(pool, code.format(x)) for x in (0, 1, 0, 2)] == [0, 1, 0, 2]


@on_uvloop
async def test_an_edited_file_that_only_another_program_keeps_reading_holds_nothing(home):
    require_fanotify(home)
    put(home / (name := "table.csv"), "1")
    with a_pool(home) as pool:
        put(home / name, "2")
        code = "time.sleep(0.3), 1"
        assert await outcome(pool, code) == 1
        with subprocess.Popen(f"while read x < {name} || :; do sleep 0.01; done", shell=True, cwd=home) as reader:
            try:
                assert await outcome(pool, code) == 1
                connect = "__import__('socket').socket(1).connect_ex('../server')"  # which may be that reader
                assert is_held_for(name, await outcome(pool, f"{connect}, {code}"))
            finally:
                reader.kill()


@pytest.mark.parametrize("name", ["solver.toml", "table.log"])
@pytest.mark.parametrize("setting", ["", NO_FANOTIFY], ids=["fanotify", "inotify"])
@on_uvloop
async def test_an_edit_of_settings_that_only_native_code_reads_is_in_no_score(home, monkeypatch, name, setting):
    before_any_python(home, monkeypatch, setting)
    put(home / name, "1")
    with a_pool(home, LIBC) as pool:
        code = f"text := os.read(file := c.open(b'{name}', 0), 9), os.close(file), text"
        assert await outcome(pool, "0") == 0 and await outcome(pool, code) == 1
        put(home / name, "2")
        assert is_held_for(name, await outcome(pool, code))


@pytest.mark.parametrize(("name", "is_left_over"), [("sim.out", False), ("sim.out", True), ("sim.log", False)])
@pytest.mark.parametrize("setting", ["", NO_FANOTIFY, BLIND], ids=["both", "inotify", "fanotify"])
@on_uvloop
async def test_native_code_shares_no_scratch_file_of_any_name(home, monkeypatch, name, is_left_over, setting):
    before_any_python(home, monkeypatch, setting)
    if is_left_over:
        put(home / name, "old")
    code = f"c.write(d := c.creat(b'{name}', 0o600), bytes(99), {{}}), c.close(d), time.sleep(0.03), "
    code += f"c.read(d := c.open(b'{name}', 0), bytes(99), 99) + c.close(d)"
    with a_pool(home, LIBC, slots=3) as pool:
        outputs = await evaluate_all(pool, *map(code.format, range(12)))
    assert sorted((each.job, each.record.fitness) for each in outputs) == [(x, x) for x in range(12)]


@on_uvloop
async def test_a_native_scratch_file_needs_a_turn_even_if_no_second_writer_shows(home):
    """The kernel merges the events of two writers that are in step."""
    code = "open('out/calls', 'a').write('x'), c.write(d := c.creat(b's', 0o600), b'x', 1), c.close(d), "
    code += "c.read(d := c.open(b's', 0), bytes(9), 9) + c.close(d)"
    with a_pool(home, LIBC, outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == await outcome(pool, code) == 1
    assert (home / "out/calls").read_text() == "xx"


@on_uvloop
async def test_the_user_may_keep_reading_a_table_to_which_a_problem_with_programs_appends(home):
    put(home / "log.csv", "x\n")
    code = "open('log.csv', 'a').write('1'), {}, shell('cat a')"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code.format(0)) == 1
        for calls in ("xx", "x", "x", "x"):  # the reader may be its program, so it takes turns
            assert await during(pool, home, code.format(WAIT), "tail log.csv") == 1
            assert (home / "out/calls").read_text() == calls
            user(home, "rm out/*")


@pytest.mark.parametrize("slots", [1, 3])
@on_uvloop
async def test_a_program_may_rewrite_a_table_of_which_the_snapshot_has_the_header(home, slots):
    put(home / "result.csv", "drag\n")
    code = "shell('(echo drag; echo {}) > result.csv'), open('result.csv').read()[5:]"
    with a_pool(home, slots=slots) as pool:
        assert sorted(await scores(pool, *map(code.format, range(9)))) == [*range(9)]


@on_uvloop
async def test_the_problem_may_lock_its_own_folder(home):
    with a_pool(home, slots=2) as pool:
        assert await scores(pool, *["shell('flock -w 5 . cat a') or 0"] * 2) == [1] * 2


@on_uvloop
async def test_the_peers_own_event_log_costs_no_evaluation(home, monkeypatch):
    monkeypatch.setenv("EVORING_PEER_EVENTS", str(home / "events.jsonl"))
    rotation = "echo >> events.jsonl; mv events.jsonl events.jsonl.1; echo > events.jsonl; cat events.jsonl"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "shell('cat a')") == await during(pool, home, f"{WAIT}, 1", rotation) == 1
    assert (home / "out/calls").read_text() == "x"


def test_a_live_run_keeps_its_files_in_a_copy_that_another_run_would_use(home):
    runs = []
    for text in "12":
        put(home / "made.py", text)
        run = snapshot.with_snapshot(a_run(problem=ProblemSettings("made:Made", directory=str(home), outputs=("o",))))
        snapshot.store(run, home.parent)
        runs.append(replace(run, run_id=text * len(run.run_id), folder=str(home.parent)))
    shutil.rmtree(home)
    with contextlib.closing(Workspace(runs[0])), pytest.raises(InvalidInput, match="another run is at work"):
        Workspace(runs[1]).close()
    assert (home / "made.py").read_text() == "1"
    Workspace(runs[1]).close()
    assert (home / "made.py").read_text() == "2"


@on_uvloop
async def test_a_link_is_not_switched_by_what_is_ignored_under_its_name(home):
    put(home / "v1/k", "1"), put(home / "v1/plots/p", "2"), put(home / "v1/big", "3"), user(home, "ln -s v1 data")
    with a_pool(home, ignore=("data/plots",), inputs=("data/big",)) as pool:
        assert await outcome(pool, "open('data/k').read()") == 1


@pytest.mark.parametrize("write", ["c.close(c.creat(b'store.h5', 0o600))", "shell('echo > st$(echo ore).h5')"])
@on_uvloop
async def test_what_a_load_looks_for_and_evaluations_write_unseen_is_no_addition(home, write):
    with a_pool(home, f"{LIBC}; os.path.exists('store.h5')") as pool:
        assert await scores(pool, *[code := f"{write}, 1"] * 3, FAIL, code) == [1] * 4
