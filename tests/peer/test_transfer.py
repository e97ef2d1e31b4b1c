"""The transfer of blobs between simulated peers, with a kind of set that the tests define."""

import asyncio
from random import Random

from evoring.model.search import ArchiveSettings
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.scheduler import BATCH_BYTES
from evoring.peer.replication.transfer import SLOTS_OUT, Blob
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import BadNetwork, PowerLoss
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.watched import calm, evolving


def on_a_ring(script, peers=3, duration_s=15, faults=()):
    idle = Shape(cost_s=60, fill_cost_s=60, weights_bytes=10)
    scenario = calm(
        peers,
        SMALL,
        ArchiveSettings(size=1),
        workload=idle,
        warm_up=0,
        duration_s=duration_s,
        settle_s=0,
        faults=faults,
    )
    return follow(scenario, lambda stage, machines: script(evolving(machines), machines))[1]


def serve(node, contents, head=b"1"):
    async def read(wanted, room_bytes):
        return [Blob(name, head, contents[name]) for name in wanted.names if name in contents]

    node.transfer.serve("test", read, lambda wanted: Priority(wanted.key))


def begin_pull(node, sender, names, priority=Priority.ENTRIES, batches=10**9):
    got, seen = {}, []

    async def keep(blobs):
        seen.append(blobs)
        got.update((blob.name, blob.content) for blob in blobs)
        return len(seen) < batches

    return node.ctx.spawn(node.transfer.pull(sender, ("test", priority), names, keep)), got


async def ended(task, got):
    while not task.done():
        await asyncio.sleep(0.01)
    return task.result(), got


def test_blobs_of_every_size_arrive_whole_and_once_though_packets_are_lost_doubled_and_reordered():
    rng = Random(1)
    sizes = [0, 1, BATCH_BYTES // 4, 3 * BATCH_BYTES + 1, *(int(10 ** rng.uniform(0, 5)) for _ in range(300))]
    contents = {b"%d" % (2 * at): rng.randbytes(size) for at, size in enumerate(sizes)}

    async def script(nodes, machines):
        await asyncio.sleep(3)
        serve(nodes[0], contents)
        outcome = await ended(*begin_pull(nodes[1], 0, [b"%d" % at for at in range(2 * len(sizes))]))
        return outcome, nodes[0].ctx.rpc.sent_bytes["repair"]

    bad = BadNetwork(at_s=2, loss=0.4, duplicate=0.2, reorder=0.2)
    outcome, sent_bytes = on_a_ring(script, duration_s=30, faults=(bad,))
    assert outcome == (True, contents) and sent_bytes < 1.05 * sum(sizes)


def test_a_pull_that_broke_off_goes_on_from_another_sender_only_with_the_same_content():
    old, new = Random(1).randbytes(4_000_000), Random(2).randbytes(4_000_000)

    async def script(nodes, machines):
        outcomes, sent = [], nodes[2].ctx.rpc.sent_bytes
        serve(nodes[0], {b"a": old})
        for content, head in ((old, b"1"), (new, b"2")):
            serve(nodes[2], {b"a": content}, head)
            assert await ended(*begin_pull(nodes[1], 0, [b"a"], batches=3)) == (False, {})
            before = sent["repair"]
            assert await ended(*begin_pull(nodes[1], 2, [b"a"])) == (True, {b"a": content})
            outcomes.append(sent["repair"] - before)
        return outcomes

    resumed_bytes, restarted_bytes = on_a_ring(script)
    assert resumed_bytes < 3_100_000 and restarted_bytes > 4_000_000


def test_a_sender_has_only_its_slots_under_way_however_many_ask(monkeypatch):
    send, receive, under_way = Rpc._send, Rpc._receive, [0]

    def note(change):
        under_way.extend([under_way[-1] + change] if abs(change) > 10_000 else [])

    monkeypatch.setattr(Rpc, "_send", lambda rpc, to, payload, kind: note(len(payload)) or send(rpc, to, payload, kind))
    monkeypatch.setattr(Rpc, "_receive", lambda rpc, payload: note(-len(payload)) or receive(rpc, payload))

    async def script(nodes, machines):
        serve(nodes[0], {b"a": bytes(5_000_000)})
        pulls = [begin_pull(nodes[peer], 0, [b"a"]) for peer in range(1, 12) for _ in range(2)]
        return [len((await ended(*pull))[1][b"a"]) for pull in pulls]

    assert on_a_ring(script, peers=12) == [5_000_000] * 22
    assert BATCH_BYTES < max(under_way) < 1.01 * SLOTS_OUT * BATCH_BYTES


def test_an_urgent_transfer_gets_most_of_a_full_link_and_starves_no_other():
    contents = {b"%d" % at: bytes(10_000) for at in range(5000)}

    async def script(nodes, machines):
        narrow(machines, 1.0)
        serve(nodes[0], contents)
        pulls = [begin_pull(nodes[1], 0, contents, Priority.HISTORY), begin_pull(nodes[2], 0, contents)]
        await asyncio.sleep(12)
        return [len(got) for _, got in pulls]

    patient, urgent = on_a_ring(script)
    assert 30 < patient < 200 and urgent > 900


def test_batches_for_a_crashed_process_keep_no_slot_from_its_successor():
    async def keep(blobs):
        return True

    async def script(nodes, machines):
        clock = asyncio.get_running_loop().time
        serve(nodes[0], {b"a": bytes(50_000_000), b"b": b"small"})
        narrow(machines, 1.0)
        for _ in range(4):
            nodes[1].ctx.spawn(nodes[1].transfer.pull(0, ("test", Priority.ENTRIES), [b"a"], keep, is_patient=True))
        while (successor := evolving(machines).get(1)) in (None, nodes[1]):
            await asyncio.sleep(0.05)
        narrow(machines, 100)
        began = clock()
        return await ended(*begin_pull(successor, 0, [b"b"])), clock() - began

    outcome, took_s = on_a_ring(script, duration_s=30, faults=(PowerLoss(at_s=8, for_s=0.05, victims=(1,)),))
    assert outcome == (True, {b"b": b"small"}) and took_s < 3
