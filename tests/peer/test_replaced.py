"""A process whose id another has taken hands over what it holds, or says what it could not."""

import pytest

from evoring.model.search import IslandSettings
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import FullDisk, Twin
from evoring.proving.history import Evaluation, Exit
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch

ROOMY = IslandSettings(count=1, population=400)
HEAL_S = 45


def cut_off_and_replace(monkeypatch, peers, victims, faults=(), is_lost=lambda rpc: False, duration_s=70):
    """Gives the run, the nodes at its end, and the results that the first processes made in the cut."""
    send, nodes, clock = Rpc._send, {}, [0.0]
    old = {f"10.0.{victim}.1:7000" for victim in victims}

    def cut(rpc, address, payload, traffic):
        crosses = (rpc._network.address in old) != (address in old)
        return (crosses and 12 < clock[0] < HEAL_S) or is_lost(rpc) or send(rpc, address, payload, traffic)

    def look(stage, machines):
        clock[0] = stage.now()
        nodes.update(evolving(machines))

    monkeypatch.setattr(Rpc, "_send", cut)
    faults = (Twin(at_s=15, victims=victims), *faults)
    scenario = calm(peers, ROOMY, workload=Shape(cost_s=0.5, weights_bytes=2000), duration_s=duration_s, faults=faults)
    run = watch(scenario, look, every_s=0.25, must_pass=False)  # the checker does not know of this cut
    first = {events(run, "boot", victim)[0].pid for victim in victims}
    made = [each for each in run.history.all(Evaluation) if each.pid in first and 13 < each.end < HEAL_S]
    return run, nodes, made


@pytest.mark.parametrize(("peers", "victims"), [(5, (1,)), (8, (2, 3, 4)), (2, (1,))])
def test_what_was_found_in_a_cut_reaches_the_successor_and_the_leaderboard(monkeypatch, peers, victims):
    run, nodes, made = cut_off_and_replace(monkeypatch, peers, victims)
    exits = run.history.all(Exit)
    assert {each.peer for each in exits} == set(victims) and all("has handed over" in each.error for each in exits)
    assert len(made) > 40 and all(bytes.fromhex(each.id) in nodes[each.peer].state.islands for each in made)
    floor, index = nodes[0].outbox.floor_score, nodes[0].index
    assert all(index.get(bytes.fromhex(each.id)) for each in made if each.fitness * nodes[0].ctx.sign > floor)


def test_results_that_no_disk_has_saved_are_handed_over_too(monkeypatch):
    run, nodes, made = cut_off_and_replace(monkeypatch, 5, (1,), [FullDisk(at_s=12, victims=(1,))])
    assert "has handed over" in run.history.all(Exit)[0].error
    assert made and all(bytes.fromhex(each.id) in nodes[1].state.islands for each in made)


def test_one_that_cannot_hand_over_says_what_is_only_in_its_folder(monkeypatch):
    run, _, _ = cut_off_and_replace(monkeypatch, 5, (1,), is_lost=lambda rpc: rpc._members.me < 0, duration_s=180)
    (exit,) = run.history.all(Exit)
    assert "could not hand over its islands" in exit.error and "Keep its folder" in exit.error
