"""What working in the project's own folder does not prevent."""

import asyncio
import fcntl
import os
import subprocess

from tests.host.support import on_uvloop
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


@known("a frozen evaluator may wake and write at any time, so nobody else can have its turn")
@on_uvloop
async def test_evaluations_with_scratch_files_go_on_while_the_holder_of_the_turn_is_frozen(home, held):  # noqa: F811
    with a_pool(home) as pool:
        code = "Path('x').write_text('1')"
        assert await outcome(pool, code) == 1
        held.callback(os.close, frozen := os.open(home, os.O_RDONLY))
        fcntl.flock(frozen, fcntl.LOCK_EX)
        done, _ = await asyncio.wait([result := asyncio.create_task(outcome(pool, code))], timeout=5)
        fcntl.flock(frozen, fcntl.LOCK_UN)
        assert await result == 1
    demand(bool(done), "it waited")
