"""What the last fixes before 0.5.0 have left."""

import shutil

from tests.host.support import on_uvloop
from tests.host.test_fork_server import scores
from tests.host.test_working_folder import a_pool, home
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring, until, write_search

__all__ = ["home"]


@known("a read counts if no load is under way, whatever the loads before have left", strict=False)
@on_uvloop
async def test_no_score_comes_from_an_output_that_two_loads_wrote_at_once(home):
    load = "open('out/x', 'w').write('a'); time.sleep(3); open('out/x', 'a').write('b')"
    with a_pool(home, f"{load}; self.file = open(__file__)", slots=2, outputs=("out/",)) as pool:
        assert await scores(pool, *["time.sleep(5) or 1"] * 2) == [1, 1]
        demand((found := await scores(pool, "len(open('out/x').read())")) == [2], found)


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
