"""Every evaluator runs the constructor, which must not wipe the rows that evaluations have added to its table."""

import pytest

from tests.host.support import on_uvloop
from tests.host.test_fork_server import scores
from tests.host.test_working_folder import a_pool, home

__all__ = ["home"]


@pytest.mark.parametrize("outputs", [("table",), ()])
@pytest.mark.parametrize("slots", [1, 3])
@pytest.mark.parametrize(
    ("begin", "table"),
    [
        ("self.table = open('table', 'w')", "self.table"),
        ("self.table = (HERE / 'table').open(mode='w', newline='')", "self.table"),
        ("Path('table').write_text('')", "open('table', 'a')"),
    ],
)
@on_uvloop
async def test_a_table_that_the_constructor_begins_keeps_its_rows_through_failures(home, begin, table, slots, outputs):
    with a_pool(home, begin, slots, outputs=outputs) as pool:
        await scores(pool, *(f"time.sleep(0.05), {table}.write('{x}') / {x % 2}" for x in range(6)))
    assert sorted((home / "table").read_text()) == [*"012345"]


@on_uvloop
async def test_a_file_that_each_evaluation_writes_from_its_start_is_no_table(home):
    code = "self.deck.seek(0), self.deck.write('{}'), self.deck.flush(), shell('cat dec?')"
    with a_pool(home, "self.deck = open('deck', 'w')", outputs=("deck",)) as pool:
        assert await scores(pool, *map(code.format, (11, 22)), "1 / 0", code.format(3)) == [11, 22, 3]


@on_uvloop
async def test_the_constructor_still_clears_a_file_that_evaluations_read(home):
    code = "open('deck', 'a').write('1'), v := open('deck').read(), 1 / {}, open('deck', 'w'), v"
    with a_pool(home, "open('deck', 'w')", outputs=("deck",)) as pool:
        assert await scores(pool, *map(code.format, (1, 0, 1))) == [1, 1]


@on_uvloop
async def test_a_table_is_begun_anew_only_by_another_constructor(home):
    for begin, rows in ("open('table', 'w')", "1"), ("open('table', 'w')", "11"), ("open('table', 'w').close()", "1"):
        with a_pool(home, begin, outputs=("table",)) as pool:
            await scores(pool, "open('table', 'a').write('1')")
        assert (home / "table").read_text() == rows
