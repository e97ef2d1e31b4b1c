"""What a peer sends when all is well, and that it still notices when it is not."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.peer.rpc.calls import Envelope
from evoring.proving.check import measure
from evoring.proving.faults import BadNetwork, PowerLoss
from evoring.proving.history import Evaluation
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch

ISLANDS = IslandSettings(count=2, population=10)


def sent(scenario, begin_s, end_s):
    """Messages a peer a second, by the request that they are or answer."""
    counts, kinds = Counter(), {}

    def tap(time, sender, receiver, payload, fate):
        envelope = msgspec.msgpack.decode(payload, type=Envelope)
        kind = kinds.setdefault(envelope.call, envelope.kind) if envelope.call else envelope.kind
        counts[kind] += (begin_s <= time < end_s) / (end_s - begin_s) / scenario.ring.peers

    run = simulate(scenario, tap=tap)
    assert run.passed, run.failure
    return counts, measure(run.history).goodput


def test_a_calm_peer_sends_no_pings_and_few_answers_to_claims():
    shape = Shape(cost_s=0.8, weights_bytes=40, trend=0)
    counts, _ = sent(calm(16, replace(ISLANDS, wide=False), workload=shape, warm_up=30, duration_s=25), 30, 50)
    assert counts["Ping"] == 0 and counts["Delta"] < 2.1 and counts["QuorumRound"] < 0.5
    assert counts["Claim"] + counts["Notice"] + counts["Refusals"] < 1.5 / shape.cost_s
    assert counts.total() < 8


@pytest.mark.parametrize("trend", [1, 50])
def test_the_wide_island_adds_only_its_pushes_and_an_answer_to_each_claim(trend):
    """A search that hardly climbs has only a few results to push, by chance."""
    shape = Shape(cost_s=0.8, weights_bytes=40, trend=trend)
    counts, _ = sent(calm(16, ISLANDS, workload=shape, warm_up=30, duration_s=25), 30, 50)
    assert counts["Ping"] == 0 and counts["Delta"] < 2.1 and counts["Push"] < 28
    assert counts["Push"] > 0.1 or trend == 1
    assert counts["Claim"] + counts["Notice"] + counts["Refusals"] < 3 / shape.cost_s


@pytest.mark.parametrize("loss", [0.05, 0.4])
def test_where_packets_are_lost_silence_grants_no_claim_and_starts_no_storm_of_pings(loss):
    shape = Shape(cost_s=0.1, weights_bytes=40, trend=0, rediscover_share=0.5, pool_size=2000)
    scenario = calm(8, ISLANDS, workload=shape, warm_up=5, duration_s=30, faults=(BadNetwork(loss=loss),))
    counts, goodput = sent(scenario, 15, 35)
    assert counts["Notice"] < 0.1 * counts["Claim"] and counts["Ping"] < 5
    assert goodput.twice_share < loss / 20


@pytest.mark.parametrize("at_s", [10.1, 10.6, 11.2, 12.3])
def test_a_silent_machine_is_found_out_by_the_deltas_alone(at_s):
    faults = (PowerLoss(at_s=at_s, victims=(3,), for_s=10),)
    run = watch(calm(8, ISLANDS, workload=Shape(cost_s=60, fill_cost_s=60), warm_up=5, duration_s=70, faults=faults))
    assert events(run, "peer_down")[0].time - run.zero_s - at_s < 3.6


@pytest.mark.parametrize("cost_s", [0.05, 0.8])
def test_at_ease_every_holder_has_each_result_within_a_beat(cost_s):
    copied = []

    def look(stage, machines):
        if 22 < stage.now() < 34:
            nodes = evolving(machines)
            copies = [nodes[holder].snapshots.of(0)[0].version for holder in nodes[0].replicator.holders()]
            copied.append((stage.now(), len(copies), min(each.evaluations for each in copies), copies[0].step))

    shape = Shape(cost_s=cost_s, weights_bytes=40, trend=0)
    run = watch(calm(5, ISLANDS, workload=shape, warm_up=15, duration_s=25), look)
    ends = [each.end for each in run.history.all(Evaluation) if each.peer == 0]
    for time, holders, fewest, _ in copied:
        assert holders == 3 and fewest >= sum(end < time - 2.1 for end in ends)
    assert 4 <= copied[-1][3] - copied[0][3] <= 6  # commits
