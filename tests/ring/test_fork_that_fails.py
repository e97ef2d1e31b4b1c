"""The fork of a noisy search has no reference, and here no result either, to tell failures from an outage."""

import signal
import subprocess

from tests.ring.fixtures.forks import PROBLEM
from tests.ring.fixtures.troubled_forks import write_noisy_search
from tests.ring.harness import argv, ask, evoring, until

ALL_FAIL = """
def rescore(self, candidate):
    raise ValueError("it no longer fits")

def fail_once(self, structure, parents):  # the one child that the budget allows
    if (marker := Path(MARKER)).exists():  # a worker is replaced after a failure, and would forget it
        return evaluate(self, structure, parents)
    if marker.with_name("new").exists():
        marker.touch()
    raise ValueError("bad luck")

evaluate, Hill.evaluate, Hill.rescore = Hill.evaluate, fail_once, rescore
"""
AWAY = """
def away(self, *_):
    raise ValueError("the data is away")

Hill.evaluate = Hill.rescore = away
"""


def test_it_ends_if_every_old_result_fails(tmp_path):
    project, old, new = tmp_path / "project", tmp_path / "old", tmp_path / "new"
    evoring("run", write_noisy_search(project, evaluations=30), "--peers", 1, "--dir", old)
    search = write_noisy_search(
        project, evaluations=1, slope=2, code=f"{PROBLEM}{ALL_FAIL}MARKER = {str(tmp_path / 'failed')!r}"
    )
    assert "no evaluation gave a fitness" in evoring("run", search, "--from", old, "--dir", new, code=2).stderr
    assert '"imported"' in (new / "peer-0" / "events.jsonl").read_text()


def test_status_says_so_if_nothing_at_all_evaluates(tmp_path):
    project, old, new = tmp_path / "project", tmp_path / "old", tmp_path / "new"
    evoring("run", write_noisy_search(project, evaluations=5), "--peers", 1, "--dir", old)
    search = write_noisy_search(project, evaluations=1, slope=2, code=PROBLEM + AWAY)
    with subprocess.Popen(argv("run", search, "--from", old, "--dir", new)) as process:
        try:
            log = new / "peer-0" / "events.jsonl"
            until(lambda: log.exists() and "evaluations fail" in log.read_text(), "the import to wait")
            status = until(
                lambda: "nothing can be" in str(said := ask("status", "--dir", new, "--wait", 60)) and said, "a cause"
            )
        finally:
            process.send_signal(signal.SIGINT)
    assert "not_imported" in {each["kind"] for each in status["obstacles"]}
