"""A submit that takes its peer down is given up, whichever client repeats it, and no other submit with it."""

import asyncio
import json
import time
import urllib.request
from contextlib import closing

from msgspec.structs import replace

from evoring.client import Client
from evoring.evaluate.protocol import TRIALS
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.culprits import Attempts, Culprits
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.search import ProblemSettings
from tests.host.fixtures import trial as trial_fixtures
from tests.host.fixtures.evaluator import job
from tests.host.fixtures.process import OnePeer
from tests.host.support import on_uvloop, until, wait_for

KILLING = """
import os, signal
from pathlib import Path

class Count(Count):
    def evaluate(self, structure, parents):
        if structure == -1 and not Path("killed").exists():
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        if structure == -2:
            os.kill(int(Path("peer").read_text()), signal.SIGKILL)
            os._exit(1)
        return super().evaluate(structure, parents)
"""
REPORTING = """
import time
import evoring

class Sum:
    random = breed = print

    def evaluate(self, structure, parents):
        evoring.trial().report({}, 0)
        time.sleep(600)
"""
CRASHES = 6  # after which a child is given up


def killing(tmp_path, held):
    one = OnePeer(tmp_path, held)
    with (tmp_path / "problems.py").open("a") as module:
        module.write(KILLING)
    return one


def test_a_structure_whose_worker_is_killed_once_does_not_fail(tmp_path, held):
    one = killing(tmp_path, held)
    one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    with Client(one.run, one.http, patience_s=60) as client:
        assert client.submit(-1).fitness == -1
    assert (tmp_path / "killed").exists()


def test_a_structure_that_plain_http_submits_again_and_again_stops_killing_its_peer(tmp_path, held):
    one = killing(tmp_path, held)
    headers = {"Authorization": f"Bearer {one.run.api_token}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        f"http://{one.http}/v1/candidates", json.dumps({"structure": -2}).encode(), headers
    )

    def is_refused():
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()
        except urllib.error.HTTPError as refusal:
            assert refusal.code in (422, 503), refusal.read()
            return refusal.code == 422
        except OSError:
            return False

    for crashes in range(CRASHES + 1):
        process = one.launch()
        (tmp_path / "peer").write_text(str(process.pid))
        if not crashes:
            one.start()
        wait_for(lambda: one.ask("best"))
        wait_for(lambda process=process: process.poll() is not None or is_refused())
        if process.poll() is None:
            break
        assert process.returncode == -9
    assert process.poll() is None and crashes == CRASHES
    wait_for(lambda: "went down 6 times" in json.dumps(one.ask("failures")))


@on_uvloop
async def test_suspects_go_one_at_a_time_and_an_orderly_end_counts_against_none():
    jobs, kept, posted = [job(number, str(number), urgent=True) for number in range(3)], [], []
    crashed = frozenset((each.ids[0], time.time_ns() - n) for each in jobs[:2] for n in (10**9, 2 * 10**9))
    culprits = Culprits(Attempts(crashed), kept.append, lambda: asyncio.sleep(0))
    culprits.post = posted.extend
    assert all(map(culprits.hold, jobs))
    await until(lambda: posted)
    assert posted == [jobs[0], jobs[2]] and len(kept[-1].under_way) == 2
    culprits.end(0)
    await until(lambda: jobs[1] in posted)
    culprits.excuse()
    assert kept[-1] == Attempts(crashed)


async def crash_at(step, news, home):
    """A machine with a disk of its own hears the news, and goes down at a step. Gives the news of its next start."""
    home.mkdir()
    (home / "sum.py").write_text(REPORTING.format(step))
    kept = []
    culprits = Culprits(Attempts(), kept.append, lambda: asyncio.sleep(0))
    culprits.hear(news)
    process = WorkerProcess(ProblemSettings("sum:Sum", directory=str(home)), {TRIALS: str(home / "trials")})
    with closing(WorkerPool([process], process.wait_until_loaded(), home / "spool", None, culprits)) as pool:
        pool.submit([replace(trial_fixtures.job(), urgent=True)])
        await until(pool.in_flight)
        await until(lambda: len(kept) > 2)  # the news, the attempt and its step
        return Culprits(kept[-1], print, print).news()


@on_uvloop
async def test_a_crash_counts_unless_the_submit_has_got_further_than_on_any_machine(tmp_path):
    news, counts = Attempts(), []
    for machine, step in enumerate([1, 1, 3, 2, 4]):
        news = await crash_at(step, news, tmp_path / str(machine))
        assert news
        counts.append(len(news.crashed))
    assert counts == [1, 2, 2, 3, 3]


@on_uvloop
async def test_the_last_attempt_of_a_structure_has_no_other_beside_it():
    jobs, posted = [job(number, str(number), urgent=True) for number in range(3)], []
    crashed = frozenset((jobs[1].ids[0], time.time_ns() - n * 10**9) for n in range(1, CRASHES))
    culprits = Culprits(Attempts(crashed), lambda _: None, lambda: asyncio.sleep(0))
    culprits.post = posted.append
    assert all(map(culprits.hold, jobs))
    for number in range(3):
        await until(lambda number=number: len(posted) > number)
        culprits.end(number)
    assert posted == [[each] for each in jobs]
