"""Peers are killed while clients read and submit, and come back with every kind of disk."""

import hashlib
import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from threading import Event

from evoring.model.errors import Conflict, NotFound, Unsure
from evoring.peer.membership.placement import ring_order
from evoring.pitch import PitchProblem
from tests.ring.harness import HOLD, ask, evoring, is_of_an_intact_disk, saved_at, until, write_search

# Real training, padded with sleep so that twelve peers fit on two cores.
PITCH = """
[problem]
factory = "pitch:Held"
outputs = ["hold"]
[problem.options]
cost_s = 0.05
sleep_s = 0.7
flights = 6
[islands]
count = 1
population = 6
[archive]
size = 100
"""

HELD = """
from evoring.pitch import PitchProblem

class Held(PitchProblem):
    def evaluate(self, structure, parents):
        wait_while_held()
        return super().evaluate(structure, parents)
"""


def read_best(ring, over):
    """One read ends before the next begins, each at another peer, so none may be lower than the last."""
    seen = []
    for turn, client in enumerate(itertools.cycle(ring.clients)):
        if over.wait(0.05):
            break
        with suppress(Unsure):
            try:
                seen.append(client.best().fitness if turn % 5 else client.top(1).candidates[0].fitness)
            except (NotFound, IndexError):
                seen.append(float("-inf"))
    return seen


def submit(ring, over):
    problem, rng, acknowledged = PitchProblem(flights=6), Random(1), {}
    while not over.wait(0.5):
        client = rng.choice(ring.clients)
        with suppress(Unsure, Conflict):
            answer = client.submit(problem.random(rng))
            assert len(set(answer.holders)) == len(answer.holders) >= 3  # a slow sync brings in a spare holder
            acknowledged[answer.id] = answer.fitness
    return acknowledged


def has_logged_its_report(ring, peer):
    said, logged = ring.clients[peer].this_peer().restart, ring.events(peer, "restart")
    return said and logged and (said.life, said.message) == (logged[-1]["life"], logged[-1]["message"])


def crash(ring, disks, old):
    """Kill peers together, start them on the given kinds of disk, and check what each then says of itself."""
    before = {peer: ring.evaluations(peer) for peer in disks}
    died = time.time()
    ring.kill(*disks)
    saved = {peer: saved_at(ring.data(peer), peer) for peer in disks}
    witness = ring.clients[min(set(ring.ids) - set(disks))]
    until(lambda: set(disks) <= set(witness.status().down), "the deaths to be noticed")
    for peer, disk in disks.items():
        if disk != "intact":
            shutil.rmtree(ring.data(peer))
        if disk == "old":
            shutil.copytree(old[peer], ring.data(peer))
    ring.boot(*disks)
    ring.await_voting(*disks)
    for peer, disk in disks.items():
        until(lambda peer=peer: ring.clients[peer].this_peer().restart, "a report")
        ring.await_evaluations(peer, 2)
        until(lambda peer=peer: has_logged_its_report(ring, peer), "the report to be logged")
        reports = [report for report in ring.events(peer, "restart") if report["time"] > died]
        report = reports[-1]
        assert all(died - 15 <= each["state_time"] <= each["time"] for each in reports), (disk, reports)
        if disk == "intact":
            assert is_of_an_intact_disk(report, saved[peer]), reports
            assert report["evaluations"] >= before[peer] - 1, reports
        else:
            assert {each["outcome"] for each in reports} == {"recovered"}, (disk, reports)
            assert report["source"] == "copy", (disk, reports)
        assert len(ring.clients[peer].islands().islands[0]) == ring.run.islands.population


def audit(ring, id, fitness):
    entry = until(lambda: len((found := ring.anyone.get(id)).holders) >= 3 and found, "three copies")
    weights = ring.anyone.weights(id)
    assert entry.fitness == fitness
    assert len(weights) > 100
    copies = {hashlib.sha256(ring.clients[peer].weights(id, local=True)).digest() for peer in entry.holders}
    assert copies == {hashlib.sha256(weights).digest()}


def test_twelve_peers_finish_a_pitch_search_through_crashes(tmp_path, new_ring):
    (search := tmp_path / "search.toml").write_text(PITCH)
    (tmp_path / "pitch.py").write_text(HOLD + HELD)
    ring, order, over = new_ring(search, 12), ring_order(12), Event()
    ring.start()
    until(lambda: all(has_logged_its_report(ring, peer) for peer in ring.ids), "the reports to be logged")
    assert [ring.events(peer, "restart")[-1]["outcome"] for peer in ring.ids] == ["new"] * 12
    with ThreadPoolExecutor() as threads:
        reads, submits = threads.submit(read_best, ring, over), threads.submit(submit, ring, over)
        try:
            old = {peer: ring.back_up(peer) for peer in (order[8], order[3])}
            for peer in ring.ids:
                until(lambda peer=peer: ring.evaluations(peer) >= 14, "full islands")
            crash(ring, {order[0]: "intact"}, old)
            crash(ring, {order[5]: "empty"}, old)
            crash(ring, {order[8]: "old"}, old)
            crash(ring, {order[1]: "empty", order[2]: "intact", order[3]: "old"}, old)
            with ring.held():
                made = sum(map(ring.evaluations, ring.ids))
                until(lambda: ring.anyone.status().evaluations >= made, "the counts to spread")
                budget = ask("status", *ring.at)["evaluations"] + 50
                evoring("stop-rules", *ring.at, "--evaluations", budget)
            ring.await_finish()
        finally:
            over.set()

    until(lambda: all(ring.events(peer, "finished") for peer in ring.ids), "the logs to reach the finish")
    bests = [*reads.result(), ask("best", *ring.at)["fitness"]]
    assert len(bests) > 50
    assert f"its {budget:,} evaluations" in ring.anyone.status().stop_reason
    assert bests == sorted(bests)
    assert all(ring.events(peer, "done") for peer in ring.ids)
    assert any(event["declared"] for peer in ring.ids for event in ring.events(peer, "finished"))

    acknowledged = {event["id"]: event["fitness"] for peer in ring.ids for event in ring.events(peer, "archived")}
    assert len(submits.result()) > 3
    acknowledged |= submits.result()
    listed = [(entry.id, entry.fitness) for entry in ring.anyone.archive()]
    assert len(listed) == len(dict(listed)) > 50
    assert acknowledged.items() <= dict(listed).items()
    assert bests[-1] == max(acknowledged.values())
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda each: audit(ring, *each), acknowledged.items()))


def test_a_peer_whose_every_copy_is_gone_says_that_its_state_is_lost(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path, problem="options = {sleep_s = 0.2}"), 9)
    ring.start()
    victims = ring_order(9)[:4]
    until(lambda: all(ring.clients[peer].this_peer().state_copies >= 3 for peer in victims), "copies of the islands")
    ring.kill(*victims)
    for peer in victims:
        shutil.rmtree(ring.data(peer))
    ring.boot(*victims)
    ring.await_voting(*victims)
    reports = [until(lambda peer=peer: ring.clients[peer].this_peer().restart, "a report") for peer in victims]
    assert [report.outcome for report in reports] == ["lost", "recovered", "recovered", "recovered"]
    until(lambda: f"peer {victims[0]} lost all island state" in evoring("status", *ring.at).stdout, "status to say so")
    ring.await_evaluations(victims[0], 2)
