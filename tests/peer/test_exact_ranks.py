"""Races that made `top` lack a leader, or vouch for too few, and that finished a run too early (P8)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model import elites
from evoring.model.candidate import structure_id
from evoring.model.record import Traits, seal
from evoring.model.search import ArchiveSettings
from evoring.peer.archive.index import Index
from evoring.peer.archive.leaderboard import EXACT_FOR_S, SLOW_S
from evoring.peer.archive.listing import Entry
from evoring.peer.archive.poll import HIGHEST, LeaderPoll
from evoring.peer.archive.promotion import HOLD_UP_THE_FINISH_S, Promoter
from evoring.peer.archive.store import ArchiveStore, label_of
from evoring.peer.consensus.run_state import Floor, RunState
from evoring.peer.membership.placement import ring_order
from evoring.peer.node import Node
from evoring.peer.restart.restore import Restart
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST
from evoring.proving.history import Call, Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.bundles import rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.exact_ranks import ring, spawn
from tests.peer.watched import events, evolving, watch

NO_ROOM_TO_PROMOTE = ArchiveSettings(size=10, disk_mb=0.2)


def test_a_leader_that_is_sent_again_is_still_reported_by_its_holders(monkeypatch):
    monkeypatch.setattr(Promoter, "_due", lambda *_: [])
    monkeypatch.setattr(Promoter, "is_busy", False)
    reported = []

    async def send_again(archive):
        best = archive.settled_from(LOWEST)[-1]
        await archive.put(await archive.get([best.id]), {best.id: best.retention})
        reported.append(best.id in [label.id for label in archive.settled_from(LOWEST)])

    def look(stage, machines):
        if 4 < stage.now() < 8:
            spawn(stage, machines[0], send_again(evolving(machines)[0].archive))

    watch(ring(3, ArchiveSettings(), duration_s=4), look, must_pass=False)
    assert set(reported) == {True}


def test_leaders_that_are_on_some_disk_do_not_pass_for_forgotten(monkeypatch):
    """The floor was saved and the index was not. Full disks keep the leaders from getting their third copy back."""
    monkeypatch.setattr(Index, "save_soon", lambda index: None)
    faults = (
        {"kind": "stop", "at_s": 1},
        {"kind": "power_loss", "at_s": 8, "for_s": 1, "victims": [0, 1, 2]},
        {"kind": "power_loss", "at_s": 8, "for_s": 1, "victims": [3], "disk": "empty"},
        {"kind": "full_disk", "at_s": 8, "for_s": 12, "victims": [0, 1, 2]},
    )
    monkeypatch.setattr(Promoter, "is_busy", False)
    monkeypatch.setattr(Promoter, "_due", lambda *_: [])
    run = watch(ring(4, NO_ROOM_TO_PROMOTE, *faults, duration_s=22), must_pass=False)
    assert [call.exact_to for call in run.history.all(Call) if call.operation == "top"][-1] == 10


def exact_ranks_and_later_leaders(seed):
    floors = []

    def look(stage, machines):
        if round(stage.now()) == 15:
            node = evolving(machines)[0]
            told = RunState(floor=Floor(*node.index.ranking[-5][:2], leaders=10))
            floors.append(told.floor.score)
            stage.clock.post(stage.now(), machines[0].processes[0].loop, node.register.merge, told)

    shape = Shape(cost_s=0.2, weights_bytes=100, trend=0)
    scenario = replace(ring(3, ArchiveSettings(size=10), duration_s=25), workload=shape, seed=seed)
    run = watch(scenario, look, must_pass=False)
    above = {each.id for each in run.history.all(Evaluation) if each.fitness is not None and each.fitness >= floors[0]}
    return [call.exact_to for call in run.history.all(Call) if call.operation == "top"][-1], len(above)


def test_an_index_that_is_short_for_a_while_is_exact_again_once_it_has_filled():
    """As when all who have the index leave, and the rest get the floor first. It fills by chance."""
    outcomes = list(map(exact_ranks_and_later_leaders, range(6)))
    assert all(exact_to == (10 if above >= 10 else 0) for exact_to, above in outcomes), outcomes
    assert any(above >= 10 for _, above in outcomes)


def test_a_floor_that_comes_from_a_smaller_side_without_its_leaders_shows_no_loss():
    """As from a side that has been retired, and is gone before it can tell more."""
    of_the_side = []

    def look(stage, machines):
        nodes = evolving(machines)
        if round(stage.now()) == 14:
            of_the_side.append(nodes[0].register.run_state.floor)
        elif round(stage.now()) == 25:
            score, id, *_ = nodes[3].index.ranking[-7]
            told = RunState(floor=replace(of_the_side[0], score=score, id=id))
            stage.clock.post(stage.now(), machines[3].processes[0].loop, nodes[3].register.merge, told)

    faults = {"kind": "partition", "at_s": 1, "for_s": 10, "victims": [0, 1, 2]}, {"kind": "stop", "at_s": 12}
    run = watch(ring(7, ArchiveSettings(size=10), *faults, duration_s=14), look, must_pass=False)
    assert [call.exact_to for call in run.history.all(Call) if call.operation == "top"][-1] == 7


@pytest.mark.parametrize("seed", [0, 5, 23, 34])
def test_a_poll_that_another_overtakes_is_still_exact(monkeypatch, seed):
    poll, doubted = LeaderPoll._poll, []

    async def note(polls, *arguments):
        doubted.append((outcome := await poll(polls, *arguments)).unsure == HIGHEST)
        return outcome

    def look(stage, machines):
        if stage.now() < 5:
            doubted.clear()
        elif stage.now() < 12:
            for peer, after_s in ((0, 0.0), (1, 0.05)):
                spawn(stage, machines[peer], evolving(machines)[peer].leader_poll.poll(), after_s)

    monkeypatch.setattr(LeaderPoll, "_poll", note)
    scenario = ring(5, ArchiveSettings(size=100), {"kind": "stop", "at_s": 7}, duration_s=8, seed=seed)
    watch(replace(scenario, machines=replace(scenario.machines, latency_s=0.02)), look, every_s=0.37)
    assert len(doubted) > 30 and not any(doubted)


def test_a_change_of_the_config_during_a_read_of_a_finished_run_leaves_it_exact():
    tops = []

    async def read_for_a_while(node):
        for _ in range(100):
            tops.append(node.ctx.spawn(node.leaderboard.top(10)))
            await asyncio.sleep(0.02)

    def look(stage, machines):
        if round(stage.now()) == 16:
            spawn(stage, machines[0], read_for_a_while(evolving(machines)[0]))

    changes = ({"kind": "configure", "at_s": 10.5 + n / 5, "to": {"problem.timeout_s": 100 + n}} for n in range(5))
    scenario = ring(3, ArchiveSettings(size=10), {"kind": "stop", "at_s": 1}, *changes, duration_s=14)
    watch(replace(scenario, machines=replace(scenario.machines, latency_s=0.02)), look)
    assert {each.result().exact_to for each in tops} == {10}


def test_a_leader_is_acknowledged_before_the_finish_though_one_holder_answers_late(monkeypatch):
    promote = ArchiveStore.promote

    async def answer_late(archive, ids, retention):
        promoted = await promote(archive, ids, retention)
        await asyncio.sleep(2.9 * (retention == Retention.ARCHIVED and archive._ctx.me == 0 and bool(ids)))
        return promoted

    monkeypatch.setattr(ArchiveStore, "promote", answer_late)
    run = watch(ring(3, NO_ROOM_TO_PROMOTE, {"kind": "stop", "at_s": 1}))
    assert events(run, "archived")[-1].time < events(run, "finished")[0].time


def test_a_result_that_comes_long_after_every_done_report_is_archived_before_the_finish(monkeypatch):
    """As from a peer on an old disk, which evaluates until it hears that it was done."""
    is_busy, promote, late = Node._is_busy, Promoter._promote, seal(bytes(16), b"1", (), Result(1000.0))

    async def promote_slowly(*arguments):
        await asyncio.sleep(2)
        return await promote(*arguments)

    def look(stage, machines):
        if round(stage.now()) == 20 + HOLD_UP_THE_FINISH_S:
            stage.clock.post(stage.now(), machines[0].processes[0].loop, post, evolving(machines)[0])

    def post(node):
        node.outbox.post(late)
        monkeypatch.setattr(Node, "_is_busy", is_busy)

    monkeypatch.setattr(Node, "_is_busy", lambda node: True)
    monkeypatch.setattr(Promoter, "_promote", promote_slowly)
    run = watch(ring(3, NO_ROOM_TO_PROMOTE, {"kind": "stop", "at_s": 1}, duration_s=80), look, must_pass=False)
    archived = [event.time for event in events(run, "archived") if event.fields["id"] == late.id.hex()]
    assert archived[0] < events(run, "finished")[0].time


def test_a_smaller_side_archives_its_leaders_once_it_knows_that_all_are_done(monkeypatch):
    """The larger side may finish without it."""
    promote, clock = Promoter._promote, [0.0]

    async def after_the_cut(*arguments):
        return clock[0] > 17 and await promote(*arguments)

    monkeypatch.setattr(Promoter, "_promote", after_the_cut)
    side = list(ring_order(7)[:3])
    faults = {"kind": "stop", "at_s": 1}, {"kind": "partition", "at_s": 5, "for_s": 20, "victims": side}
    scenario = ring(7, ArchiveSettings(size=30, disk_mb=0.2), *faults, duration_s=25)
    run = watch(scenario, lambda stage, _: clock.__setitem__(0, stage.now()), must_pass=False)
    assert [event for event in events(run, "archived") if event.peer in side and event.time < run.zero_s + 25]


def test_time_without_a_majority_does_not_use_up_the_wait_for_the_archive(monkeypatch):
    promote, clock, away_s = Promoter._promote, [0.0], HOLD_UP_THE_FINISH_S + 5

    async def after_the_return(*arguments):
        return clock[0] > 15 + away_s and await promote(*arguments)

    monkeypatch.setattr(Promoter, "_promote", after_the_return)
    faults = {"kind": "stop", "at_s": 1}, {"kind": "pause", "at_s": 4, "for_s": away_s, "victims": [0, 1]}
    scenario = ring(3, NO_ROOM_TO_PROMOTE, *faults, duration_s=away_s + 5)
    run = watch(scenario, lambda stage, _: clock.__setitem__(0, stage.now()))
    assert events(run, "archived")[-1].time < events(run, "finished")[0].time


def test_no_list_stays_exact_while_a_peer_that_is_up_answers_no_poll(monkeypatch):
    on_poll, ages = LeaderPoll._on_poll, {}

    def lose_the_answers(polls, query, sender):
        answer = on_poll(polls, query, sender)
        return None if polls._ctx.me == 1 and 10 < polls._ctx.wall_clock() < 25 else answer

    async def note_age(node, second):
        ages[second] = node.ctx.ring_time() - node.leader_poll.outcome.began

    def look(stage, machines):
        if node := evolving(machines).get(0):
            spawn(stage, machines[0], note_age(node, round(stage.now())))

    monkeypatch.setattr(LeaderPoll, "_on_poll", lose_the_answers)
    watch(ring(5, ArchiveSettings(size=10), duration_s=30), look)
    assert max(ages[9], ages[12], ages[30]) < EXACT_FOR_S < min(ages[second] for second in range(18, 25))


def test_a_peer_whose_clock_is_ahead_calls_its_list_exact_on_a_slow_network():
    ahead = {"kind": "clock_jump", "at_s": 2, "for_s": 25, "by_s": 60, "victims": [1]}
    scenario = ring(3, ArchiveSettings(size=5), ahead, duration_s=30)
    machines, clients = replace(scenario.machines, latency_s=0.04), replace(scenario.clients, per_second=10, top=0.9)
    run = watch(replace(scenario, machines=machines, clients=clients))
    tops = [each for each in run.history.all(Call) if each.operation == "top" and 15 < each.begin - run.zero_s < 25]
    assert {each.exact_to for each in tops if each.peer == 1} == {5}


def test_a_slow_newcomer_waits_for_the_next_poll_before_it_answers():
    tops = []

    def look(stage, machines):
        if not tops and (node := evolving(machines).get(5)) and node.ctx.health.slack_s > SLOW_S:
            tops.append(node.leader_poll.outcome)
            spawn(stage, machines[5], read(node))

    async def read(node):
        tops.append(await node.leaderboard.top(10))

    faults = {"kind": "join", "at_s": 3, "victims": [5]}, {"kind": "stop", "at_s": 9}
    scenario = ring(5, ArchiveSettings(size=100), *faults, spare=1, duration_s=10)
    watch(replace(scenario, machines=replace(scenario.machines, latency_s=0.03)), look, every_s=0.02)
    assert tops[0].unsure == HIGHEST, "it had heard of no poll"
    assert tops[1].exact_to >= 10


@pytest.mark.parametrize("is_repeat", [True, False])
def test_an_entry_that_the_index_lacks_ends_the_exact_ranks_unless_it_is_a_repeat(monkeypatch, is_repeat):
    entry = Entry(1e9, bytes(16), 4096, False, (0,), elites.pack(Traits((1e9, 0.0), is_repeat=is_repeat)))
    on_poll, unsure = LeaderPoll._on_poll, set()

    def report_it(*arguments):
        findings = on_poll(*arguments)
        return replace(findings, entries=[*findings.entries, entry])

    def look(stage, machines):
        unsure.update(node.leader_poll.outcome.unsure for node in evolving(machines).values())

    monkeypatch.setattr(LeaderPoll, "_on_poll", report_it)
    watch(ring(3, ArchiveSettings(), duration_s=4), look, must_pass=is_repeat)
    assert (entry[:2] in unsure) != is_repeat


def test_ranks_are_exact_though_the_index_has_a_new_best_a_moment_before_the_register():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        nodes[0].index.add([label_of(best := seal(structure_id(1), b"1", (), Result(1e9)), 1.0)])

        async def deliver():
            nodes[1].outbox.post(best)

        spawn(stage, machines[1], deliver())
        return await machines[0].request("top", 5)

    top = follow(ring(3, ArchiveSettings(size=5), warm_up=0, duration_s=15), script)[1]
    assert top.exact_to == 5 and top.candidates[0].fitness == 1e9


@pytest.mark.parametrize("down_s", [1, 1.7, 2.4])
def test_no_rank_is_exact_5_s_after_a_slow_restore_began(monkeypatch, down_s):
    read_disk, restoring = Restart._read_disk, []

    async def read_slowly(restart, manifests):
        restoring.extend(manifests)
        await asyncio.sleep(15 * bool(manifests))
        return await read_disk(restart, manifests)

    async def script(stage, machines):
        for _ in range(400):
            await asyncio.sleep(0.05 * (not restoring))
        await asyncio.sleep(5)
        top = await machines[0].request("top", 5)
        assert restoring and 1 not in evolving(machines) and 1 in evolving(machines)[0].ctx.members.up
        return top.exact_to

    monkeypatch.setattr(Restart, "_read_disk", read_slowly)
    kill = {"kind": "kill", "at_s": 4, "for_s": down_s, "victims": [1]}
    assert follow(ring(4, ArchiveSettings(size=5), kill, warm_up=0, duration_s=25), script)[1] == 0


def test_no_rank_is_exact_while_a_peer_that_is_up_has_yet_to_read_its_results(monkeypatch):
    read_disk = Restart._read_disk

    async def read_slowly(restart, manifests):
        await asyncio.sleep(15 * bool(manifests))
        return await read_disk(restart, manifests)

    async def script(stage, machines):
        await asyncio.sleep(18)
        during = await machines[0].request("top", 5)
        assert 1 not in evolving(machines) and not during.unreachable
        await asyncio.sleep(12)
        return during.exact_to, (await machines[0].request("top", 5)).exact_to

    monkeypatch.setattr(Restart, "_read_disk", read_slowly)
    kill = {"kind": "kill", "at_s": 4, "for_s": 1, "victims": [1]}
    assert follow(ring(4, ArchiveSettings(size=5), kill, warm_up=0, duration_s=35), script)[1] == (0, 5)
