"""What a program does in the project cannot be told from what the user does: journal/who-used-a-file.md."""

import subprocess
import sys

import pytest

from tests.host.fixtures.changed_project import LIBC, require_fanotify
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.one_observation import PIPE
from tests.host.fixtures.other_data import put
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import a_pool, before_any_python, home, outcome  # noqa: F401
from tests.host.support import on_uvloop, until
from tests.known_issues.verdict import demand, known


@known("no event tells of a name that a program has looked for in vain, so the file looks like a cache")
@on_uvloop
async def test_a_file_that_is_added_under_a_name_that_only_a_program_knows_is_in_no_score(home):  # noqa: F811
    with a_pool(home) as pool:
        code = "shell('cat $(echo gain).txt || echo 1')"
        assert await outcome(pool, code) == 1
        put(home / "gain.txt", "2")
        demand((found := await outcome(pool, code)) != 2, found)


@known("a file that the first evaluation misses, and that appears while its program runs, looks like a cache")
@on_uvloop
async def test_a_sought_file_that_is_added_during_the_first_evaluation_is_in_no_score(home):  # noqa: F811
    code = f"v := open('gain').read() if os.path.exists('gain') else 1, shell(':'), {WAIT}, v"
    with a_pool(home, outputs=("out/",)) as pool:
        await during(pool, home, code, "echo 2 > gain")
        demand((found := await outcome(pool, code)) != 2, found)


@known("a file that appears during the first evaluation whose command names it passes for that command's output")
@on_uvloop
async def test_an_optional_input_that_is_added_while_a_command_first_names_it_is_in_no_score(home):  # noqa: F811
    read = "shell('cat gain || echo 1')"
    with a_pool(home, outputs=("out/",)) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        await during(pool, home, f"v := {read}, {WAIT}, v", "echo 2 > gain")
        demand((found := await outcome(pool, read)) != 2, found)


@known("a read of a module or a README passes for an editor's if the last evaluation's programs read none")
@pytest.mark.parametrize("name", ["cost.py", "README"])
@on_uvloop
async def test_an_edited_text_that_a_program_reads_only_now_and_then_is_in_no_score(home, name):  # noqa: F811
    put(home / name, "1")
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        put(home / name, "2")
        demand((found := await outcome(pool, f"shell('cat {name}*')")) != 2, found)


@known("a pipe that native code opens makes no event, so the helper's read passes for a stranger's")
@on_uvloop
async def test_an_edit_that_a_helper_reads_for_native_code_is_in_no_score(home):  # noqa: F811
    require_fanotify(home)
    code = "c.close(c.open(b'../door', 1)), t := os.read(d := c.open(b'../answer', 0), 9), c.close(d), t"
    with subprocess.Popen([sys.executable, "-c", PIPE], cwd=home) as helper:
        try:
            await until((home.parent / "door").exists)
            with a_pool(home, LIBC) as pool:
                assert await outcome(pool, code) == 1
                put(home / "a", "2")
                demand((found := await outcome(pool, code)) != 2, found)
        finally:
            helper.kill()


@known("during a slow evaluation, a read of a log passes for the user's")
@on_uvloop
async def test_slow_evaluations_whose_programs_read_their_log_do_not_share_it(home, monkeypatch):  # noqa: F811
    before_any_python(home, monkeypatch, "import evoring.evaluate.watch.calls as c; c.SLOW_REFERENCE_S = 0")
    code = "print({}, file=open('cases.log', 'a')), shell('sleep 1; tail -n1 c*')"
    with a_pool(home, slots=2) as pool:
        assert await outcome(pool, code.format(0)) == 0
        demand((found := sorted(await scores(pool, *map(code.format, range(4))))) == [0, 1, 2, 3], found)


@known("reads of modules between two evaluations are not followed")
@on_uvloop
async def test_an_edited_module_that_a_lasting_program_loads_between_calls_is_in_no_score(home):  # noqa: F811
    put(home / "cost.py", "1")
    put(home / "sim.sh", "until [ -e out/go ]; do sleep 0.01; done; cat cost*; touch out/ready")
    with a_pool(home, "self.solver = os.popen('sh sim.sh')", outputs=("out/",)) as pool:
        assert await outcome(pool, "1") == 1
        put(home / "cost.py", "2"), put(home / "out/go", "")
        await until((home / "out/ready").exists)
        demand((found := await outcome(pool, "self.solver.readline()")) != 2, found)
