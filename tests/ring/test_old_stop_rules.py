"""New stop rules need a majority, which a ring lacks once most of its joined machines have vanished."""

import shutil
import signal
import time
from collections import deque

from evoring.client import Client
from evoring.launch.addresses import reserve
from tests.optimize.fixtures.listen import HERE
from tests.ring.harness import PATIENCE_S, until, write_search

MOST_UNDER_WAY = 100  # evaluations, which take 5 s


def test_run_stops_evaluating_at_a_new_budget_that_the_ring_cannot_take(tmp_path, launch, held):
    def run(budget):
        search = write_search(tmp_path / "project", f"evaluations = {budget}")
        return launch("run", search, "--peers", 1, "--listen", f"127.0.0.1:{port}", dir=tmp_path / "ring")

    def rests_or_overruns():
        time.sleep(1)
        counts.append(second.ask(0, Client.this_peer).evaluations - spent)
        return counts.count(counts[0]) == counts.maxlen or counts[-1] > MOST_UNDER_WAY

    port = reserve("127.0.0.1", 0, held)
    first = run(10**6)
    until((invitation := tmp_path / "ring/invitation.toml").exists, "the invitation")
    joiner = launch("join", shutil.copy(invitation, tmp_path), *HERE, dir=tmp_path / "far")
    until(lambda: joiner.ask("m0", Client.this_peer).voting, "the joiner to vote")
    first.process.send_signal(signal.SIGINT)
    first.process.wait(PATIENCE_S)
    launch.close()

    second = run(2)
    until(lambda: "evoring recover --confirm" in second.output, "the remedy")
    spent, counts = second.await_evaluations(0, 2), deque(maxlen=20)
    until(rests_or_overruns, "the evaluations to stop or to go on")
    assert counts[-1] <= MOST_UNDER_WAY

    second.process.send_signal(signal.SIGINT)
    second.process.wait(PATIENCE_S)
    run(10**6).await_evaluations(0, spent + 2 * MOST_UNDER_WAY)
