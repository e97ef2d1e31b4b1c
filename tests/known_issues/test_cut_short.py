"""An evaluation that is cut short by a look at an output."""

from tests.host import support
from tests.host.fixtures.changed_project import user
from tests.host.fixtures.evaluator import collect, job
from tests.host.fixtures.fork_server import scores
from tests.host.fixtures.who_used_a_file import WAIT
from tests.host.fixtures.working_folder import a_pool, home, outcome
from tests.host.support import on_uvloop
from tests.known_issues.verdict import demand, known

__all__ = ["home"]


@known("a read by the user may be the evaluation's own")
@on_uvloop
async def test_a_look_at_what_the_load_has_saved_costs_no_evaluation(home):
    with a_pool(home, "Path('out/config.json').write_text('1')", slots=2, outputs=("out/",), timeout_s=20) as pool:
        assert await outcome(pool, "1") == 1
        pool.submit([job(100, f"{WAIT}, 1")])
        await support.until((home / "out/calls").exists)
        await scores(pool, "2")
        assert await outcome(pool, "3") == 3
        user(home, "cat out/config.json; touch out/go")
        await collect(pool, 1)
        assert await scores(pool, "1 / 0", *[f"{WAIT}, time.sleep(0.3), 1"] * 6) == [1] * 6
    demand((calls := (home / "out/calls").read_text()) == "x" * 7, calls)
