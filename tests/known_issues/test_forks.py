"""A fork that does not end."""

import signal
import subprocess

from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S, argv, evoring
from tests.ring.test_forks import PROBLEM
from tests.ring.test_troubled_forks import write_noisy_search

FINISH_S = 30  # it takes under 10 if they pass
ALL_FAIL = """
def rescore(self, candidate):
    raise ValueError("it no longer fits")

def fail_once(self, structure, parents):  # the one child that the budget allows
    Hill.evaluate = evaluate
    raise ValueError("bad luck")

evaluate, Hill.evaluate, Hill.rescore = Hill.evaluate, fail_once, rescore
"""


@known("with no result to repeat, it cannot tell failures from an outage")
def test_the_fork_of_a_noisy_search_ends_if_every_old_result_fails(tmp_path):
    project, old = tmp_path / "project", tmp_path / "old"
    evoring("run", write_noisy_search(project, evaluations=30), "--peers", 1, "--dir", old)
    search = write_noisy_search(project, evaluations=1, slope=2, code=PROBLEM + ALL_FAIL)
    with subprocess.Popen(argv("run", search, "--from", old, "--dir", tmp_path / "new")) as process:
        try:
            process.wait(FINISH_S)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)
            process.wait(PATIENCE_S)
            demand(False, "it hangs")
