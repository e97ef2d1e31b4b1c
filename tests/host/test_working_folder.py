"""Evaluations work in the project itself, where no edit and no other evaluator changes a score in silence."""

import asyncio
import contextlib
import fcntl
import os
import sqlite3
import subprocess
import tempfile

import pytest

from evoring.evaluate.project import snapshot
from evoring.evaluate.watch.working_folder import HELD
from evoring.model.errors import InvalidInput
from tests.host.fixtures.evaluator import evaluate
from tests.host.fixtures.fork_server import FAIL, scores
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import (
    BLIND,
    a_pool,
    before_any_python,
    home,  # noqa: F401
    is_held_for,
    outcome,
)
from tests.host.support import on_uvloop, until

# ruff: noqa: F811

NATIVE = "(c := __import__('ctypes').CDLL(None)).read(d := c.open(b'a', 0), b := bytes(2), 1) and c.close(d) or b[:1]"


@pytest.mark.parametrize("read", ["(HERE / 'a').read_text()", "shell(f'cat {HERE}/a')", "shell('cat ../project/a')"])
@on_uvloop
async def test_every_path_to_the_project_leads_to_the_working_folder(home, read):
    with a_pool(home) as pool:
        assert await scores(pool, code := f"Path('a').write_text('2'), {read}", FAIL, code) == [2, 2]


@pytest.mark.parametrize("is_blind", [False, True])
@pytest.mark.parametrize(
    ("write", "read"),
    [
        ("ThreadPoolExecutor().submit((HERE / 'a').write_text, '{}').result()", "(HERE / 'a').read_text()"),
        ("shell('printf {} > a')", "shell('cat ?')"),
        ("shell('rm -rf work; mkdir -p work/in; printf {} > work/in/x')", "shell('cat work/*/x; rm -r work')"),
        ("shell('head -c {} /dev/zero > $(echo out).bin')", "os.path.getsize('out.bin')"),
    ],
)
@on_uvloop
async def test_evaluators_that_share_a_scratch_file_get_their_own_scores(home, monkeypatch, write, read, is_blind):
    before_any_python(home, monkeypatch, BLIND * is_blind)
    with a_pool(home, slots=3) as pool:
        outputs = await evaluate(pool, *(f"{write.format(x)}, time.sleep(0.03), {read}" for x in range(9)))
    assert sorted((each.job, each.record.fitness) for each in outputs) == [(x, x) for x in range(9)]


@pytest.mark.parametrize("name", ["a", "out"])
@pytest.mark.parametrize("read", ["open('{}').read()", "shell('cat {}')"])
@on_uvloop
async def test_an_evaluation_whose_program_writes_nothing_fails_and_gets_no_earlier_score(home, name, read):
    with a_pool(home) as pool:
        codes = [f"shell('[ {x} = 3 ] || echo {x} > {name}'), {read.format(name)}" for x in range(5)]
        outputs = [(await evaluate(pool, code))[0] for code in codes]
    assert (failed := outputs.pop(3)).began and f"it read {name} as an earlier" in failed.error
    assert [each.record.fitness for each in outputs] == [0, 1, 2, 4]


@on_uvloop
async def test_loads_that_share_a_scratch_file_get_their_own_data(home):
    own = "Path('x').write_text(str(os.getpid())); time.sleep(0.2); self.pid = int(Path('x').read_text())"
    with a_pool(home, own, slots=3) as pool:
        assert await scores(pool, *["time.sleep(0.05), self.pid - os.getpid()"] * 6) == [0] * 6


@on_uvloop
async def test_the_wait_for_a_turn_is_no_part_of_the_timeout(home):
    with a_pool(home, slots=6, timeout_s=2) as pool:
        codes = (f"Path('x').write_text('{x}'), time.sleep(0.5), Path('x').read_text()" for x in range(6))
        assert sorted(await scores(pool, *codes)) == [*range(6)]


@pytest.mark.parametrize("write", ["shell('echo >> out/log')", "open('log', 'a').write('x')"])
@on_uvloop
async def test_outputs_and_logs_need_no_turns(home, write):
    wait = "[time.sleep(0.01) for _ in iter(lambda: len(list(Path('out').glob('?'))), 2)]"
    with a_pool(home, slots=2, outputs=("out/",), timeout_s=20) as pool:
        await scores(pool, f"{write}, 0")
        assert await scores(pool, *(f"{write}, os.mkdir('out/{x}'), {wait}, 1" for x in range(2))) == [1, 1]


@on_uvloop
async def test_machines_that_share_the_folder_refuse_a_problem_with_scratch_files(home, monkeypatch):
    before_any_python(
        home, monkeypatch, "import evoring.evaluate.watch.turns as t; t.is_on_a_network = lambda folder: True"
    )
    with a_pool(home) as pool, open(home / ".evoring-machines", "a+") as claims:
        assert await outcome(pool, code := "Path('x').write_text('5'), Path('x').read_text()") == 5
        fcntl.lockf(claims, fcntl.LOCK_SH, 1, 1)
        assert "writes x in a folder that other machines" in await outcome(pool, code)
        assert await outcome(pool, "7") == 7


@pytest.mark.parametrize("edit", ["printf 2 > a", "printf 2 > b; mv b a", "printf 2 > ../b; ln -sf ../b a", "mv a b"])
@pytest.mark.parametrize("read", ["open('a').read()", "shell('cat [a]') or 0", NATIVE])
@on_uvloop
async def test_an_edit_of_data_holds_evaluations_until_it_is_undone(home, read, edit):
    read = f"os.path.exists('a') and ({read})"
    with a_pool(home) as pool:
        assert await scores(pool, *[read] * 3) == [1] * 3
        subprocess.run(edit, shell=True, cwd=home, check=True)
        assert str(await outcome(pool, read)).startswith(HELD)
        (home / "a").unlink(missing_ok=True)
        put(home / "a", "1")
        assert await outcome(pool, read) == 1


@on_uvloop
async def test_what_was_read_during_an_edit_does_not_stay_in_memory(home):
    with a_pool(home, "self.read = __import__('functools').cache(Path('a').read_text)") as pool:
        put(home / "a", "2")
        assert is_held_for("a", await outcome(pool, "self.read()"))
        put(home / "a", "1")
        assert await outcome(pool, "self.read()") == 1


@pytest.mark.parametrize("read", ["len(os.listdir('data'))", "shell('cat data/* | wc -c')"])
@on_uvloop
async def test_a_file_that_is_added_to_the_data_holds_evaluations(home, read):
    put(home / "data/1.csv", "1")
    with a_pool(home) as pool:
        assert await outcome(pool, read) == 1
        put(home / "data/2.csv", "1")
        assert is_held_for("data/2.csv", await outcome(pool, read))


@pytest.mark.parametrize("change", ["sed -i s/X/{}/ deck", "echo {} >> deck"])
@on_uvloop
async def test_a_problem_that_counts_on_getting_its_template_back_is_refused(home, change):
    put(home / "deck", "X\n")
    with a_pool(home) as pool:
        for x in range(2):
            assert is_held_for("deck", await outcome(pool, f"shell('{change.format(x)}'), len(open('deck').read())"))


@pytest.mark.parametrize("read", ["open('a').read()", "shell('cat a')"])
@on_uvloop
async def test_edits_of_code_and_of_files_that_are_never_read_hold_nothing(home, read):
    for name in ("README.md", "old.log", "run.log", "plot.png"):
        put(home / name, "old\n")
    edits = "sed -i s/d/dd/ README.md; echo >> .made.py.swp; sed -i 1i1/0 made.py; echo; rm -f old.log"
    edits += "; echo > plot.png"
    with a_pool(home, slots=2) as pool, (home / "run.log").open("a") as log:
        assert await scores(pool, *[f"time.sleep(0.05), {read}"] * 4) == [1] * 4
        with subprocess.Popen(f"while sleep 0.01; do {edits}; done", shell=True, cwd=home, stdout=log) as user:
            try:
                found = await scores(pool, *[f"time.sleep(0.05), {read}", FAIL] * 4)
            finally:
                user.kill()
        (home / "made.py").unlink()
        assert found + await scores(pool, FAIL, FAIL, read) == [1] * 5


@on_uvloop
async def test_a_slow_evaluation_is_not_made_again_for_an_edit_of_code_or_notes(home, monkeypatch):
    before_any_python(home, monkeypatch, "import evoring.evaluate.watch.calls as c; c.SLOW_REFERENCE_S = 0")
    put(home / "README.md", "old")
    with a_pool(home, outputs=("out/",)) as pool:
        wait = "shell('echo >> out/calls; until [ -e out/go ]; do sleep 0.01; done; cat a')"
        result = asyncio.create_task(outcome(pool, wait))
        await until((home / "out/calls").exists)
        subprocess.run("sed -i 1i1/0 made.py README.md; cat made.py; touch out/go", shell=True, cwd=home, check=True)
        assert await result == 1 and (home / "out/calls").read_text() == "\n"


@pytest.mark.parametrize("is_left_over", [False, True])
@pytest.mark.parametrize("write", ["Path('params.py').write_text('X={}')", "shell('printf X={} > params.py')"])
@on_uvloop
async def test_a_module_that_each_evaluation_generates_is_imported_as_it_was_written(home, write, is_left_over):
    put(home / "train.py", "import params; print(params.X)")
    if is_left_over:
        put(home / "params.py", "X=9")
    with a_pool(home) as pool:
        codes = (f"{write.format(x)}, shell(os.sys.executable + ' train.py')" for x in range(3))
        assert [await outcome(pool, code) for code in codes] == [0, 1, 2]


@on_uvloop
async def test_a_module_of_the_project_comes_before_one_of_python(home):
    put(home / "statistics.py", "mean = 5")
    with a_pool(home) as pool:
        assert await scores(pool, "__import__('statistics').mean") == [5]


def test_a_load_that_changes_the_data_that_it_reads_is_refused(home):
    doubles = "Path('a').write_text(Path('a').read_text() * 2)"
    with pytest.raises(InvalidInput, match="the problem reads a, which"), a_pool(home, doubles):
        pass


@pytest.mark.parametrize("declared", [(), ("data",)])
@on_uvloop
async def test_a_database_with_a_write_ahead_log_can_be_read(home, declared):
    (home / "data").mkdir()
    with contextlib.closing(sqlite3.connect(home / "data/db")) as db:
        db.executescript("pragma journal_mode = wal; create table t (x); insert into t values (4)")
    read = "self.db.execute('select x from t').fetchall()[0][0]"
    loading = f"self.db = __import__('sqlite3').connect('file:data/db?mode=ro', uri=True); {read}"
    with a_pool(home, loading, slots=2, inputs=declared) as pool:
        assert await scores(pool, read, FAIL, read) == [4, 4]


@pytest.mark.parametrize("read", ["open('once').read()", "shell('cat once') or 0"])
@on_uvloop
async def test_a_file_that_the_problem_makes_only_once_is_there_for_each_evaluation(home, read):
    once = "hasattr(self, 'done') or setattr(self, 'done', shell('printf 5 > once'))"
    with a_pool(home) as pool:
        assert await scores(pool, *[f"{once}, shell('touch out'), {read}"] * 4) == [5] * 4


@pytest.mark.parametrize("command", ["touch out run_{}.txt", "mkdir {0}; touch {0}/out", "mktemp -p ."])
@on_uvloop
async def test_a_programs_files_with_new_names_stay_and_cost_no_worker(home, command):
    with a_pool(home) as pool:
        await scores(pool, f"shell('{command.format(9)}'), 0")
        before = len(os.listdir(home))
        pids = await scores(pool, *(f"shell('{command.format(x)}'), os.getpid()" for x in range(4)))
    assert pids == pids[:1] * 4 and len(os.listdir(home)) == before + 4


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
        assert [await outcome(pool, code) for code in codes] == [len(each) for each in keys]


@pytest.mark.parametrize(
    "command", ["[ -f log ] || echo x > log; echo {} >> log", "echo {} | dd of=log oflag=append conv=notrunc"]
)
@on_uvloop
async def test_a_log_of_a_program_loses_no_line(home, command):
    with a_pool(home, slots=2) as pool:
        await scores(pool, *(f"shell('{command.format(x)}'), 1 / {x % 2}" for x in range(6)))
    assert set((home / "log").read_text().split()) >= set("012345")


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
        ("pass", "print({}, file=self.__dict__.get('log') or self.__dict__.setdefault('log', open('log', 'a')))"),
        ("self.log = open('log', 'w')", "print({}, file=self.log)"),
        (
            "self.solver = os.popen('cat > log', 'w')",
            "print({0}, file=self.solver, flush=True), shell('until grep -qs {0} log; do :; done')",
        ),
    ],
)
@on_uvloop
async def test_a_log_loses_no_line_and_costs_no_worker(home, loading, write):
    with a_pool(home, loading) as pool:
        pids = [await outcome(pool, f"{write.format(number)}, os.getpid()") for number in range(4)]
        assert pids == await scores(pool, "os.getpid()") * 4
    assert "".join((home / "log").read_text().split()) == "0123"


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
    assert (home.parent / "models/x").read_text() == "5"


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
    walks += ["command -p find {} -type f", "find {}/.. -name x.csv -size -7c"]
    commands = [f"{each.format(data)} | wc -l" for each in walks]
    with a_pool(home, inputs=(data,)) as pool:
        assert await scores(pool, *(f"shell('{each}')" for each in commands)) == [1, 1, 1, 1, 1, 1, 0, 0, 1, 1]


@pytest.mark.parametrize("start", [".", "work", "work/link"])
@on_uvloop
async def test_find_removes_nothing_through_a_link_that_the_evaluation_made(home, start):
    put(precious := home.parent / "other/x", "1")
    with a_pool(home, inputs=("a",)) as pool:
        command = f"mkdir work; ln -s {precious.parent} work/link; find {start} -type f -name x -delete"
        assert await scores(pool, f"shell('{command}'), 0") == [0]
    assert precious.exists()


@on_uvloop
async def test_native_code_renames_a_draft_into_an_output_wherever_temporary_files_go(home, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if os.stat(other).st_dev == home.stat().st_dev:
            pytest.skip("the test's own folder is in shared memory too")
        monkeypatch.setattr(tempfile, "tempdir", other)
        with a_pool(home, outputs=("out/",)) as pool:
            code = "shell('printf 5 > x'), __import__('ctypes').CDLL(None).rename(b'x', b'out/x')"
            assert await scores(pool, code) == [0]
    assert (home / "out/x").read_text() == "5"


@on_uvloop
async def test_a_declared_log_that_is_rotated_loses_no_line(home):
    handler = "logging.handlers.RotatingFileHandler('log', maxBytes=5, backupCount=9)"
    with a_pool(home, f"logging.root.addHandler({handler})", outputs=("log",)) as pool:
        await scores(pool, *(f"logging.error({number}), 0" for number in range(8)))
    assert {line for each in home.glob("log*") for line in each.read_text().split()} == set("01234567")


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
