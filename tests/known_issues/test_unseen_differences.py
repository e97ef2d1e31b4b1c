"""Differences between two evaluations that neither a check nor the watch on the project shows."""

import os
import subprocess
import sys

from tests.host import support
from tests.host.test_one_observation import PIPE
from tests.host.test_other_data import put
from tests.host.test_working_folder import a_pool, home, outcome  # noqa: F401
from tests.known_issues.verdict import demand, known
from tests.ring.harness import until
from tests.ring.test_fitness import PROBLEM, edit, search_of
from tests.ring.test_other_traits import AIMS, EVALUATE

ASK = (
    "c := __import__('ctypes').CDLL(None), c.close(c.open(b'../door', 1)), "
    "t := os.read(d := c.open(b'../answer', 0), 9), c.close(d), t"
)


@known("it cannot be told from a measured time on a faster machine")
def test_a_machine_is_refused_if_an_objective_that_varies_is_a_thousand_times_smaller_there(tmp_path, new_ring):
    evaluate = EVALUATE.replace("999_983", "999_983 / (1000 if wrong else 1)")
    search = search_of(project := tmp_path / "project", PROBLEM + evaluate)
    search.write_text(search.read_text().replace("[problem]", f"{AIMS}\ntolerance = 0"))
    edit(project, "shape.py", "WRONG = ''")
    ring = new_ring(search, 1)
    ring.start()
    ring.await_evaluations(0, 5)
    ring.boot(*ring.add(1), env=os.environ | {"STALE": "unit"})
    until(lambda: ring.events(1, "joined") or ring.events(1, "fitness_differs"), "its check")
    demand(not ring.events(1, "joined"), "it has joined")


@known("nothing shows that native code has used a pipe, so the helper's read passes for the user's")
@support.on_uvloop
async def test_edited_data_of_a_helper_that_native_code_reaches_by_a_pipe_is_in_no_score(home):  # noqa: F811
    with subprocess.Popen([sys.executable, "-c", PIPE], cwd=home) as helper:
        try:
            await support.until((home.parent / "door").exists)
            with a_pool(home) as pool:
                assert [await outcome(pool, ASK) for _ in range(3)] == [1, 1, 1]
                put(home / "a", "2")
                demand((found := await outcome(pool, ASK)) != 2, found)
        finally:
            helper.kill()
