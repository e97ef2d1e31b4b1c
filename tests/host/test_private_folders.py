"""A private folder behaves like the project itself, and an evaluation leaves nothing in it."""

import contextlib
import os
import tempfile

import pytest

from evoring.evaluate import snapshot, workspace
from evoring.evaluate.child import start_workers
from evoring.evaluate.leftovers import FAILURES_KEPT
from evoring.evaluate.pool import WorkerPool
from evoring.evaluate.workspace import Workspace
from evoring.model.search import ProblemSettings
from tests.host.support import a_run, on_uvloop
from tests.host.test_fork_server import FAIL, scores
from tests.host.test_other_data import put

PROBLEM = """
import logging.handlers, os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from evoring import Result

HERE = Path(__file__).resolve().parent

def shell(command):
    return os.popen(command).read()

class Made:
    random = breed = print

    def __init__(self):
        {}

    def evaluate(self, structure, parents):
        return Result(float(eval(f"[{{structure}}][-1]", globals(), {{"self": self}})))
"""
ALONE = "os.getpid()"  # such a problem is not forked after its load


@pytest.fixture
def home(tmp_path):
    put(tmp_path / "project" / "a", "1")
    return tmp_path / "project"


@contextlib.contextmanager
def a_pool(home, constructor="pass", slots=1, **declared):
    (home / "made.py").write_text(PROBLEM.format(constructor))
    run = snapshot.with_snapshot(a_run(problem=ProblemSettings("made:Made", directory=str(home), **declared)))
    with contextlib.ExitStack() as held:
        workspace = held.enter_context(contextlib.closing(Workspace(run, home.parent)))
        workers = start_workers(run.problem, [workspace.environment] * slots, held)
        identities = [each.wait_until_loaded() for each in workers]
        yield held.enter_context(contextlib.closing(WorkerPool(workers, identities[0], home.parent / "spool")))


def kept(home, name):
    return sorted(each.read_text() for each in home.parent.glob(f"written/*/{name}"))


@pytest.mark.parametrize("read", ["(HERE / 'a').read_text()", "shell(f'cat {HERE}/a')", "shell('cat ../project/a')"])
@on_uvloop
async def test_every_path_to_the_project_leads_to_the_working_folder(home, read):
    with a_pool(home) as pool:
        assert await scores(pool, code := f"Path('a').write_text('2'), {read}", FAIL, code) == [2, 2]


@on_uvloop
async def test_threads_of_two_evaluators_share_no_file_beside_the_code(home):
    (met := home.parent / "met").mkdir()
    write = "ThreadPoolExecutor().submit((HERE / 'a').write_text, '{0}').result(), os.mkdir('{1}/{0}')"
    wait = f"[time.sleep(0.01) for _ in iter(lambda: len(os.listdir('{met}')), 2)]"
    with a_pool(home, slots=2) as pool:
        codes = (f"{write.format(own, met)}, {wait}, (HERE / 'a').read_text()" for own in (2, 3))
        assert sorted(await scores(pool, *codes)) == [2, 3]


@pytest.mark.parametrize("loading", ["pass", ALONE])
@pytest.mark.parametrize("ending", [FAIL, "os._exit(1)"])
@on_uvloop
async def test_after_a_failure_the_folder_is_as_the_load_left_it_and_no_file_is_lost(home, loading, ending):
    mess = "shell('mkdir work; printf {} > work/x; chmod a-w work; rm a; printf 7 > made; ln -s made link')"
    look = "shell('cat a made; ls | wc -l').strip()"
    with a_pool(home, f"open('made', 'a').write('2'); {loading}") as pool:
        failures = (f"{mess.format(each)}, {ending}" for each in (5, 5, 6))
        assert await scores(pool, look, *failures, look) == [123, 123]
    assert kept(home, "work/x") == ["5", "6"]


LOOK = "shell('cat a in/b; ls -AR | wc -l').strip()"
BLIND = "__import__('evoring.evaluate.watch', fromlist='_')._libc.inotify_add_watch = lambda *_: -1"


@pytest.mark.parametrize("loading", ["pass", ALONE, BLIND])
@pytest.mark.parametrize(
    "mess",
    [
        "echo 1 | tee out.txt",
        "printf 7 > a; printf 8 >> in/b",
        "mkdir -p in/new/deep; touch in/new/deep/x; chmod a-w in/new/deep",
        "rm -r in; touch in; rm a; mkdir a",
        "mv in out; ln -s out in",
    ],
)
@on_uvloop
async def test_an_evaluation_finds_nothing_of_the_last_and_a_worker_that_repeats_its_writes_stays(home, loading, mess):
    put(home / "in/b", "2")
    with a_pool(home, loading) as pool:
        (first,) = await scores(pool, LOOK)
        assert await scores(pool, *[f"({LOOK}, shell('{mess}'))[0]"] * 3) == [first] * 3
        pids = await scores(pool, *[f"shell('{mess}'), os.getpid()"] * 3)
        assert pids == pids[:1] * 3 != []
        assert await scores(pool, "shell('printf 9 > in/b'), 0", LOOK) == [0, first]


@pytest.mark.parametrize("read", ["open('once').read()", "shell('cat once') or 0"])
@on_uvloop
async def test_a_file_that_the_problem_makes_only_once_is_there_for_each_evaluation(home, read):
    once = "hasattr(self, 'done') or setattr(self, 'done', shell('printf 5 > once'))"
    with a_pool(home) as pool:
        assert await scores(pool, *[f"{once}, shell('touch out'), {read}"] * 4) == [5] * 4


@pytest.mark.parametrize("command", ["touch out run_{}.txt", "mkdir {0}; touch {0}/out", "mktemp -p ."])
@on_uvloop
async def test_a_programs_files_with_new_names_are_cleared(home, command):
    with a_pool(home, ALONE) as pool:
        (first,) = await scores(pool, look := "len(os.listdir())")
        assert await scores(pool, *(f"({look}, shell('{command.format(x)}'))[0]" for x in range(6))) == [first] * 6


@pytest.mark.parametrize(
    "write",
    [
        "Path(__import__('tempfile').mkdtemp(dir='.'), 'out').touch()",
        "Path(str(__import__('uuid').uuid4())).touch()",
    ],
)
@on_uvloop
async def test_files_with_new_names_are_cleared_and_cost_no_worker(home, write):
    with a_pool(home, ALONE) as pool:
        (first,) = await scores(pool, look := "os.getpid() * 100 + len(os.listdir())")
        assert await scores(pool, *(f"({look}, {write.format(x)})[0]" for x in range(30))) == [first] * 30


@pytest.mark.parametrize(
    ("keys", "read"),
    [
        ([(1,), (2,), (3, 1)], "shell(f'cat {key}.x')"),
        ([(1, 2), (3, 1)], "shell(f'cat {key}.?')"),
        ([(1,), (2, 1)], "shell(f'cat {key}.?')"),
    ],
)
@on_uvloop
async def test_a_cache_with_a_file_for_each_key_is_there_when_the_problem_remembers_it(home, keys, read):
    fill = "os.known.get(key) or os.known.update({key: Path(f'{key}.x').write_text('1')})"
    with a_pool(home, "os.known = {}") as pool:
        codes = (f"sum(len(({fill}, {read})[1]) for key in {each})" for each in keys)
        assert await scores(pool, *codes) == [len(each) for each in keys]


@pytest.mark.parametrize(
    ("command", "name", "whole"),
    [
        ("printf {} >> log", "log", "0123"),
        ("printf {} | tee -a log", "log", "0123"),
        ("sh run.sh {}", "in/log", "0123"),
        ("printf {} >> a", "a", "10123"),
        ("printf x > deck; printf {} >> deck", "deck", "x3"),
    ],
)
@on_uvloop
async def test_a_log_of_the_shell_loses_no_line_and_shows_none_to_the_next_evaluation(home, command, name, whole):
    put(home / "run.sh", 'mkdir in; cd in; LOG=log; printf $1 >> "$LOG"')
    with a_pool(home) as pool:
        codes = (f"shell('{command.format(x)}'), os.path.getsize('{name}')" for x in range(4))
        sizes = await scores(pool, *codes)
    assert sizes == sizes[:1] * 4 and kept(home, name) == [whole]


@on_uvloop
async def test_a_database_whose_index_is_in_memory_is_not_restored_under_it(home):
    loading = "import dbm.dumb; self.db = dbm.dumb.open('db'); self.db['a'] = '0'; self.db.sync()"
    with a_pool(home, loading) as pool:
        codes = (f"self.db.update({{'{x}': '{x}'}}), self.db.get('1', 1)" for x in (1, 2))
        assert await scores(pool, *codes) == [1, 1]


@pytest.mark.parametrize(
    ("loading", "write"),
    [
        ("pass", "open('log', 'a').write('{}')"),
        ("self.log = open('log', 'w', buffering=1)", "print({}, file=self.log)"),
        (
            "self.solver = os.popen('cat > log', 'w')",
            "print({0}, file=self.solver, flush=True), shell('until grep -qs {0} log; do :; done')",
        ),
    ],
)
@on_uvloop
async def test_a_log_loses_no_line_and_costs_no_worker(home, loading, write):
    with a_pool(home, loading) as pool:
        codes = (f"{write.format(number)}, os.getpid()" for number in range(4))
        assert await scores(pool, *codes) == await scores(pool, "os.getpid()") * 4
    assert "".join("".join(kept(home, "log")).split()) == "0123"


@on_uvloop
async def test_failures_leave_a_few_versions_of_a_file_and_all_of_a_log(home):
    with a_pool(home) as pool:
        await scores(pool, *(f"open('log', 'a').write('{x}'), shell('printf {x} > core'), {FAIL}" for x in range(9)))
    assert kept(home, "core") == list("012345678")[-FAILURES_KEPT - 1 :]
    assert "".join(kept(home, "log")) == "012345678"


@on_uvloop
async def test_what_the_snapshot_leaves_out_is_still_found(home):
    names = {".env": "", "plots/a": "", "in/b.ipynb": "", "env/pyvenv.cfg": "", "in/id": "-----BEGIN PRIVATE KEY"}
    for name, text in names.items():
        put(home / name, text)
    with a_pool(home, ignore=("plots", "*.ipynb")) as pool:
        assert await scores(pool, f"sum(map(os.path.exists, {list(names)}))") == [len(names)]


@on_uvloop
async def test_new_files_beside_the_project_are_kept(home):
    with a_pool(home) as pool:
        await scores(pool, "os.mkdir('../models'), Path('../models/x').write_text('5')")
    assert kept(home, "parent/models/x") == ["5"]


@pytest.mark.parametrize(
    ("walk", "is_large"),
    [
        ("len(list(Path('data').rglob('*.csv')))", True),
        ("sum(name.endswith('.csv') for _, _, names in os.walk(HERE) for name in names)", True),
        ("shell('find data -name *.csv | wc -l')", False),
        ("shell('find data -name *.csv | wc -l')", True),
        ("os.listdir('data'), shell('find . -name *.csv | wc -l')", True),
    ],
)
@on_uvloop
async def test_a_walk_enters_a_declared_folder(home, walk, is_large):
    for name in ("small/a", "big/a", "big/deep/a"):
        put(home / f"data/{name}.csv", "1")
    for number in range(snapshot.NAMED_INPUTS * is_large):
        (home / f"data/big/{number}").touch()
    with a_pool(home, inputs=("data/big",), outputs=("data/big/log",)) as pool:
        assert await scores(pool, walk, FAIL, walk, "open('data/big/log', 'a').write('x')") == [3, 3, 1]
    assert (home / "data/big/log").read_text() == "x" and len(list(home.rglob("*.csv"))) == 3


@pytest.mark.parametrize("data", ["data", "../data"])
@on_uvloop
async def test_find_and_grep_see_declared_files_as_in_the_project(home, data):
    put(home / data / "deep/x.csv", "needle")
    walks = ["find {} -type f", "find {}/ -size -7c", "find . {} -maxdepth 2 -type f -name x.csv", "grep -lr needle {}"]
    walks += ["find {} -name x.csv", "grep needle --recursive {}", "grep -e -r {}/deep/x.csv", "find {} -type l"]
    commands = [f"{each.format(data)} | wc -l" for each in walks]
    with a_pool(home, inputs=(data,)) as pool:
        assert await scores(pool, *(f"shell('{each}')" for each in commands)) == [1, 1, 1, 1, 1, 1, 0, 0]


@on_uvloop
async def test_find_and_grep_see_the_large_files_of_a_snapshot(home, monkeypatch):
    monkeypatch.setattr(workspace, "COPIED_BYTES", 0)
    with a_pool(home) as pool:
        assert await scores(pool, "shell('find -type f -name a | wc -l')", "shell('grep -rhx 1')") == [1, 1]


@pytest.mark.parametrize("start", [".", "work", "work/link"])
@on_uvloop
async def test_find_removes_nothing_through_a_link_that_the_evaluation_made(home, start):
    put(precious := home.parent / "other/x", "1")
    with a_pool(home, inputs=("a",)) as pool:
        command = f"mkdir work; ln -s {precious.parent} work/link; find {start} -type f -name x -delete"
        assert await scores(pool, f"shell('{command}'), 0") == [0]
    assert precious.exists()


@on_uvloop
async def test_unfolding_a_large_folder_is_no_part_of_the_timeout(home):
    for number in range(snapshot.NAMED_INPUTS + 1):
        put(home / f"big/{number}", "")
    slow = "link = os.link; os.link = lambda *names, **options: time.sleep(0.004) or link(*names, **options)"
    with a_pool(home, slow, inputs=("big",), timeout_s=2) as pool:
        assert await scores(pool, "shell('find big | wc -l')") == [snapshot.NAMED_INPUTS + 2]


@on_uvloop
async def test_a_draft_is_renamed_into_an_output_on_another_file_system(home, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if os.stat(other).st_dev == home.stat().st_dev:
            pytest.skip("the test's own folder is in shared memory too")
        monkeypatch.setattr(tempfile, "tempdir", other)
        with a_pool(home, outputs=("out/",)) as pool:
            code = "shell('mkdir d; printf 5 | tee x d/x'), os.replace('x', 'out/x'), Path('d').rename('out/d')"
            assert await scores(pool, f"{code}, len(os.listdir())") == [3]
    assert [each.read_text() for each in home.glob("out/**/x")] == ["5", "5"]


@on_uvloop
async def test_a_private_folder_in_shared_memory_keeps_a_log(home, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", "/dev/shm")
    with a_pool(home) as pool:
        await scores(pool, *(f"open('log', 'a').write('{x}')" for x in range(3)))
    assert kept(home, "log") == ["012"]


@on_uvloop
async def test_a_declared_log_that_is_rotated_loses_no_line(home):
    handler = "logging.handlers.RotatingFileHandler('log', maxBytes=5, backupCount=9)"
    with a_pool(home, f"logging.root.addHandler({handler})", outputs=("log",)) as pool:
        await scores(pool, *(f"logging.error({number}), 0" for number in range(8)))
    assert sorted("".join([*kept(home, "log.*"), (home / "log").read_text()]).split()) == list("01234567")


@pytest.mark.parametrize("use", ["__import__('cost').C", "shell(os.sys.executable + ' -m cost')"])
@on_uvloop
async def test_an_edit_does_not_arrive_by_the_import_path(home, monkeypatch, use):
    put(home / "src/cost.py", "print(C := 1)")
    monkeypatch.setenv("PYTHONPATH", str(home / "src"), prepend=os.pathsep)
    with a_pool(home) as pool:
        put(home / "src/cost.py", "print(C := 2)")
        assert await scores(pool, use) == [1]


HOOK = """
import importlib.util, sys
MAPPING = {{"cost": "{0}/src/cost"}}

class Finder:
    def find_spec(name, path, target=None):
        return importlib.util.spec_from_file_location(name, MAPPING[name] + "/__init__.py") if name in MAPPING else None

sys.meta_path.append(Finder)
"""


@pytest.mark.parametrize("use", ["__import__('cost.part').part.C", "shell(os.sys.executable + ' -m cost.part')"])
@pytest.mark.parametrize("install", ["import __editable___cost_finder", "import sys; sys.path.append('{0}/src')"])
@on_uvloop
async def test_an_edit_does_not_arrive_by_an_editable_install(home, monkeypatch, install, use):
    put(home / "src/cost/__init__.py", "")
    put(home / "src/cost/part.py", "print(C := 1)")
    put(home.parent / "site/__editable___cost_finder.py", HOOK.format(home))
    put(home.parent / "site/sitecustomize.py", install.format(home))
    monkeypatch.setenv("PYTHONPATH", str(home.parent / "site"), prepend=os.pathsep)
    with a_pool(home) as pool:
        put(home / "src/cost/part.py", "print(C := 2)")
        assert await scores(pool, use) == [1]
