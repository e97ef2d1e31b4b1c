"""What working in the project's own folder does not prevent."""

from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.working_folder import a_pool, home
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known

__all__ = ["home"]


@known("each evaluator runs the constructor, as separate programs would, and only `logging` is made to append")
@on_uvloop
async def test_a_table_that_the_constructor_begins_anew_keeps_its_rows_through_a_failure(home):
    with a_pool(home, "self.table = open('table', 'w')", outputs=("table",)) as pool:
        await scores(pool, "self.table.write('1') / 0", "self.table.write('2')")
    demand((rows := (home / "table").read_text()) == "12", rows)


@known("nothing watches the outputs, and no command names the file")
@on_uvloop
async def test_a_program_of_the_load_prepares_no_output_while_others_read_it(home):
    read = "min((time.sleep(0.02), float(open('out/x').read() or 0))[1] for _ in range(200))"
    with a_pool(home, "shell('cd out; (sleep 1; echo 1) > x')", slots=2, outputs=("out/",)) as pool:
        demand((found := await scores(pool, "1 / 0", read, read)) == [1, 1], found)
