"""Evaluators share files as separate programs would, and the usual remedies work.

See journal/what-cannot-be-seen.md.
"""

import asyncio
import subprocess
import sys
from contextlib import contextmanager

import pytest

from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import a_pool, home, outcome  # noqa: F401
from tests.host.support import on_uvloop, until

PLAIN = """
import made, sys
problem = made.Made()
for code in sys.stdin:
    print(problem.evaluate(code.strip(), []).fitness, flush=True)
"""
PAUSE = "[(Path('../paused').mkdir(exist_ok=True), time.sleep(0.01)) for _ in iter(Path('../hold').exists, False)]"
SQL = "__import__('sqlite3').connect({}, isolation_level=None).execute".format
DRAFT = "f'../draft-{os.getpid()}'"
PREPARED = {  # how a load begins and ends its draft, and how an evaluation reads the file
    "file": (f"Path({DRAFT}).write_text('')", f"Path({DRAFT}).write_text('1')", "len(open('../shared').read())"),
    "database": (
        f"{SQL(DRAFT)}('create table t(x)')",
        f"{SQL(DRAFT)}('insert into t values(1)')",
        f"len({SQL(repr('../shared'))}('select * from t').fetchall())",
    ),
    "program": (f"shell(': > ' + {DRAFT})", f"shell('echo 1 >> ' + {DRAFT})", "shell('cat ../sh?red') or 0"),
}


@contextmanager
def a_plain_process(home):  # noqa: F811
    """Gives a function like `outcome`. A pool must have written the problem's module."""
    with subprocess.Popen([sys.executable, "-Bc", PLAIN], cwd=home, stdin=-1, stdout=-1, text=True) as process:

        async def evaluate(code):
            print(code, file=process.stdin, flush=True)
            return float(await asyncio.to_thread(process.stdout.readline))

        yield evaluate


async def during_the_pause(folder, pausing, other):
    """Gives the outcomes of both."""
    (folder / "hold").mkdir()
    first = asyncio.create_task(pausing)
    await until((folder / "paused").exists)
    second = await other
    (folder / "hold").rmdir()
    return await first, second


def through(file):
    """Two evaluations that pass their numbers through it. The first pauses in between."""
    write, read = f"Path({file}).write_text('%d')", f"open({file}).read()"
    return f"{write % 1}, {PAUSE}, {read}", f"{write % 2}, {read}"


@pytest.mark.parametrize("isolated", [False, True])
@on_uvloop
async def test_noisy_evaluations_may_share_a_scratch_file_outside_the_project(home, isolated):  # noqa: F811
    first, second = through("'../shared'")
    with a_pool(home, noisy=True, isolated=isolated) as one, a_pool(home, noisy=True, isolated=isolated) as other:
        assert await outcome(one, first) == 1
        (home.parent / "hold").mkdir()
        pausing = asyncio.create_task(outcome(one, first))
        await until((home.parent / "paused").exists)
        waiting = asyncio.create_task(outcome(other, second))
        await until(lambda: (home.parent / "shared").read_text() == "2")
        (home.parent / "hold").rmdir()
        assert (await pausing, await waiting) == (1, 2)


@pytest.mark.parametrize(
    ("file", "expected"), [("'../out/x'", (2, 2)), ("f'../out/{os.getpid()}'", (1, 2)), ("'x'", (1, 2))]
)
@on_uvloop
async def test_where_nothing_claims_a_scratch_file_each_evaluator_needs_a_name_of_its_own(home, file, expected):  # noqa: F811
    """Nothing does among the outputs, or for other machines."""
    (first, second), settings = through(file), {"noisy": True, "isolated": True, "outputs": ("../out/",)}
    with a_pool(home, **settings) as one, a_pool(home, **settings) as other:
        assert await during_the_pause(home.parent, outcome(one, first), outcome(other, second)) == expected


@on_uvloop
async def test_two_plain_processes_spoil_each_others_scores_through_one_scratch_file(home):  # noqa: F811
    first, second = through("'../shared'")
    with a_pool(home), a_plain_process(home) as one, a_plain_process(home) as other:
        assert await during_the_pause(home.parent, one(first), other(second)) == (2, 2)


@pytest.mark.parametrize("kind", PREPARED)
@on_uvloop
async def test_a_load_that_renames_a_draft_shows_no_other_machine_half_a_file(home, kind):  # noqa: F811
    begin, end, read = PREPARED[kind]
    load = f"{begin}; {PAUSE}; {end}; os.replace({DRAFT}, '../shared')"
    put(home.parent / "another machine/a", "1")
    with a_pool(home, load) as reader, a_pool(home.parent / "another machine", load) as failing:
        assert await outcome(reader, read) == await outcome(failing, read) == 1
        _, found = await during_the_pause(home.parent, scores(failing, "1 / 0", "1"), outcome(reader, read))
        assert found == 1


@pytest.mark.parametrize(("mode", "rows"), [("w", "2"), ("a", "12")])
@on_uvloop
async def test_a_table_that_the_constructor_opens_has_the_rows_that_two_plain_programs_leave(home, mode, rows):  # noqa: F811
    with a_pool(home, f"self.table = open('table', {mode!r})", outputs=("table",)) as pool:
        await scores(pool, "self.table.write('1') / 0", "self.table.write('2')")
    assert (home / "table").read_text() == rows
    (home / "table").unlink()
    for row in "12":
        with a_plain_process(home) as evaluate:
            await evaluate(f"self.table.write('{row}')")
    assert (home / "table").read_text() == rows


@pytest.mark.parametrize("isolated", [False, True])
@pytest.mark.parametrize(
    ("folder", "expected"), [("'.'", [0, 1, 1]), ("__import__('tempfile').mkdtemp(dir='..')", [0, 0, 0])]
)
@on_uvloop
async def test_a_file_that_an_evaluation_leaves_is_found_as_in_a_plain_loop(home, isolated, folder, expected):  # noqa: F811
    code = f"path := {folder} + '/left', found := os.path.exists(path), shell('touch ' + path), found"
    with a_pool(home, isolated=isolated, outputs=("left",) * (not isolated)) as pool:
        assert [await outcome(pool, code) for _ in range(3)] == expected
    (home / "left").unlink(missing_ok=True)
    with a_plain_process(home) as evaluate:
        assert [await evaluate(code) for _ in range(3)] == expected
