"""Ordinary problems, and ordinary work in their folder, that the watch misjudges."""

from tests.host.support import on_uvloop
from tests.host.test_one_observation import with_a_user
from tests.host.test_other_data import put
from tests.host.test_working_folder import a_pool, home, outcome
from tests.known_issues.verdict import demand, known

__all__ = ["home"]


@known("a search of the project passes for the script's read of a scratch file that it only mentions")
@on_uvloop
async def test_a_search_of_the_project_fails_no_evaluation(home):
    put(home / "sim.sh", "if [ $1 = fine ]; then cat a > mesh; cat mesh; else cat a; fi")
    with a_pool(home, outputs=("out/",)) as pool:
        for _ in range(3):
            assert await outcome(pool, "shell('sh sim.sh fine')") == 1
        demand((found := await with_a_user(pool, home, "shell('sh sim.sh coarse')", "grep -r 1 .")) == 1, found)


@known("the repeat finds the file, so it never writes it again")
@on_uvloop
async def test_a_program_may_write_once_a_file_that_earlier_evaluations_have_missed(home):
    code = "not os.path.exists('good') and {} and shell('cp a good'), 1"
    with a_pool(home) as pool:
        assert await outcome(pool, code.format(False)) == 1
        demand((found := await outcome(pool, code.format(True))) == 1, found)


@known("a log of the snapshot that a script names counts as its data once anyone reads it")
@on_uvloop
async def test_a_look_at_a_scripts_log_holds_nothing(home):
    put(home / "sim.log", "old\n")
    with a_pool(home, outputs=("out/",)) as pool:
        code = "shell('echo ran >> sim.log; cat a')"
        assert await outcome(pool, code) == 1
        demand((found := await with_a_user(pool, home, code, "tail sim.log")) == 1, found)


@known("after one search the programs are taken to read code, and no repeat can undo that")
@on_uvloop
async def test_code_can_be_edited_after_a_search_of_the_project(home):
    with a_pool(home, outputs=("out/",)) as pool:
        assert await with_a_user(pool, home, "shell('cat a')", "grep -r 1 .") == 1
        found = await with_a_user(pool, home, "shell('cat a')", "wc made.py; echo '# note' >> made.py")
        demand(found == 1, found)
