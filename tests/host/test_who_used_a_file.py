"""The kernel does not say who has used a file, and evoring must not mistake the user for the problem."""

import asyncio
import shutil
import signal
import subprocess

import pytest

from evoring.evaluate.project.workspace import products_of
from evoring.evaluate.watch.working_folder import HELD
from tests.host.fixtures.evaluator import collect, job
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.other_data import a_machine, put
from tests.host.fixtures.snapshot import a_noisy_run
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import a_pool, before_any_python, home, is_held_for, outcome
from tests.host.support import on_uvloop, until

__all__ = ["home"]
FRESH = "(d := __import__('tempfile').mkdtemp(dir='..'))"


@on_uvloop
async def test_a_file_that_only_the_user_has_searched_can_be_removed(home):
    with a_pool(home, outputs=("out/",)) as pool:
        for _ in range(4):
            assert await during(pool, home, f"{WAIT}, 1", "grep -r nothing . || :") == 1
            subprocess.run("rm out/*", shell=True, cwd=home, check=True)
        (home / "a").unlink()
        assert await outcome(pool, "1") == 1


@on_uvloop
async def test_a_look_at_a_log_costs_no_evaluation(home):
    put(home / "progress.log", "old\n")
    with a_pool(home, outputs=("out/",)) as pool:
        assert await during(pool, home, f"open('progress.log', 'a').write('x'), {WAIT}, 1", "tail progress.log") == 1
    assert (home / "out/calls").read_text() == "x"


@on_uvloop
async def test_a_file_that_is_added_during_a_turn_is_in_no_score(home):
    put(home / "data/1.csv", "1")
    code = "Path('x').write_text('x'), {}, sum(int(each.read_text()) for each in Path('data').iterdir())"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, code.format(0)) == 1
        assert is_held_for("data/2.csv", await during(pool, home, code.format(WAIT), "echo 1 > data/2.csv"))


@on_uvloop
async def test_forks_that_share_a_scratch_file_take_turns(home):
    fork = "(p := __import__('multiprocessing').get_context('fork').Pool(1)).apply"
    code = (
        fork + "(Path('s.out').write_text, ['{}']), time.sleep(0.05), (p.apply(Path('s.out').read_text), p.close())[0]"
    )
    with a_pool(home, slots=3) as pool:
        assert sorted(await scores(pool, *map(code.format, range(9)))) == [*range(9)]


@pytest.mark.parametrize(
    ("name", "read"),
    [
        ("cost.py", "shell(os.sys.executable + ' -Ec \"import cost\"')"),
        ("cost.py", "__import__('cost'), Path('cost.py').read_text()[6]"),
        ("deck", f"os.link('deck', {FRESH} + '/x'), open(d + '/x').read()[6]"),
        ("deck", f"shell('sleep 0.02; ln dec? ' + {FRESH}), open(d + '/deck').read()[6]"),
    ],
)
@on_uvloop
async def test_an_edit_that_arrives_by_bytecode_a_copy_or_a_hard_link_is_in_no_score(home, name, read):
    put(home / name, "print(1)")
    with a_pool(home) as pool:
        assert await scores(pool, *[read] * 4) == [1] * 4
        put(home / name, "print(2)")
        assert str(await outcome(pool, read)).startswith(HELD)


@on_uvloop
async def test_a_program_may_link_the_same_input_over_a_file_of_the_snapshot_twice_running(home):
    put(home.parent / "data/2", "2"), put(home.parent / "data/3", "3")
    code, cases = "shell('ln -f ../data/{} a; cat a')", [2, 2, 3, 3, 2]
    with a_pool(home, slots=2, inputs=("../data",)) as pool:
        assert [await outcome(pool, code.format(each)) for each in cases] == cases
        assert sorted(await scores(pool, *map(code.format, cases))) == sorted(cases)


@on_uvloop
async def test_a_module_that_is_saved_again_and_again_does_not_pass_for_a_generated_one(home, monkeypatch):
    before_any_python(home, monkeypatch, "import evoring.evaluate.watch.calls as c; c.SLOW_REFERENCE_S = 0")
    put(home / "cost.py", "print(1)")
    saved = "shell('echo \"print(2)\" | tee cos?.py')"  # unseen, and after the import, as the user would
    with a_pool(home) as pool:
        assert await scores(pool, *[f"(shell(os.sys.executable + ' -m cost'), {saved})[0]"] * 3) == [1] * 3


@on_uvloop
async def test_the_project_stays_the_working_folder_without_the_cache(home, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := home.parent / "cache"))
    run = await a_noisy_run(home, "open('a', 'a').write('x')")
    for _ in range(2):
        before = (home / "a").read_text()
        with a_machine(run, home) as evaluate:
            assert await evaluate() == 1 and (home / "a").read_text() == before + "x"
        assert products_of(run) == {"a"}
        shutil.rmtree(cache)


@on_uvloop
async def test_numba_keeps_no_code_of_the_snapshot_in_the_project(home):
    with a_pool(home) as pool:
        assert await outcome(pool, "Path(os.getenv('NUMBA_CACHE_DIR', HERE)).is_relative_to(HERE)") == 0


@on_uvloop
async def test_evaluators_may_link_the_data_side_by_side(home):
    with a_pool(home, slots=3) as pool:
        code = f"time.sleep(0.02), os.link('a', {FRESH} + '/x'), open(d + '/x').read()"
        assert await scores(pool, *[code] * 12) == [1] * 12


@on_uvloop
async def test_a_log_that_the_constructor_would_begin_anew_keeps_its_lines_through_failures(home):
    with a_pool(home, "logging.basicConfig(filename='log', filemode='w', format='%(message)s')", slots=2) as pool:
        await scores(pool, *(f"logging.error({x}), 1 / {x % 2}" for x in range(6)))
    assert set((home / "log").read_text().split()) == set("012345")


@on_uvloop
async def test_an_evaluator_that_is_stopped_during_its_turn_stops_no_other(home, monkeypatch):
    before_any_python(home, monkeypatch, "import evoring.evaluate.watch.frozen as f; f.LOOK_S = 0.02")
    stop = f"Path('out/once').exists() or (Path('out/once').touch(), os.killpg(0, {signal.SIGSTOP:d}))"
    with a_pool(home, slots=2, outputs=("out/",)) as pool:
        write = "time.sleep(0.05), Path('x').write_text('1')"
        assert await scores(pool, *[write] * 4) == [1] * 4
        pool.submit([job(100, f"{stop}, {write}")])
        await until((home / "out/once").exists)
        pool.submit([job(101, write)])
        async with asyncio.timeout(30):
            assert [each.record.fitness for each in await collect(pool, 2)] == [1, 1]


@on_uvloop
async def test_what_unrelated_processes_write_in_the_project_costs_no_evaluation(home):
    others = "mkdir -p new/1; echo > new/1/w; cat new/1/w; echo >> events; echo >> events; echo > note; rm note"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == await during(pool, home, f"{WAIT}, 1", others) == 1
    assert (home / "out/calls").read_text() == "x"


@pytest.mark.parametrize("read", ["os.path.getsize('s')", "c.read(d := c.open(b's', 0), bytes(99), 99) + c.close(d)"])
@on_uvloop
async def test_native_code_that_shares_a_scratch_file_takes_turns(home, read):
    write = "(c := __import__('ctypes').CDLL(None)).write(d := c.creat(b's', 0o600), bytes(99), {}), c.close(d)"
    with a_pool(home, slots=3) as pool:
        codes = (f"{write.format(x)}, time.sleep(0.03), {read}" for x in range(1, 31))
        assert sorted(await scores(pool, *codes)) == [*range(1, 31)]


NATIVE = (
    "open('out/calls', 'a').write('x'), "
    "(c := __import__('ctypes').CDLL(None)).write(d := c.creat(b's', 0o600), b'x', 1), {}, c.close(d), "
    "time.sleep(0.05), c.read(d := c.open(b's', 0), bytes(99), 99), c.close(d)"
)


@on_uvloop
async def test_the_first_call_shows_a_native_scratch_file_before_any_clash(home):
    put(home / "out/calls", "")
    with a_pool(home, slots=3, outputs=("out/",)) as pool:
        assert await outcome(pool, code := NATIVE.format(0)) == 0 and await scores(pool, *[code] * 6) == [0] * 6
    assert (home / "out/calls").read_text() == "x" * 7


@on_uvloop
async def test_a_second_writer_is_a_clash_before_it_has_closed_the_file(home):
    put(home / "out/calls", "")
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "0") == await outcome(pool, NATIVE.format("c.write(c.creat(b's', 0), b'y', 1)")) == 0
    assert (home / "out/calls").read_text() == "xx"
