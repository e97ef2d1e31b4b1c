"""When many peers join or leave at once, no peer's work grows with their number times the ring's size."""

from collections import Counter

import pytest

from evoring.model.errors import NotFound, Unsure
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.consensus import stored
from evoring.peer.consensus.reconfigure import Reconfigurer
from evoring.peer.membership.gossip import SyncTable
from evoring.peer.reconfiguration import joining
from evoring.peer.rpc import calls
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.proving.faults import Join, SlowDisk, Terminate
from evoring.proving.sim import simulate
from evoring.proving.sim.nemesis import Nemesis
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch


def light(peers, **changes):
    islands, workload = IslandSettings(count=1, population=2), Shape(cost_s=5, fill_cost_s=1, weights_bytes=40, trend=0)
    return calm(peers, islands, ArchiveSettings(size=5), workload=workload, **changes)


def test_neither_the_founder_nor_the_hub_of_the_news_sends_to_every_peer():
    receivers = {}

    def tap(time, sender, receiver, payload, fate):
        if (kind := calls._decode_envelope(payload).kind) in ("Welcome", "News"):
            receivers.setdefault((kind, sender), set()).add(receiver)

    notice = Terminate(at_s=0, victims=(1,), leave_within_s=9)
    run = simulate(light(49, duration_s=10, settle_s=1, faults=(notice,)), tap=tap)
    assert run.passed and events(run, "left"), run.failure
    assert max(map(len, receivers.values())) <= 8


def test_tables_that_differ_in_every_bucket_exchange_only_the_rows_that_differ():
    replies = []

    def look(stage, machines):
        if node := evolving(machines).get(0):
            stamps = [(peer, incarnation, version + 2 * (peer == 3)) for peer, incarnation, version in all_stamps(node)]
            request = SyncTable([digest ^ 1 for digest in node.ctx.members.digests], tuple(stamps))
            replies.append(node.gossip._on_sync(request, 1))

    def all_stamps(node):
        return [row.stamp for row in node.ctx.members.table()]

    watch(light(6, duration_s=2, settle_s=1), look)
    assert ([row.peer for row in replies[-1].rows], replies[-1].lacked) == ([3], [3])


def test_a_join_address_refers_applicants_to_other_members_once_it_has_sent_its_share(monkeypatch):
    answer, welcomes, referrals = joining.Joining._on_apply, Counter(), []

    async def counted(member, request, sender):
        reply = await answer(member, request, sender)
        welcomes[member._ctx.members.mine.address, int(member._ctx.wall_clock())] += bool(reply.welcome)
        referrals.append(reply.referral)
        return reply

    monkeypatch.setattr(joining, "WELCOME_ROWS_PER_S", 12)
    monkeypatch.setattr(joining.Joining, "_on_apply", counted)
    run = watch(light(6, spare=12, duration_s=12, settle_s=1, faults=(Join(at_s=2, victims=tuple(range(6, 18))),)))
    assert len(events(run, "joined")) == 18
    assert any(referrals) and max(welcomes.values()) <= 5


def test_applicants_that_have_only_been_referred_found_no_second_ring(monkeypatch):
    answer, offers = joining.Joining._on_apply, []

    async def busy(member, request, sender):
        reply = await answer(member, request, sender)
        is_referred = reply.welcome and request.election.applicant.id is None and member._ctx.wall_clock() < 14
        return joining.ApplyReply(referral=member._me.address) if is_referred else reply

    async def ask_for_a_ticket(machine):
        try:
            offers.append(await machine.request("ticket", 2))
        except Unsure:
            offers.append(None)

    def look(stage, machines):
        for machine in machines[3:] if 8.5 < stage.now() < 13.5 else ():
            stage.loop.create_task(ask_for_a_ticket(machine))

    monkeypatch.setattr(joining.Joining, "_on_apply", busy)
    monkeypatch.setattr(Nemesis, "join_list", lambda nemesis: [nemesis._machines[at].address for at in (0, 3)])
    run = watch(light(3, spare=2, duration_s=14, settle_s=1, faults=(Join(at_s=1, victims=(3, 4)),)), look)
    assert offers == [None] * 10
    assert len(events(run, "joined")) == 5


def test_peers_of_a_large_ring_that_look_for_absent_candidates_at_once_share_their_polls(monkeypatch):
    poll, polls, searches = ScatterGather.poll, Counter(), []

    def counted(scatter, query, *arguments, **options):
        polls[type(query).__name__] += 1
        return poll(scatter, query, *arguments, **options)

    async def search(machine):
        with pytest.raises(NotFound):
            await machine.request("get", f"{machine.id:032x}")
        searches.append(machine.id)

    def look(stage, machines):
        for machine in machines if round(stage.now()) == 6 else ():
            stage.loop.create_task(search(machine))

    monkeypatch.setattr(ScatterGather, "poll", counted)
    watch(light(36, duration_s=3, settle_s=1), look)
    assert len(searches) == 36 and 0 < polls["WhoHolds"] + polls["Questions"] <= 3


@pytest.fixture(scope="module")
def joins_on_slow_disks():
    """The run, each promise with its epoch, its maker and its time, and how often a peer wrote each run state."""
    write, writes, promises = stored.write, Counter(), []

    def counted(connection, run_state, config):
        writes[connection, run_state.digest()] += 1
        return write(connection, run_state, config)

    def promise(proposer, plain=Reconfigurer._promise):
        promises.append((proposer._ctx.config.epoch, proposer._ctx.me, proposer._ctx.wall_clock()))
        return plain(proposer)

    faults = SlowDisk(at_s=0, victims="everyone", sync_s=2.5), Join(at_s=6, victims=(8, 9, 10, 11))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(stored, "write", counted)
        patch.setattr(Reconfigurer, "_promise", promise)
        run = watch(light(8, spare=4, warm_up=3, duration_s=45, settle_s=10, faults=faults))
    return run, promises, max(writes.values())


def test_a_change_that_outlasts_its_askers_patience_has_one_proposer(joins_on_slow_disks):
    """Once the disks are quick again, its hub may also promise for a change that proves not to be due yet."""
    run, promises, _ = joins_on_slow_disks
    assert set(Counter(epoch for epoch, _, time in promises if time < run.zero_s + 45).values()) == {1}
    assert set(Counter(epoch for epoch, _ in {each[:2] for each in promises}).values()) == {1}
    assert max(event.time for event in events(run, "joined")) - run.zero_s < 40


def test_a_slow_disk_that_is_asked_for_its_vote_again_and_again_writes_it_once(joins_on_slow_disks):
    assert joins_on_slow_disks[2] <= 2  # a new disk writes a state again with its mark
