"""What an evaluator finds in its own copy of the project, and what becomes of that copy."""

import os
import subprocess
import sys
from contextlib import closing

import msgspec
import pytest

from evoring.evaluate.isolation.leftovers import LEFT, PREFIX
from evoring.evaluate.isolation.obstacles import obstacles
from evoring.evaluate.project import snapshot
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.watch.working_folder import HELD
from evoring.evaluate.workers.child import WorkerProcess
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from tests.host.fixtures import working_folder
from tests.host.fixtures.evaluator import evaluate
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import PROBLEM, home, outcome  # noqa: F401
from tests.host.support import a_run, on_uvloop


def a_pool(*arguments, **options):
    return working_folder.a_pool(*arguments, isolated=True, **options)


def taken(home, **declared):  # noqa: F811
    put(home / "made.py", PROBLEM.format("pass"))
    problem = ProblemSettings("made:Made", directory=str(home), **{"isolated": True} | declared)
    return snapshot.with_snapshot(a_run(problem=problem))


def left(home):  # noqa: F811
    """Once no copy remains."""
    assert not list(home.parent.rglob(f"{PREFIX}*"))
    files = (path for path in home.glob(f"{LEFT}/*/**/*") if not path.is_dir())
    return sorted(("/".join(path.relative_to(home).parts[2:]), path.read_text()) for path in files)


@on_uvloop
async def test_eight_evaluators_with_one_scratch_file_run_side_by_side(home):  # noqa: F811
    meet = "touch ../met/{0}; until [ $(ls ../met | wc -l) = 8 ]; do sleep 0.01; done"  # which turns could never end
    code = f"shell('echo {{0}} > scratch; {meet}; cat scratch')"
    with a_pool(home, slots=8, outputs=("../met/",), timeout_s=60) as pool:
        assert sorted(await scores(pool, *map(code.format, range(8)))) == list(range(8))
    assert left(home) == [("scratch", f"{each}\n") for each in range(8)]


@on_uvloop
async def test_all_that_an_evaluation_has_written_is_kept_and_nothing_else(home):  # noqa: F811
    put(home / "same", "2"), put(home / "linked", "3"), put(home / "moved", "4"), put(home.parent / "outside", "5")
    command = "printf 9 > a; touch same; ln linked ../hard; mv moved there; mkdir -p d/e; mv ../outside d/e; mkfifo p"
    with a_pool(home) as pool:
        assert await outcome(pool, f"shell({command!r}), 1") == 1
    assert left(home) == [("a", "9"), ("d/e/outside", "5"), ("there", "4")]
    assert (home / "a").read_text() + (home / "moved").read_text() == "14"


@on_uvloop
async def test_no_link_is_followed_when_a_copy_is_removed(home):  # noqa: F811
    put(home / "d/x", "1"), put(home.parent / "mine/x", "1"), (home.parent / "mine/empty").mkdir()
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('rm -r a d; ln -s $PWD/../mine d; ln -s ../mine/x a; cat a')") == 1
    assert sorted(os.listdir(home.parent / "mine")) == ["empty", "x"]


@on_uvloop
async def test_a_copy_of_an_input_is_real_so_clearing_it_spares_the_original(home):  # noqa: F811
    put(home / "models/a.bin", "7")
    with a_pool(home, inputs=("models",)) as pool:
        assert await outcome(pool, "shell('cp -r models w; cat w/a.bin; rm w/*.bin models/*')") == 7
    assert (home / "models/a.bin").read_text() == "7"


@on_uvloop
async def test_the_users_own_links_stay_links(home):  # noqa: F811
    put(home.parent / "data/x", "5"), put(home.parent / "big/x", "6"), (home.parent / "out").mkdir()
    for name, target in {"b": home / "a", "data": "../data", "big": "../big", "out": "../out"}.items():
        (home / name).symlink_to(target)
    with a_pool(home, inputs=("../data", "big"), outputs=("out/",)) as pool:
        assert await outcome(pool, "shell('printf 4 > a; cat b data/x big/x | tee out/seen')") == 456
        assert await outcome(pool, "sum(map(os.path.islink, os.listdir()))") == 4
    assert (home / "a").read_text() + (home.parent / "out/seen").read_text() == "1456"
    assert left(home) == [("a", "4")]


def test_links_are_part_of_the_name_of_an_isolated_snapshot_alone(home):  # noqa: F811
    put(home / "b", "1")
    plain = taken(home).snapshot
    (home / "b").unlink(), (home / "b").symlink_to("a")
    assert taken(home, isolated=False).snapshot == plain != taken(home).snapshot


@on_uvloop
async def test_a_worker_that_replaces_another_goes_on_in_its_copy_without_its_pipes(home):  # noqa: F811
    with a_pool(home, "os.mkfifo('requests')") as pool:
        (failed,) = await evaluate(pool, "shell('echo 1 >> log'), 1 / 0")
        assert "ZeroDivisionError" in failed.error
        assert await outcome(pool, "shell('echo 2 >> log; wc -l < log')") == 2
    assert left(home) == [("log", "1\n2\n")]


@pytest.mark.parametrize("read", ["open('result').read()", "shell('cat result')"])
@on_uvloop
async def test_an_evaluation_fails_if_its_solver_has_left_the_last_ones_output(home, read):  # noqa: F811
    with a_pool(home) as pool:
        for number in range(3):
            assert await outcome(pool, f"shell('echo {number} > result'), {read}") == number
        for _ in range(2):  # the second is in a new worker
            (failed,) = await evaluate(pool, f"shell('false'), {read}")
            assert failed.began and failed.error.startswith("it read result as an earlier evaluation had left it")


@on_uvloop
async def test_a_cache_is_no_stale_output(home):  # noqa: F811
    with a_pool(home) as pool:
        for _ in range(5):
            assert await outcome(pool, "shell('[ -f cache ] || echo 3 > cache'), open('cache').read()") == 3


@pytest.mark.parametrize("code", ["open('{}/a').read()", "shell('cat {}/a')", "shell('cd {} && cat a')"])
@on_uvloop
async def test_a_full_path_into_the_project_gives_no_score(home, code):  # noqa: F811
    with a_pool(home) as pool:
        assert (await outcome(pool, code.format(home))).startswith(f"{HELD}the problem uses {home}")


@pytest.mark.parametrize(
    ("load", "is_held"),
    [
        ("Path('../shared').write_text('2')", True),
        ("shell('printf 2 > ../shared')", True),
        ("shell('printf 2 > ../draft; mv ../draft ../shared')", False),
        ("shell('echo >> ../shared')", False),
    ],
)
@on_uvloop
async def test_a_file_that_each_load_rewrites_outside_its_copy_is_in_no_score(home, load, is_held):  # noqa: F811
    put(home.parent / "shared", "2")
    with a_pool(home, load) as pool:
        assert await outcome(pool, "1") == 1
        found = await outcome(pool, "open('../shared').read()")
        assert found.startswith(f"{HELD}each load of the problem writes") if is_held else found == 2


@on_uvloop
async def test_an_ignored_file_is_absent_and_is_named_if_the_problem_needs_it(home):  # noqa: F811
    put(home / "notes", "2")
    with a_pool(home, ignore=("notes",)) as pool:
        assert await outcome(pool, "os.listdir().count('notes')") == 0
        assert (await outcome(pool, "open('notes').read()")).startswith(f"{HELD}the problem reads notes, which")


@pytest.mark.parametrize(
    ("code", "name"),
    [
        ("os.path.exists('notes')", "notes"),
        ("shell('cat notes || echo 1')", "notes"),
        ("len(__import__('glob').glob('sets/*'))", "sets"),
        ("Path('private').is_file()", "private"),
    ],
)
@on_uvloop
async def test_a_call_that_does_without_a_file_which_only_the_project_has_gives_no_score(home, code, name):  # noqa: F811
    put(home / "notes", "2"), put(home / "sets/a", "2"), put(home / "private", "2"), put(home / ".git/HEAD", "2")
    (home / "private").chmod(0o600)
    with a_pool(home, ignore=("notes", "sets")) as pool:
        (home / "private").unlink()  # as on a machine that has joined
        assert await outcome(pool, "os.path.exists('.git/HEAD') + os.path.isdir('sets')") == 0
        assert str(await outcome(pool, code)).startswith(f"{HELD}the problem reads {name}, which")


@pytest.mark.parametrize("first", ["Path('out').unlink(True), 1", "shell('echo 1 > out; cat out; rm out')"])
@on_uvloop
async def test_an_old_output_in_the_project_does_not_hide_that_a_solver_has_failed(home, first):  # noqa: F811
    put(home / "out", "2")
    with a_pool(home, ignore=("out",)) as pool:
        assert await outcome(pool, first) == 1
        for _ in range(2):  # the second is in a new worker
            (failed,) = await evaluate(pool, "shell('false'), open('out').read()")
            assert failed.began and "FileNotFoundError" in failed.error


@on_uvloop
async def test_search_paths_into_the_project_lead_into_the_copy(home, monkeypatch):  # noqa: F811
    put(home / "src/cost.py", "import os; gain = open(os.path.dirname(__file__) + '/../a').read()")
    put(home / "bin/solve", "#!/bin/sh\necho 1"), (home / "bin/solve").chmod(0o755)
    monkeypatch.setenv("PYTHONPATH", str(home / "src"), prepend=os.pathsep)
    monkeypatch.setenv("PATH", str(home / "bin"), prepend=os.pathsep)
    with a_pool(home) as pool:
        put(home / "a", "2"), put(home / "bin/solve", "#!/bin/sh\necho 2")
        child = f"{sys.executable} -c 'import cost; print(cost.gain)'"
        for code in ("__import__('cost').gain", "shell('solve')", f"shell({child!r})"):
            assert await outcome(pool, code) == 1


@pytest.mark.parametrize("code", ["shell('cat ../g* || echo 1')", "open('../gain').read()"])
@on_uvloop
async def test_a_path_above_a_mounted_project_gives_no_score_until_it_is_declared(home, monkeypatch, code):  # noqa: F811
    monkeypatch.setattr(os.path, "ismount", lambda path: path == str(home))
    put(home.parent / "gain", "2")
    with a_pool(home) as pool:
        assert await outcome(pool, "os.listdir(), shell('mkdir d; cd d; cat ../a')") == 1
        assert str(await outcome(pool, code)).startswith(f"{HELD}the problem uses ../g")
    with a_pool(home, inputs=("../gain",)) as pool:
        assert await outcome(pool, code) == 2


def test_an_input_that_differs_is_in_no_copy(home):  # noqa: F811
    put(home / "images/x", "1")
    run = taken(home, inputs=("images",))
    put(home / "images/x", "2")
    refused = pytest.raises(InvalidInput, match="not as it was when the run began: images/x")
    with closing(Workspace(run)) as space, closing(WorkerProcess(run.problem, space.environment)) as worker, refused:
        worker.wait_until_loaded()
    assert left(home) == []


def test_the_room_for_all_copies_is_checked_before_any_is_made(home):  # noqa: F811
    put(home / "table", "0" * 1_000_000)
    run, disk = taken(home), os.statvfs(home)
    with pytest.raises(InvalidInput, match=r"a copy of the project for each evaluator.* needs [\d,]+ MB, but .* free"):
        Workspace(run, evaluators=2 * disk.f_blocks * disk.f_frsize // 1_000_000)
    assert left(home) == []


OWNER = """
import msgspec, os, sys
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.child import WorkerProcess
from evoring.model.search import Run
workspace = Workspace(run := msgspec.json.decode(sys.argv[1], type=Run))
worker = WorkerProcess(run.problem, workspace.environment)
worker.wait_until_loaded(), worker.close()
workspace._copies._janitor.kill()
os._exit(0)
"""


def test_the_next_owner_retires_the_copies_that_a_power_cut_has_left_and_no_others(home):  # noqa: F811
    run = taken(home)
    with closing(Workspace(run)) as living, closing(WorkerProcess(run.problem, living.environment)) as worker:
        worker.wait_until_loaded()
        (in_use,) = home.parent.glob(f"{PREFIX}*-0")
        subprocess.run([sys.executable, "-c", OWNER, msgspec.json.encode(run)], check=True)
        (abandoned,) = set(home.parent.glob(f"{PREFIX}*-0")) - {in_use}
        put(abandoned / "result", "1")
        Workspace(run).close()
        assert (in_use / "a").exists() and not abandoned.exists()
    assert left(home) == [("result", "1")]


@pytest.mark.parametrize(
    ("text", "declared", "found"),
    [
        ("", {"outputs": ("out/",)}, "its outputs out lie in the project"),
        ("", {"inputs": ("big",)}, "its inputs big lie in the project, and are too large"),
        ("mesh = '{}/a'", {}, "the project's full path is in solver.cfg"),
        ("cd {}; run", {}, "the project's full path is in solver.cfg"),
        ("{0}/.venv/bin/python {0}-old/a /mnt{0}/a {0}/out/x", {"outputs": ("../logs/", "{}/out/")}, ""),
    ],
)
def test_what_no_copy_can_serve_is_found_before_the_problem_is_loaded(home, monkeypatch, text, declared, found):  # noqa: F811
    monkeypatch.setattr("evoring.evaluate.isolation.obstacles.MOST_BYTES", 5)
    put(home / "solver.cfg", text.format(home)), put(home / "README.md", str(home)), put(home / "big", "123456")
    run = taken(home, **{key: tuple(each.format(home) for each in names) for key, names in declared.items()})
    assert [each[: len(found)] for each in obstacles(run)] == [found] * bool(found)
