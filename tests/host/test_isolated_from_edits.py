"""In the project, what a program does cannot be told from what the user does. In a copy there is no need to."""

import asyncio
import subprocess
import sys

import pytest

from tests.host.fixtures import working_folder
from tests.host.fixtures.changed_project import LIBC
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.one_observation import PIPE
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import home, outcome  # noqa: F401
from tests.host.support import on_uvloop, until

WAIT = "open('../out/calls', 'a').write('x'), [time.sleep(0.01) for _ in iter(Path('../out/go').exists, True)]"


def a_pool(*arguments, **options):
    return working_folder.a_pool(*arguments, isolated=True, outputs=("../out/",), **options)


async def during(pool, home, code, command):  # noqa: F811
    result = asyncio.create_task(outcome(pool, code))
    await until((home / "../out/calls").exists)
    subprocess.run(f"{command}; touch ../out/go", shell=True, cwd=home, check=True)
    return await result


@on_uvloop
async def test_a_file_that_is_added_under_a_name_that_only_a_program_knows_is_in_no_score(home):  # noqa: F811
    with a_pool(home) as pool:
        code = "shell('cat $(echo gain).txt || echo 1')"
        assert await outcome(pool, code) == 1
        put(home / "gain.txt", "2")
        assert await outcome(pool, code) == 1


@on_uvloop
async def test_a_sought_file_that_is_added_during_the_first_evaluation_is_in_no_score(home):  # noqa: F811
    code = f"v := open('gain').read() if os.path.exists('gain') else 1, shell(':'), {WAIT}, v"
    with a_pool(home) as pool:
        await during(pool, home, code, "echo 2 > gain")
        assert await outcome(pool, code) == 1


@on_uvloop
async def test_an_optional_input_that_is_added_while_a_command_first_names_it_is_in_no_score(home):  # noqa: F811
    read = "shell('cat gain || echo 1')"
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        await during(pool, home, f"v := {read}, {WAIT}, v", "echo 2 > gain")
        assert await outcome(pool, read) == 1


@pytest.mark.parametrize("name", ["cost.py", "README"])
@on_uvloop
async def test_an_edited_text_that_a_program_reads_only_now_and_then_is_in_no_score(home, name):  # noqa: F811
    put(home / name, "1")
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        put(home / name, "2")
        assert await outcome(pool, f"shell('cat {name}*')") == 1


@on_uvloop
async def test_an_edit_that_a_helper_reads_for_native_code_is_in_no_score(home):  # noqa: F811
    """The problem starts the helper. One that the user has started in the real project is outside every copy."""
    code = "c.close(c.open(b'../door', 1)), t := os.read(d := c.open(b'../answer', 0), 9), c.close(d), t"
    with a_pool(home, f"{LIBC}; import subprocess; subprocess.Popen([{sys.executable!r}, '-c', {PIPE!r}])") as pool:
        await until((home.parent / "door").exists)
        assert await outcome(pool, code) == 1
        put(home / "a", "2")
        assert await outcome(pool, code) == 1


@on_uvloop
async def test_slow_evaluations_whose_programs_read_their_log_do_not_share_it(home):  # noqa: F811
    code = "print({}, file=open('cases.log', 'a')), shell('sleep 1; tail -n1 c*')"
    with a_pool(home, slots=2) as pool:
        assert await outcome(pool, code.format(0)) == 0
        assert sorted(await scores(pool, *map(code.format, range(4)))) == [0, 1, 2, 3]


@on_uvloop
async def test_an_edited_module_that_a_lasting_program_loads_between_calls_is_in_no_score(home):  # noqa: F811
    put(home / "cost.py", "1")
    put(home / "sim.sh", "until [ -e ../out/go ]; do sleep 0.01; done; cat cost*; touch ../out/ready")
    with a_pool(home, "self.solver = os.popen('sh sim.sh')") as pool:
        assert await outcome(pool, "1") == 1
        put(home / "cost.py", "2"), put(home / "../out/go", "")
        await until((home / "../out/ready").exists)
        assert await outcome(pool, "self.solver.readline()") == 1
