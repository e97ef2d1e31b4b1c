"""Without inotify, only a file's times tell of an edit. One that falls into an evaluation looks like its own write."""

import pytest

from tests.host.fixtures.changed_project import user
from tests.host.fixtures.unwatched_edits import NATIVE, a_blind_pool, edited_during
from tests.host.fixtures.working_folder import home, is_held_for, outcome  # noqa: F401
from tests.host.support import on_uvloop

# ruff: noqa: F811


@pytest.mark.parametrize("read", ["shell('cat [a]')", NATIVE])
@on_uvloop
async def test_an_edit_during_an_evaluation_is_in_no_score(home, monkeypatch, read):
    with a_blind_pool(home, monkeypatch) as pool:
        assert await outcome(pool, read) == 1
        assert is_held_for("a", await edited_during(pool, home, read, "sed -i s/1/2/ a"))
        user(home, "sed -i s/2/1/ a")
        assert await outcome(pool, read) == 1


@pytest.mark.parametrize("read", ["open('a').read()", "shell('cat [a]')", NATIVE])
@on_uvloop
async def test_two_edits_do_not_make_data_the_problems_own(home, monkeypatch, read):
    with a_blind_pool(home, monkeypatch) as pool:
        assert await outcome(pool, read) == 1
        found = await edited_during(pool, home, read, "sed -i s/1/2/ a", "sed -i s/2/3/ a")
        assert is_held_for("a", found) and "max_user_instances" in found
