"""Ordinary problems, and ordinary work in their folder, that the watch misjudges."""

import pytest

from evoring.evaluate.watch.ledger import TURNS
from tests.host.fixtures.one_observation import with_a_user
from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.outputs_beside_data import CASES
from tests.host.fixtures.who_used_a_file import WAIT, during
from tests.host.fixtures.working_folder import a_pool, home, is_held_for, outcome
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.unseen_files import shell

__all__ = ["home"]


def demand_no_hold(name, found):
    assert found == 1 or is_held_for(name, found), found
    demand(found == 1, found)


@known(
    "a search of the project during every repeat passes for the script's read of a scratch file that it only mentions"
)
@on_uvloop
async def test_a_search_of_the_project_fails_no_evaluation(home):
    put(home / "sim.sh", "if [ $1 = fine ]; then cat a > mesh; cat mesh; else cat a; fi")
    with a_pool(home, outputs=("out/",)) as pool:
        for _ in range(3):
            assert await outcome(pool, "shell('sh sim.sh fine')") == 1
        found = await with_a_user(pool, home, "shell('sh sim.sh coarse')", "grep -r 1 .")
        assert found == 1 or str(found).startswith("it read mesh as an earlier evaluation had left it"), found
        demand(found == 1, found)


@known("after a search during the first evaluation the programs are taken to read code, and no repeat can undo that")
@on_uvloop
async def test_code_can_be_edited_after_a_search_of_the_project(home):
    with a_pool(home, outputs=("out/",)) as pool:
        assert await with_a_user(pool, home, "shell('cat a')", "grep -r 1 .") == 1
        found = await with_a_user(pool, home, "shell('cat a')", "wc made.py; echo '# note' >> made.py")
        demand_no_hold("made.py", found)


@known("a reader that never pauses cannot be told from one of the problem's programs")
@on_uvloop
async def test_an_edited_file_that_only_another_program_keeps_reading_holds_nothing(home):
    with a_pool(home, outputs=("out/",)) as pool:
        code = "shell('echo 1')"
        assert await outcome(pool, code) == 1
        put(home / "a", "2")
        demand_no_hold("a", await with_a_user(pool, home, code, "cat a"))


@known("a removal by a program cannot be told from one by the user")
@on_uvloop
async def test_a_program_may_clear_leftovers_beside_its_data(home):
    put(home / "data/1.csv", "1"), put(home / "data/old.csv", "2")
    with a_pool(home) as pool:
        demand_no_hold("data/old.csv", await outcome(pool, "shell('find data -name old* -delete; cat data/*')"))


@known("the repeat finds the file, so it never writes it again")
@on_uvloop
async def test_a_program_may_write_once_a_missed_file_that_its_command_does_not_name(home):
    code = "not os.path.exists('good') and {} and shell('cp a $(echo go)od'), 1"
    with a_pool(home) as pool:
        assert await outcome(pool, code.format(False)) == 1
        demand_no_hold("good", await outcome(pool, code.format(True)))


@known("git reads every file whose time has changed, as a program that computes a score might")
@on_uvloop
async def test_an_unrelated_file_may_be_edited_while_the_problem_asks_git_for_its_version(home):
    put(home / "plot.cfg", "red")
    shell(f"cd {home}; git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm first")
    with a_pool(home, outputs=("out/",)) as pool:
        code = "shell('git describe --always --dirty'), 1"
        found = await with_a_user(pool, home, code, "test -e ../edited || { touch ../edited; printf tan > plot.cfg; }")
        demand_no_hold("plot.cfg", found)


@known("the user's use of a file cannot be told from that of another evaluation's program")
@pytest.mark.parametrize("command", ["date > notes.csv", "cat calls.log"])
@on_uvloop
async def test_evaluations_run_side_by_side_while_the_user_keeps_using_a_file(home, command, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache := home.parent / "cache"))
    code = "print(file=open('calls.log', 'a')), shell('cat a')"
    with a_pool(home, outputs=("out/",)) as pool:
        for _ in range(3):
            assert await with_a_user(pool, home, code, "true") == 1
        assert not list(cache.rglob(TURNS))
        assert await with_a_user(pool, home, code, command) == 1
        demand(not list(cache.rglob(TURNS)), "they take turns")


@known("a read by the user may be that of the evaluation's program")
@on_uvloop
async def test_a_look_at_what_the_load_has_saved_costs_no_evaluation_with_a_program(home, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(home.parent / "cache"))
    with a_pool(home, "Path('out/config.json').write_text('1')", outputs=("out/",)) as pool:
        assert await during(pool, home, f"{WAIT}, shell('echo 1')", "cat out/config.json") == 1
    demand((home / "out/calls").read_text() == "x", "it was made again")


@known("once any process has read a report, it may be a case that native code reads")
@on_uvloop
async def test_a_second_report_that_the_user_reads_stops_no_noisy_run_with_native_code(tmp_path):
    put(tmp_path / "cases" / "case_1.txt", "1"), put(tmp_path / "cases" / "report_1.txt", "5")
    with a_machine(await a_noisy_run(tmp_path, CASES, "import numpy"), tmp_path) as evaluate:
        assert await evaluate() == 1
        put(tmp_path / "cases" / "report_2.txt", (tmp_path / "cases" / "report_1.txt").read_text())
        found = await evaluate()
        assert found == 1 or "It differs in cases/*.txt" in str(found), found
        demand(found == 1, found)
