"""A fork that does not end."""

import signal
import subprocess
from contextlib import suppress

from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S, argv, evoring
from tests.ring.test_forks import PROBLEM, write_search

FINISH_S = 30  # it takes under 10
ONE_FAILS = """
import itertools

calls, fails = itertools.count(1), {}

def rescore(self, candidate):
    if fails.setdefault(candidate.structure["x"], next(calls) == 10):
        raise ValueError("it no longer fits")
    time.sleep(0.1)  # so the next is under way when the peer hears of the failure
    return Result(candidate.structure["x"])

Hill.rescore = rescore
"""


def fork_finishes(tmp_path, change):
    def noisy_search(**options):
        search = write_search(tmp_path / "project", **options)
        search.write_text(search.read_text().replace("[problem]\n", "[problem]\nnoisy = true\n"))
        return search

    evoring("run", noisy_search(evaluations=30), "--peers", 1, "--dir", old := tmp_path / "old")
    search = noisy_search(evaluations=30, slope=2, code=PROBLEM + change)
    with subprocess.Popen(argv("run", search, "--from", old, "--dir", tmp_path / "new")) as process:
        with suppress(subprocess.TimeoutExpired):
            assert process.wait(FINISH_S) == 0
            return True
        process.send_signal(signal.SIGINT)
        process.wait(PATIENCE_S)
    return False


@known("a request for a hash takes the place of the repeat that a worker has yet to answer")
def test_the_fork_of_a_noisy_search_goes_on_after_a_result_has_failed(tmp_path):
    demand(fork_finishes(tmp_path, ONE_FAILS), "it hangs")
