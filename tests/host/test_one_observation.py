"""What one call has shown excuses no later one, and what the user has looked at holds none."""

import asyncio
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from evoring.evaluate.watch.ledger import TURNS
from evoring.evaluate.workers.child import start_workers
from tests.host.fixtures.changed_project import LIBC, require_fanotify, user
from tests.host.fixtures.evaluator import evaluate
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.one_observation import PIPE, with_a_user
from tests.host.fixtures.other_data import put
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import a_pool, home, is_held_for, outcome
from tests.host.support import on_uvloop, until

__all__ = ["home"]

SERVER = """
import os, socket
server = socket.socket(socket.AF_UNIX)
server.bind("../draft"), server.listen(), os.rename("../draft", "../door")
while True:
    with server.accept()[0] as client:
        client.send(open("a", "rb").read())
"""
CLIENTS = {
    "ctypes": (SERVER, r"c.connect(d := c.socket(1, 1, 0), b'\1\0../door', 9), t := os.read(d, 9), os.close(d), t"),
    "pipe": (PIPE, "open('../door', 'w').close(), open('../answer').read()"),
}


@pytest.mark.parametrize("client", CLIENTS)
@on_uvloop
async def test_an_edit_that_a_server_reads_now_and_then_is_in_no_score(home, client):
    program, code = CLIENTS[client]
    with subprocess.Popen([sys.executable, "-c", program], cwd=home) as server:
        try:
            await until((home.parent / "door").exists)
            with a_pool(home, LIBC) as pool:
                assert await outcome(pool, "1") == await outcome(pool, code) == 1
                put(home / "a", "2")
                assert is_held_for("a", await outcome(pool, code))
        finally:
            server.kill()


@pytest.mark.parametrize(("modules", "calls"), [("uvloop", "xx"), ("numpy.random, ssl, uuid, sqlite3", "x")])
@on_uvloop
async def test_a_reader_may_be_a_server_only_if_a_library_can_connect(home, modules, calls):
    require_fanotify(home)
    with a_pool(home, f"import {modules}", outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == 1
        put(home / "a", "2")
        assert await during(pool, home, f"{WAIT}, 1", "cat a") == 1
    assert (home / "out/calls").read_text() == calls


@pytest.mark.parametrize(("name", "first"), [("cases.csv", "0"), ("cases.csv", "shell(':')"), ("cases.log", "0")])
@on_uvloop
async def test_a_table_that_only_some_evaluations_programs_read_is_not_shared(home, name, first):
    append = f"print({{}}, file=open('{name}', 'a'))"
    with a_pool(home, slots=3) as pool:
        assert await scores(pool, *[f"{append.format(0)}, {first}, time.sleep(0.1), 0"] * 6) == [0] * 6
        outputs = await evaluate(pool, *(f"{append.format(x)}, shell('sleep 0.1; tail -n1 c*')" for x in range(6)))
    assert sorted((each.job, each.record.fitness) for each in outputs) == [(x, x) for x in range(6)]


@on_uvloop
async def test_a_sought_file_that_the_user_adds_and_reads_is_no_cache(home):
    code = "v := open('gain').read() if os.path.exists('gain') else 1, shell(': gain'), {}, v"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code.format(0)) == 1
        assert is_held_for("gain", await during(pool, home, code.format(WAIT), "echo 2 > gain; cat gain"))
        (home / "gain").unlink()
        assert await outcome(pool, code.format(0)) == 1


@on_uvloop
async def test_data_that_is_removed_during_the_first_evaluation_is_no_leftover(home):
    put(home / "data/1.csv", "1"), put(home / "data/2.csv", "2")
    code = f"{WAIT}, shell('rm -f *.csv; cat data/*.csv')"
    with a_pool(home, outputs=("out/",)) as pool:
        assert is_held_for("data/2.csv", await during(pool, home, code, "rm data/2.csv"))
        put(home / "data/2.csv", "2")
        assert await outcome(pool, code) == 12


@on_uvloop
async def test_a_file_that_the_user_read_during_the_first_evaluation_can_be_removed(home):
    require_fanotify(home)
    with a_pool(home, outputs=("out/",)) as pool:
        assert await during(pool, home, f"{WAIT}, 1", "cat a") == 1
        (home / "a").unlink()
        assert await outcome(pool, "1") == 1


@pytest.mark.parametrize("read", ["open('data/train.csv').read()", "shell('cat data/train.csv')"])
@on_uvloop
async def test_new_evaluators_that_list_a_folder_do_not_make_a_removed_file_missed(home, read):
    put(home / "data/train.csv", "1"), put(home / "data/old/a.csv", "2")
    with a_pool(home, slots=3, outputs=("out/",)) as pool:
        codes = [f"{WAIT}, time.sleep({0.3 + x % 3 * 0.6}), {read}" for x in range(6)]
        outputs = asyncio.create_task(evaluate(pool, *codes))
        await until((home / "out/calls").exists)
        user(home, "rm -r data/old; ls data; touch out/go")
        assert [each.record.fitness if hasattr(each, "record") else each.error for each in await outputs] == [1] * 6


@on_uvloop
async def test_a_file_that_native_code_no_longer_lists_is_missed(home):
    put(home / "data/1.csv", "1"), put(home / "data/2.csv", "2")
    with a_pool(home, LIBC) as pool:
        (home / "data/2.csv").unlink()
        code = "c.glob(b'data/*', 0, None, found := bytes(200)), open('data/1.csv').read(), found[0]"
        assert is_held_for("data/2.csv", await outcome(pool, code))


@on_uvloop
async def test_folders_may_link_to_each_other(home):
    put(home / "store/v1/k", "1"), put(home / "common/c", "2")
    user(home, "ln -s store/v1 data; ln -s ../../common store/v1/common; ln -s ../store/v1 common/v1")
    with a_pool(home) as pool:
        assert await outcome(pool, "open('data/k').read()") == 1


@pytest.mark.parametrize("found", ["__import__('glob').glob('data/?.csv')", "Path('data').glob('?.csv')"])
@on_uvloop
async def test_a_removed_file_is_missed_only_by_a_pattern_that_it_matches(home, found):
    for name in ("1.csv", "2.csv", "old.csv", "download.log", "fetch.py"):
        put(home / "data" / name, "1")
    with a_pool(home) as pool:
        user(home, "cd data; rm old.csv download.log fetch.py")
        assert await outcome(pool, code := f"open('data/1.csv').read(), len([*{found}])") == 2
        user(home, "rm data/2.csv")
        assert is_held_for("data/2.csv", await outcome(pool, code))
        assert "data/download.log" in await outcome(pool, "len(os.listdir('data'))")


@on_uvloop
async def test_the_first_evaluations_may_build_what_the_load_has_looked_for(home):
    code = "os.path.exists('table') or shell('cp a table'), open('table').read()"
    with a_pool(home, "os.path.exists('table')", slots=3) as pool:
        assert await scores(pool, *[code] * 6) == [1] * 6


@on_uvloop
async def test_a_cache_that_a_program_builds_late_counts_once_it_is_built_again(home):
    code = "os.path.exists('table') or shell('cp a $(echo tab)le'), open('table').read()"
    with a_pool(home, "os.path.exists('table')") as pool:
        assert await outcome(pool, "0") == 0
        assert "wait, since the problem reads table," in await outcome(pool, code)
        (home / "table").unlink()
        assert await scores(pool, *[code] * 3) == [1] * 3


@on_uvloop
async def test_an_edit_that_a_solver_loads_between_calls_is_in_no_score(home):
    put(home / "sim.sh", "until [ -e out/go ]; do sleep 0.01; done; cat a; touch out/ready")
    with a_pool(home, "self.solver = os.popen('sh sim.sh')", outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == 1
        put(home / "a", "2")
        put(home / "out/go", "")
        await until((home / "out/ready").exists)
        assert await outcome(pool, "self.solver.readline()") != 2


@on_uvloop
async def test_an_edit_that_a_thread_loads_between_calls_is_in_no_score(home):
    wait = "[time.sleep(0.01) for _ in iter(Path('out/go').exists, True)]"
    fetch = f"lambda: ({wait}, Path('a').read_text(), Path('out/ready').touch())[1]"
    with a_pool(home, f"self.next = ThreadPoolExecutor().submit({fetch})", outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == 1
        put(home / "a", "2")
        put(home / "out/go", "")
        await until((home / "out/ready").exists)
        put(home / "a", "1")
        assert await outcome(pool, "self.next.result()") == 1


@on_uvloop
async def test_a_database_can_be_read_after_an_earlier_run_has_left_its_index(home):
    script = "pragma journal_mode=wal; create table t(v); insert into t values (1)"
    connect, select = "__import__('sqlite3').connect('d.db')", "execute('select v from t').fetchone()[0]"
    for code in f"{connect}.executescript({script!r}).connection.close()", f"(d := {connect}).{select}; os._exit(0)":
        subprocess.run([sys.executable, "-c", f"import os; {code}"], cwd=home, check=True)
    assert (home / "d.db-shm").exists()
    with a_pool(home, f"self.db = {connect}") as pool:
        assert [await outcome(pool, f"self.db.{select}") for _ in range(3)] == [1] * 3


@pytest.mark.parametrize("is_older", [False, True])
@on_uvloop
async def test_a_database_that_was_open_for_the_snapshot_holds_only_after_an_edit(home, monkeypatch, is_older):
    if is_older:
        monkeypatch.setattr("evoring.evaluate.project.selection.is_an_idle_journal", lambda path: False, raising=False)
    with closing(sqlite3.connect(home / "d.db")) as db:
        db.executescript("pragma journal_mode=wal; create table t as select 1 v; pragma wal_checkpoint(truncate)")
        code = "self.db.execute('select v from t').fetchone()[0]"
        with a_pool(home, "self.db = __import__('sqlite3').connect('d.db')") as pool:
            assert [await outcome(pool, code) for _ in range(3)] == [1] * 3
            db.executescript("update t set v = 2")
            assert is_held_for("d.db-wal", await outcome(pool, code))


@on_uvloop
async def test_a_look_at_a_log_of_logging_holds_nothing(home):
    put(home / "train.log", "old\n")
    with a_pool(home, "logging.basicConfig(filename='train.log'); shell(':')", outputs=("out/",)) as pool:
        assert await outcome(pool, "logging.warning('epoch'), 1") == 1
        assert await with_a_user(pool, home, "1", "tail train.log") == 1


@pytest.mark.parametrize("read", ["open('train.log').read()", "shell('cat train.log')"])
@on_uvloop
async def test_a_grown_log_may_be_looked_at_during_a_load_but_is_no_data(home, monkeypatch, read):
    def resume(*arguments):
        put(home / "train.log", "old\nnew\n")
        return start_workers(*arguments)

    put(home / "train.log", "old\n")
    monkeypatch.setattr("tests.host.fixtures.working_folder.start_workers", resume)
    with a_pool(home, "logging.basicConfig(filename='train.log'); shell('tail t*g')") as pool:
        assert await outcome(pool, "1") == 1
        assert is_held_for("train.log", await outcome(pool, f"len({read})"))


@pytest.mark.parametrize("command", ["echo x > good", 'echo "a; b" | sort >>./good 2>&1'])
@on_uvloop
async def test_a_command_may_send_its_output_once_to_a_file_that_earlier_evaluations_have_missed(home, command):
    code = "not os.path.exists('good') and {} and shell({!r}), 1"
    with a_pool(home) as pool:
        assert [await outcome(pool, code.format(each, command)) for each in (False, True, True)] == [1] * 3


@pytest.mark.parametrize("command", ["false && echo 1 > gain", "true || echo > gain", ': "x > gain"', ": # > gain"])
@on_uvloop
async def test_a_redirection_that_may_not_happen_excuses_no_added_file(home, command):
    code = f"v := open('gain').read() if os.path.exists('gain') else 1, shell({command!r}), v"
    with a_pool(home) as pool:
        assert await outcome(pool, code) == await outcome(pool, code) == 1
        put(home / "gain", "2")
        assert is_held_for("gain", await outcome(pool, code))


@pytest.mark.parametrize("write", ["open('rows', 'a').write('x')", "shell('echo >> rows.log')"])
@on_uvloop
async def test_the_turns_that_a_look_at_a_log_has_cost_end_at_once(home, monkeypatch, write):
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := home.parent / "cache"))
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code := f"{write}, shell('cat a')") == 1
        assert await with_a_user(pool, home, code, "tail rows*") == 1 and any(cache.rglob(TURNS))
        assert await outcome(pool, f"time.sleep(2), {code}") == 1 and not any(cache.rglob(TURNS))
