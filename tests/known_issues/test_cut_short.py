"""Work that is cut short: an evaluation by a look at an output, and an import by a stop."""

import shutil

from tests.host import support
from tests.host.support import on_uvloop
from tests.host.test_changed_project import user
from tests.host.test_evaluator import collect
from tests.host.test_fork_server import scores
from tests.host.test_ordinary_work import WAIT, job, outcome
from tests.host.test_working_folder import a_pool, home
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring, until, write_search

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


@known("`top` passes over an open import once the run has finished, unlike `export`")
def test_a_fork_that_is_stopped_in_mid_import_calls_no_rank_exact(tmp_path, launch):
    search, old = write_search(tmp_path / "project", "evaluations = 20"), tmp_path / "old"
    evoring("run", search, "--peers", 2, "--dir", old)
    shutil.rmtree(old / "peer-1")
    fork = launch("run", search, "--from", old, "--keep-serving", dir=tmp_path / "new")
    until(lambda: fork.ask(0, lambda client: client.top(1).candidates), "a leader")
    evoring("stop", "--dir", fork.folder.path)
    until(lambda: fork.ask(0, lambda client: client.status().state == "finished"), "the finish")
    demand(not (top := fork.ask(0, lambda client: client.top(1))).exact_to, top)
