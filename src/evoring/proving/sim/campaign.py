"""Runs many scenarios on many cores, and keeps of each only what a summary needs."""

import gc
import multiprocessing
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from itertools import islice

import msgspec

from evoring.model.errors import EvoringError
from evoring.proving.scenario import Scenario
from evoring.proving.sim.timeline import timeline
from evoring.proving.sim.world import simulate


class Summary(msgspec.Struct, frozen=True):
    name: str
    seed: int
    peers: int
    failure: str  # one line; empty if it passed
    verdicts: dict[str, str]
    simulated_s: float
    cpu_s: float
    fingerprint: str
    timeline: list[str]  # of a failure


def summarise(scenario: Scenario) -> Summary:
    began_s = time.process_time()
    simulation = simulate(scenario)
    failure = simulation.failure
    return Summary(
        name=scenario.name,
        seed=scenario.seed,
        peers=scenario.ring.peers,
        failure=failure,
        verdicts={} if simulation.errors else {each.name: each.outcome for each in simulation.report.verdicts},
        simulated_s=simulation.ended_s,
        cpu_s=time.process_time() - began_s,
        fingerprint=simulation.fingerprint,
        timeline=timeline(simulation) if failure else [],
    )


def run_all(scenarios: Iterable[Scenario], jobs: int) -> Iterator[Summary]:
    """In the order in which they end. Workers are forks, so they inherit monkeypatches."""
    waiting = iter(scenarios)
    if jobs == 1:
        yield from map(_summarise_and_free, waiting)
        return
    pool = ProcessPoolExecutor(jobs, multiprocessing.get_context("fork"), initializer=gc.freeze)
    running: set[Future[Summary]] = set()
    try:
        while True:
            running.update(pool.submit(_summarise_and_free, each) for each in islice(waiting, jobs + 1 - len(running)))
            if not running:
                return
            done, running = wait(running, return_when=FIRST_COMPLETED)
            yield from (future.result() for future in done)
    except BrokenProcessPool:
        raise EvoringError("a worker was killed, most likely for want of memory; try fewer --jobs") from None
    finally:
        pool.shutdown(cancel_futures=True)


def _summarise_and_free(scenario: Scenario) -> Summary:
    try:
        summary = summarise(scenario)
    except Exception as error:  # one scenario that trips the checker must not cost a campaign of thousands
        failure = f"it could not be judged: {type(error).__name__}: {error}"
        summary = Summary(scenario.name, scenario.seed, scenario.ring.peers, failure, {}, 0.0, 0.0, "", [])
    gc.collect()  # the collector cannot see how much memory the disks of dead peers hold
    return summary
