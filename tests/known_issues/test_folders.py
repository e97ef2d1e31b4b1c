"""What working in the project's own folder does not prevent."""

import subprocess

from tests.host.support import on_uvloop
from tests.host.test_fork_server import scores
from tests.host.test_other_data import a_machine, put
from tests.host.test_snapshot import a_noisy_run
from tests.host.test_working_folder import a_pool, home, outcome  # noqa: F401
from tests.known_issues.verdict import demand, known


@known("such a file looks like a cache that a program of the problem has built, and no noisy score shows the change")
@on_uvloop
async def test_a_file_that_is_added_under_a_name_that_a_noisy_problem_looks_for_is_in_no_score(home):  # noqa: F811
    run = await a_noisy_run(home, "Path('gain.txt').read_text() if os.path.exists('gain.txt') else 1")
    with a_machine(run, home) as evaluate:
        assert await evaluate() == 1
        put(home / "gain.txt", "2")
        demand((found := await evaluate()) != 2, found)


@known("inotify does not say which process has read a file")
@on_uvloop
async def test_an_edited_file_that_only_another_program_keeps_reading_holds_nothing(home, held):  # noqa: F811
    put(home / (name := "table.csv"), "1")
    with a_pool(home) as pool:
        put(home / name, "2")
        code = "time.sleep(0.3), 1"
        assert await outcome(pool, code) == 1
        reader = held.enter_context(
            subprocess.Popen(f"while read x < {name} || :; do sleep 0.01; done", shell=True, cwd=home)
        )
        held.callback(reader.kill)
        demand((found := await outcome(pool, code)) == 1, found)


@known("each evaluator runs the constructor, as separate programs would, and only `logging` is made to append")
@on_uvloop
async def test_a_table_that_the_constructor_begins_anew_keeps_its_rows_through_a_failure(home):  # noqa: F811
    with a_pool(home, "self.table = open('table', 'w')", outputs=("table",)) as pool:
        await scores(pool, "self.table.write('1') / 0", "self.table.write('2')")
    demand((rows := (home / "table").read_text()) == "12", rows)


@known("an unseen read of a file of that kind passes for an editor's")
@on_uvloop
async def test_an_edit_of_settings_that_only_native_code_reads_is_in_no_score(home):  # noqa: F811
    put(home / "solver.toml", "1")
    with a_pool(home, "import ctypes; self.libc = ctypes.CDLL(None)") as pool:
        code = "text := os.read(file := self.libc.open(b'solver.toml', 0), 9), os.close(file), text"
        assert await outcome(pool, code) == 1
        put(home / "solver.toml", "2")
        demand((found := await outcome(pool, code)) != 2, found)
