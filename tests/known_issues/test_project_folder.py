"""What a program does in the project cannot be told from what the user does: journal/who-used-a-file.md."""

from tests.host.support import on_uvloop
from tests.host.test_other_data import put
from tests.host.test_who_used_a_file import WAIT, during
from tests.host.test_working_folder import a_pool, home, outcome  # noqa: F401
from tests.known_issues.verdict import demand, known


@known("no event tells of a name that a program has looked for in vain, so the file looks like a cache")
@on_uvloop
async def test_a_file_that_is_added_under_a_name_that_only_a_program_knows_is_in_no_score(home):  # noqa: F811
    with a_pool(home) as pool:
        code = "shell('cat $(echo gain).txt || echo 1')"
        assert await outcome(pool, code) == 1
        put(home / "gain.txt", "2")
        demand((found := await outcome(pool, code)) != 2, found)


@known("a read of a module passes for an editor's if the last evaluation's programs read none")
@on_uvloop
async def test_an_edited_module_that_a_program_reads_only_now_and_then_is_in_no_score(home):  # noqa: F811
    put(home / "cost.py", "print(1)")
    with a_pool(home) as pool:
        assert await outcome(pool, "shell('echo 1')") == 1
        put(home / "cost.py", "print(2)")
        demand((found := await outcome(pool, "shell(os.sys.executable + ' -Em cost')")) != 2, found)


@known("a file that the first evaluation misses, and that appears while its program runs, looks like a cache")
@on_uvloop
async def test_a_sought_file_that_is_added_during_the_first_evaluation_is_in_no_score(home):  # noqa: F811
    code = f"v := open('gain').read() if os.path.exists('gain') else 1, shell(':'), {WAIT}, v"
    with a_pool(home, outputs=("out/",)) as pool:
        await during(pool, home, code, "echo 2 > gain")
        demand((found := await outcome(pool, code)) != 2, found)
