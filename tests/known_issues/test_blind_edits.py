from tests.host.fixtures.unwatched_edits import NATIVE, a_blind_pool, edited_during
from tests.host.fixtures.working_folder import home, is_held_for, outcome  # noqa: F401
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known


@known("without inotify, a file that changes during two evaluations is taken for the problem's own")
@on_uvloop
async def test_two_edits_of_data_that_native_code_reads_are_in_no_score(home, monkeypatch):  # noqa: F811
    with a_blind_pool(home, monkeypatch) as pool:
        assert await outcome(pool, NATIVE) == 1
        found = await edited_during(pool, home, NATIVE, "sed -i s/1/2/ a", "sed -i s/2/3/ a")
        demand(is_held_for("a", found), found)
