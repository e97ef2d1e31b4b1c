"""The checker catches real bugs. Each is planted in the real peer code, in a scenario that passes without it."""

import asyncio

import msgspec
import pytest
from msgspec.structs import asdict, replace

from evoring.evaluate import problem
from evoring.model.search import ArchiveSettings, IslandSettings, Search
from evoring.peer.api import PeerApi
from evoring.peer.archive import listing, poll
from evoring.peer.archive.index import Index
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore, Label
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus import reconfigure
from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.best import BestReader
from evoring.peer.consensus.recovery import Recovery
from evoring.peer.consensus.register import QuorumRound, Register, Votes
from evoring.peer.consensus.run_state import RunState
from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.lifecycle import Lifecycle
from evoring.peer.membership import peerset, placement
from evoring.peer.membership.config import Config, Phase
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.members import Members, Wish
from evoring.peer.membership.totals import FormerTotals
from evoring.peer.peer import Peer
from evoring.peer.reconfiguration import lost_zones
from evoring.peer.reconfiguration.joining import Joining
from evoring.peer.reconfiguration.operator import Operator
from evoring.peer.reconfiguration.wishes import Wishes
from evoring.peer.restart.report import Reporter
from evoring.peer.restart.restore import Restart
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.outcomes import Outcomes
from evoring.peer.search.state import State
from evoring.peer.storage.store import Store, Unreadable
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.shares import Shares
from evoring.peer.termination.token import TokenRing
from evoring.proving.check.facts import Facts
from evoring.proving.faults import Choice, Join, Kill, Leave, Partition, Pause, PowerLoss, Retire, Terminate
from evoring.proving.scenario import Load, Machines, RingSettings, load
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape
from tests.proving.check.planted import Bugs

# Tiny islands set records often, and one peer is read fast enough to meet those that have reached only a few others.
RACING_READS = {
    "duration_s": 40.0,
    "ring": RingSettings(peers=12),
    "search": Search(islands=IslandSettings(count=1, population=1), archive=ArchiveSettings(size=5)),
    "machines": Machines(latency_s=0.01, jitter_s=0.02),
    "clients": Load(per_second=30, best=1, get=0, top=0, submit=0, zipf=10),
}
# The best rises on a bare majority. One of that majority is then wiped, and comes back among those who missed it.
# Those stand still meanwhile, or a record of their own might hide the fall.
WIPED_VOTER = {
    "duration_s": 30.0,
    "ring": RingSettings(peers=5),
    "clients": Load(per_second=10, best=0.7, get=0, top=0, submit=0.3, zipf=0),
    "faults": (
        Partition(at_s=0, for_s=15, victims=(3, 4)),
        Pause(at_s=0, for_s=15, victims=(3, 4)),
        Kill(at_s=15, for_s=1, victims=(2,), disk="empty"),
        Partition(at_s=15, victims=(0, 1)),
    ),
}
LATE_RETURN = {"duration_s": 30.0, "faults": (Kill(at_s=20, for_s=2, victims=(1,), disk="empty"),)}
# The restart comes just before the stop, so the audit sees the islands much as they were restored.
LAST_RETURN = {"settle_s": 1.0, "faults": (Kill(at_s=9, victims=(1,), disk="empty"),)}
# Nobody is sure after the cut, until the absent peer is retired.
ONE_GONE = {
    "duration_s": 30.0,
    "ring": RingSettings(peers=12),
    "faults": (Leave(at_s=3, victims=(5,)), Kill(at_s=6, for_s=2, victims="everyone")),
}
# Islands that change slowly fill most of each disk, so damage is likely to hit a candidate that holders must have.
DAMAGED_DISKS = {
    "duration_s": 130.0,
    "ring": RingSettings(peers=3),
    "search": Search(islands=IslandSettings(count=2, population=30), archive=ArchiveSettings(size=5)),
    "workload": Shape(cost_s=2.0, weights_bytes=6000),
    "faults": (Kill(at_s=15, for_s=1, repeat=6, every_s=20, victims=(2,), disk="damaged"),),
}
# The four that are cut off stand still, or a record of their own might hide the fall.
ONE_LATE = asdict(load("old-disks-one-late"))
ONE_LATE["faults"] += (Pause(at_s=2, for_s=14, victims=(6, 7, 8, 9)),)
SCENARIOS = {
    "damaged-disks": DAMAGED_DISKS,
    "one-gone": ONE_GONE,
    "one-late": ONE_LATE,
    "two-machines": {"ring": RingSettings(peers=12, hosts=(9, 3))},
    "last-id-leaves": {"faults": (Terminate(at_s=1, for_s=8, victims=(5,), leave_within_s=6),)},
    "first-voter-rolled-back": {
        "duration_s": 20.0,
        "ring": RingSettings(peers=1, spare=4),
        "faults": (
            Join(at_s=1, victims="everyone"),
            Kill(at_s=12, for_s=1, victims=(0,), disk="old", old_by_s=12, new_address=True),
        ),
    },
    "newcomers-cut-off": {
        "duration_s": 25.0,
        "ring": RingSettings(peers=3, spare=6),
        "faults": (
            Join(victims="everyone"),
            Partition(at_s=2.5, victims=(0, 1, 2)),
            Retire(at_s=15, victims=(3, 4, 5, 6, 7, 8)),
        ),
    },
    "racing-reads": RACING_READS,
    "wiped-voter": WIPED_VOTER,
    "empty-disk": LATE_RETURN,
    "empty-disk-at-the-end": LAST_RETURN,
    "token-lost": {"duration_s": 30.0, "faults": (PowerLoss(at_s=3, victims=Choice(choose="token_holder", count=5)),)},
}

bug = Bugs({name: replace(load("calm"), **changes) for name, changes in SCENARIOS.items()})


@bug("answers", "wrong-machines", "let in with another fitness")
def taking_a_machines_own_repeat_for_the_reference(patch):
    patch(problem, "reproduces", lambda *_: True)


@bug("rules", "stopped-early-then-runs-out", "nobody ever evaluated")
def dropping_the_children_that_a_stop_withdraws(patch):
    def withdraw(breeder):
        for job in list(breeder._evaluating._jobs)[1:]:
            _, (child,) = breeder._evaluating.end(range(job, job + 1))
            del breeder._state.children[child.id]
        breeder._evaluator.withdraw()

    patch(Breeder, "withdraw", withdraw)


@bug("P1", "calm", "3 distinct ones are due")
def acknowledging_at_two_copies(patch):
    derive = Register._derive
    patch(Register, "_derive", lambda register: (derive(register), setattr(register, "copies", 2)))


@bug("P1", "power-cut", "must have had it")
def skipping_the_sync(patch):
    """Entries are confirmed from a cache, which is written back 30 s later."""
    put, get = ArchiveStore.put, ArchiveStore.get

    async def write_back(shelf, records, retentions):
        await asyncio.sleep(30)
        await put(shelf, records, retentions)

    async def put_in_cache(shelf, records, retentions, *patience):
        for record in records:
            vars(shelf).setdefault("cache", {})[record.id] = record
            shelf._add(Label(record.fitness, record.id, len(record.body), retentions[record.id]))
        shelf._ctx.spawn(write_back(shelf, records, retentions))
        return True

    async def get_from_cache(shelf, ids, *room):
        cache = vars(shelf).get("cache", {})
        found = {each.id: each for each in await get(shelf, [id for id in ids if id not in cache])} | cache
        return [found[id] for id in ids if id in found]

    patch(ArchiveStore, "put", put_in_cache)
    patch(ArchiveStore, "get", get_from_cache)


@bug("P1", "unreadable-after-power-cut", "must have had it")
def taking_an_unreadable_disk_for_an_empty_one(patch):
    """Only its entries: without the config, the peer would wait as an applicant."""
    read, load, unreadable = Store._read, ArchiveStore.load, set()

    async def read_and_note(store, work):
        try:
            return await read(store, work)
        except Unreadable:
            unreadable.add(store)
            raise

    patch(Store, "_read", read_and_note)
    patch(ArchiveStore, "load", lambda shelf: asyncio.sleep(0) if shelf._ctx.store in unreadable else load(shelf))


@bug("P1", "tiny-budget", "does not list it")
def evicting_what_is_archived(patch):
    patch(ArchiveStore, "is_displaced", lambda shelf, label: label[:2] < shelf._floor)


@bug("P1", "tiny-budget", "was shown as archived")
def calling_every_leader_archived(patch):
    async def all_archived(api, k):
        found = await top(api, k)
        return replace(found, candidates=[replace(each, archived=True) for each in found.candidates])

    top = PeerApi.top
    patch(PeerApi, "top", all_archived)


@bug("P2", "stalled-then-power-cut", "with nothing saved")
def evaluating_while_nothing_is_saved(patch):
    patch(Replicator, "keeps_up", True)


@bug("P2", "full-then-terminated", "exited with 0")
def exiting_as_if_all_were_saved(patch):
    patch(Replicator, "has_unsaved_results", False)


@bug("P2", "wide-peers-killed", "on a disk that worked")
def ignoring_the_spool(patch):
    patch(State, "take_salvaged", lambda *_: 0)


@bug("P2", "long-evaluations-interrupted", "on a disk that worked")
def holding_each_result_for_10_s(patch):
    on_results = Outcomes.on_results

    def later(outcomes, outputs):
        asyncio.get_running_loop().call_later(10, on_results, outcomes, list(outputs))

    patch(Outcomes, "on_results", later)
    ignoring_the_spool(patch)


@bug("P8", "long-evaluations-interrupted", "that lacks")
def saving_no_record_that_waits_for_its_repeat(patch):
    merge = State.merge_members

    def without_them(state, saved):
        head = msgspec.structs.replace(saved.manifest.head, unrepeated=())
        merge(state, msgspec.structs.replace(saved, manifest=msgspec.structs.replace(saved.manifest, head=head)))

    patch(State, "merge_members", without_them)


@bug("P2", "every-kind-of-disk", "reported `resumed` on its old disk")
def resuming_silently_from_an_old_disk(patch):
    survey, judge = Restart._survey_until_sure, Reporter._judge

    async def survey_only_without_a_disk(restart):
        if not restart.evidence.on_disk:
            await survey(restart)

    patch(Restart, "_survey_until_sure", survey_only_without_a_disk)
    patch(Reporter, "_judge", lambda reporter: ("resumed", "") if reporter._evidence.on_disk else judge(reporter))


@bug("P2", "empty-disk", "must have had a fresh copy")
def saying_lost_without_asking(patch):
    patch(Restart, "_survey_until_sure", lambda restart: asyncio.sleep(0))


@bug("P2", "empty-disk-at-the-end", "its islands lack it")
def reporting_a_state_that_was_not_loaded(patch):
    absorb = State.merge
    patch(State, "merge", lambda state, snapshot: absorb(state, replace(snapshot, records={})))


@bug("P2", "wiped-but-one", "started over")
def saying_new_whenever_the_ring_has_told_it_its_id(patch):
    patch(Lifecycle, "_is_founder", False)
    patch(Lifecycle, "_is_newcomer", property(lambda lifecycle: lifecycle._admitted is not None))


@bug("P2", "damaged-disks", "gave up")
def never_mending_a_damaged_disk(patch):
    complete = Restart._complete

    async def fetch_only_copies(restart, snapshot, holders):
        is_own = snapshot.manifest.head.stamp in restart.evidence.on_disk
        return holders if is_own else await complete(restart, snapshot, holders)

    patch(Restart, "_complete", fetch_only_copies)


@bug("P3", "calm", "times in one")
def listing_every_replica(patch):
    patch(listing, "merged", lambda entries: {(each.id, each.holders): each for each in entries})


@bug("P4", "racing-reads", "although earlier")
def reading_the_best_without_the_write_back(patch):
    async def read_only(reader, wishes):
        register, ctx = reader._register, reader._ctx
        ballot = QuorumRound(ctx.config.version, ctx.members.incarnations_digest, [], RunState(), False)
        tally = await register._scatter.poll(ballot, lambda tally: register.has_quorum(tally, caught_up=True))
        settled = tally.answer.run_state or RunState()
        return settled if register.has_quorum(tally, caught_up=True) else None

    patch(BestReader, "_read", read_only)


@bug("P4", "wiped-voter", "although earlier")
def voting_before_catching_up(patch):
    vote = Register._vote

    def vote_at_once(register, *arguments, **keywords):
        votes = vote(register, *arguments, **keywords)
        return replace(votes, caught_up=votes.agreed)

    patch(Register, "_vote", vote_at_once)


@bug("P4", "one-late", "although earlier")
def reading_the_best_from_voters_that_are_not_sure(patch):
    patch(Votes, "voters", lambda votes, caught_up: peerset.unpack(votes.agreed))


def declare_when(patch, is_time):
    on_pulse = Termination.on_heartbeat

    async def declare(ending):
        register, config = ending._register, ending._ctx.config
        if config.phase == Phase.RUNNING and is_time(register.awaited, ending._ctx.members):
            finished = replace(config, phase=Phase.FINISHED).succeeding(config)
            ending._reconfigurer.last_decided = finished.version
            ending._ctx.log("decided", config=finished)
            register.merge(RunState(Agreement.on(finished)), finished)
        await on_pulse(ending)

    patch(Termination, "on_heartbeat", declare)


@bug("P5", "never-returns", "neither done nor retired")
def not_waiting_for_peers_that_are_down(patch):
    declare_when(patch, lambda awaited, members: not awaited & peerset.of(members.alive()))


@bug("P5", "calm", "never finished")
def never_finishing(patch):
    patch(Termination, "on_heartbeat", lambda ending: ending._register.read_with_writeback(thorough=True))


@bug("P5", "full-disk-at-the-finish", "but had not")
def waiting_for_room_on_its_own_disk(patch):
    is_ready = Termination._is_ready_to_be_done

    async def only_with_room(ending):
        return not ending._ctx.store.trouble and await is_ready(ending)

    patch(Termination, "_is_ready_to_be_done", only_with_room)


@bug("P5", "wide-peers-continued", "of a budget of")
def letting_each_evaluator_begin_one_without_a_share(patch):
    allowance = Shares.allowance
    patch(Shares, "allowance", lambda shares: max(allowance(shares), shares._breeder.slots))


@bug("P5", "stopped-early-then-runs-out", "ran out after")
def giving_up_granted_children_at_a_stop(patch):
    on_outputs = Breeder._on_outputs

    def drop_if_withdrawn(breeder, outputs):
        on_outputs(breeder, outputs)
        while breeder._state.inherited and not breeder.has_room():
            del breeder._state.children[breeder._state.inherited.pop().id]

    patch(Breeder, "_on_outputs", drop_if_withdrawn)


@bug("P6", "token-lost", "had no token")
def never_replacing_the_token(patch):
    """The first token is made. It is never sent again, and no other is made."""
    once = iter([TokenRing._make])
    patch(TokenRing, "_make", lambda ring, event: next(once, lambda *_: None)(ring, event))
    patch(TokenRing, "_on_change", lambda ring, peer: None)


@bug("P7", "minority-has-every-done", "could reach only 3 of 7")
def finishing_on_a_minority(patch):
    declare_when(patch, lambda awaited, members: not awaited)


@bug("P7", "side-of-one", "finished no evaluation")
def waiting_for_a_majority_before_evaluating(patch):
    allowance = Termination.allowance

    def allow_only_with_a_majority(ending):
        return allowance(ending) if ending._ctx.members.margin >= 0 else 0

    patch(Termination, "allowance", allow_only_with_a_majority)


@bug("P8", "tiny-budget", "that lacks")
def keeping_only_records(patch):
    post = Outbox.post

    def post_if_record(outbox, record, submitted=False, **keywords):
        if submitted or outbox.rank(record) > outbox._register.run_state.best_rank:
            post(outbox, record, submitted, **keywords)

    patch(Outbox, "post", post_if_record)


@bug("P8", "leaders-made-alone", "that lacks")
def keeping_256_results_while_cut_off(patch):
    post = Outbox.post

    def post_and_trim(outbox, *arguments, **keywords):
        post(outbox, *arguments, **keywords)
        if len(outbox) > 256:
            outbox.remove(min(outbox.records.values(), key=outbox.rank).id)

    patch(Outbox, "post", post_and_trim)


@bug("P8", "tiny-budget", "that lacks")
def answering_top_from_a_ranking_10_s_old(patch):
    top, answers = Leaderboard.top, {}

    async def remembered(leaderboard, count, partial):
        key = count, leaderboard._ctx.me, asyncio.get_running_loop().time() // 10, leaderboard._register.finished
        answers[key] = answers.get(key) or await top(leaderboard, count)
        return answers[key]

    patch(Leaderboard, "top", remembered)


def claim_exact_to(patch, ranks):
    top = PeerApi.top

    async def claim(api, k):
        return replace(await top(api, k), exact_to=ranks)

    patch(PeerApi, "top", claim)


@bug("P8", "leaders-lost", "ranks exact in a top")
def forgetting_the_leaders_that_were_lost(patch):
    def forget(ranking, found):
        lost.update(label.id for label in not_held(ranking, found))
        return []

    async def without_them(leaderboard, count, partial):
        found = await top(leaderboard, count + len(lost))
        return found._replace(labels=[label for label in found.labels if label.id not in lost][:count])

    not_held, top, lost = poll._not_held, Leaderboard.top, set()
    patch(poll, "_not_held", forget)
    patch(Leaderboard, "top", without_them)


@bug("P8", "neighbours-retired", "ranks exact in a top")
def forgetting_the_leaders_of_retired_peers(patch):
    """The index is made again from the disks whenever the members change."""
    note_epoch, indexes = Register._note_epoch, {}

    def rebuild(register, config):
        note_epoch(register, config)
        if config.retired or len(config.members) < 20:
            index = indexes[register]
            index.labels, index._all = [], type(index._all)()
            register.run_state = replace(register.run_state, floor=replace(register.run_state.floor, leaders=0))

    init = Index.__init__
    patch(Index, "__init__", lambda index, ctx, reg, *rest: init(indexes.setdefault(reg, index), ctx, reg, *rest))
    patch(Register, "_note_epoch", rebuild)
    patch(poll, "floor_for", lambda *_: None)


@bug("P8", "drain-with-little-room", "called only")
def raising_the_floor_when_the_ring_shrinks(patch):
    floor_for = poll.floor_for
    patch(poll, "floor_for", lambda ctx, leaders, floor, most_segments: floor_for(ctx, leaders, floor, 0))


@bug("P8", "tiny-budget", "only after the run had finished")
def finishing_before_the_leaders_are_archived(patch):
    promote = Promoter._promote

    async def promote_slowly(*arguments):
        await asyncio.sleep(1)
        return await promote(*arguments)

    patch(Promoter, "is_busy", False)
    patch(Promoter, "_promote", promote_slowly)


@bug("P8", "leaders-do-not-fit", "called 100 ranks exact")
def calling_ranks_exact_that_do_not_fit(patch):
    claim_exact_to(patch, 100)


@bug("P8", "leaders-do-not-fit", "called only 1 ranks exact")
def vouching_only_for_the_best(patch):
    claim_exact_to(patch, 1)


@bug("P8", "tiny-budget", "it is not archived")
def finishing_without_archiving_the_leaders(patch):
    patch(Promoter, "_due", lambda *_: [])


@bug("members", "superseded-voters-return", "revived epoch 1")
def letting_a_majority_of_old_disks_revive_their_epoch(patch):
    patch(Recovery, "_unheard", peerset.NOBODY)


@bug("members", "first-voter-rolled-back", "revived epoch 1")
def trusting_the_first_voters_without_asking_the_join_addresses(patch):
    init = FailureDetector.__init__
    patch(
        FailureDetector, "__init__", lambda detector, ctx, gossip, seeds, *more: init(detector, ctx, gossip, [], *more)
    )


@bug("P1", "drain-the-holders", "left the ring")
def removing_before_copying(patch):
    patch(Repair, "has_handed_over", lambda *_: True)
    is_due = Repair._is_due
    patch(
        Repair, "_is_due", lambda repair, *offer: repair._ctx.members.stays(repair._ctx.me) and is_due(repair, *offer)
    )


@bug("members", "drain-the-holders", "nobody has adopted")
def dropping_the_islands_of_a_peer_that_leaves(patch):
    patch(
        SavedStateReplica,
        "_take_over",
        lambda replica, owner: replica._discard(owner, [each.version for each in replica._snapshots.of(owner)]),
    )


@bug("members", "drain-the-holders", "were kept")
def forgetting_the_count_of_a_peer_that_leaves(patch):
    patch(FormerTotals, "credited", lambda former, known, removed=(): former)


@bug("members", "newcomers-on-the-smaller-side", "the voters were")
def counting_newcomers_towards_the_majority(patch):
    patch(Agreement, "electorates", lambda agreement, config: (config.everyone,))
    patch(Config, "is_larger_side", lambda config, peers: peerset.is_majority(peers, (config.everyone,)))
    patch(Wishes, "_wish", lambda wishes, member: Wish.NONE)
    patch(reconfigure, "_viable", lambda config, committed: config)


@bug("members", "newcomers-cut-off", "on the smaller side")
def letting_the_voters_alone_retire_the_rest(patch):
    patch(Config, "is_larger_side", lambda *_: True)


@bug("departures", "standing-order", "with only peers")
def following_the_standing_order_with_a_bare_majority(patch):
    patch(lost_zones, "WIDE_MARGIN", 0.5)


@bug("members", "last-id-leaves", "had been used before")
def reusing_ids(patch):
    joined = Config.joined
    patch(
        Config,
        "joined",
        lambda config, newcomers: joined(replace(config, next_id=max(config.by_id, default=-1) + 1), newcomers),
    )


@bug("members", "wiped-newcomers", "a member already")
def giving_a_wiped_peer_a_new_id(patch):
    init = Joining.__init__
    patch(Joining, "__init__", lambda joining, ctx, *parts: init(joining, ctx, *parts[:-2], str(ctx.session), ""))


@bug("members", "wiped-newcomers", "skipped to epoch")
def skipping_epochs_at_every_change(patch):
    succeeding = Config.succeeding

    def skipping(config, before):
        return succeeding(replace(config, epoch=before.epoch + 2 * before.is_started), before)

    patch(Config, "succeeding", skipping)


@bug("rules", "competing-changes", "was acknowledged")
def patching_the_rules_of_the_run_file(patch):
    patched = Operator._patched
    patch(Operator, "_patched", lambda operator, config, rules: patched(operator, replace(config, stop=None), rules))


@bug("rules", "side-of-one", "no rule was met")
def stopping_when_cut_off(patch):
    reason = Termination.reason
    patch(
        Termination,
        "reason",
        lambda own: reason(own) or ("it is alone" if len(own._ctx.members.alive()) == 1 else None),
    )


@bug("answers", "calm", "its evaluations had given")
def rounding_the_fitness(patch):
    offer = Writer.offer
    patch(Writer, "offer", lambda writer, record: offer(writer, replace(record, fitness=round(record.fitness, 6))))


@bug("storage", "empty-disk", "3 copies are due")
def never_repairing(patch):
    patch(Repair, "run", lambda repair: asyncio.sleep(0))


@bug("storage", "uneven-machines", "its share is")
def walking_the_whole_ring_for_another_machine(patch):
    patch(placement, "of", placement.Placement)
    patch(placement, "NEARBY", 100)
    patch(placement, "FAIR_SHARES", 100)


@bug("storage", "uneven-machines", "its share is")
def giving_one_peer_most_of_the_keys(patch):
    of_members = Config.of_members

    def crowded(members, next_id):
        config = of_members(members, next_id)
        return replace(config, members=tuple(replace(each, first_key=each.first_key // 4) for each in config.members))

    patch(Config, "of_members", crowded)


@bug("storage", "two-machines", "on one machine only")
def ignoring_machines(patch):
    patch(placement, "of", placement.Placement)
    patch(placement, "_levels", lambda ring: [])


@bug("storage", "tiny-budget", "whose budget is")
def never_evicting(patch):
    patch(ArchiveStore, "_to_evict", lambda *_: [])


@bug("progress", "twin-on-a-full-disk", "gave way to a twin")
def giving_way_to_any_later_twin(patch):
    async def give_way(detector, row):
        if await detector._is_live(row):
            detector.duplicate = row
            detector.duplicate_found.set()

    patch(FailureDetector, "_check_duplicate", give_way)


@bug("progress", "empty-disk", "nothing had damaged")
def rebuilding_a_sound_database(patch):
    run = Peer.run

    async def rebuild_first(peer):
        await peer._rebuild()
        await run(peer)

    patch(Peer, "run", rebuild_first)


@bug("progress", "one-gone", "`retire` got 503")
def needing_a_sure_majority_to_retire(patch):
    settle = Register.read_with_writeback
    patch(
        Register,
        "read_with_writeback",
        lambda register, thorough=False, caught_up=False, *a, **more: settle(register, thorough, True, *a, **more),
    )


@bug("remedies", "one-gone", "could have voted")
def seeing_no_majority_after_a_restart(patch):
    margin = Members.margin.fget
    patch(Members, "margin", property(lambda members: margin(members) - 12 * (members.mine.incarnation >> 24 > 0)))


@bug("progress", "one-gone", "in the audit with 503")
def never_becoming_sure_after_a_power_cut(patch):
    admit = Register.admit
    patch(Register, "admit", lambda register, boot: register.run_state.best or admit(register, boot))


@bug("progress", "never-returns", "a majority was sure")
def refusing_reads_while_any_peer_is_away(patch):
    best = BestReader.best

    async def wait_for_everyone(reader):
        if reader._register.unretired - reader._ctx.members.up:
            raise reader._register.no_majority()
        return await best(reader)

    patch(BestReader, "best", wait_for_everyone)


@bug("progress", "side-of-one", "a majority was sure")
def refusing_reads_while_any_peer_is_cut_off(patch):
    refusing_reads_while_any_peer_is_away(patch)


@pytest.mark.parametrize("name", bug.planted)
def test_planted_bug_is_caught(name, monkeypatch):
    bug.assert_caught(name, monkeypatch.setattr)


def split_at_a_decision(seed):
    """Enough newcomers begin to vote for the old voters and the new to have majorities that share nobody.

    The peer that decides this is cut off with the newcomers at once, before most of the old voters can know.
    """
    clients = Load(per_second=60, best=0.7, get=0, top=0, submit=0.3, zipf=0)
    growing = replace(load("mass-join"), seed=seed, duration_s=12.0, settle_s=10.0, clients=clients)
    growing = replace(growing, ring=RingSettings(peers=3, spare=6), workload=Shape(cost_s=0.05, weights_bytes=100))
    growing = replace(growing, faults=growing.faults[:1], machines=Machines(latency_s=0.01))
    run = simulate(growing)
    facts = Facts(run.history)
    for time, config, decider in facts.epochs.decided.values():
        old = [peer for peer in facts.places(facts.epochs.before(config).voters, time) if peer != decider]
        behind = tuple(old[: len(facts.epochs.before(config).voters) // 2 + 1])
        if 2 * len(behind) < len(config.voters):
            split = Partition(at_s=time - run.zero_s - 1e-4, for_s=7, victims=behind)
            yield replace(growing, faults=(*growing.faults, split))


def test_changing_the_voters_without_a_joint_quorum_is_caught(monkeypatch):
    """It takes a race, so there are a few tries."""
    with monkeypatch.context() as patch:
        patch.setattr(Agreement, "on", lambda config: Agreement(config.version))
        splits = ((seed, split) for seed in range(10) for split in split_at_a_decision(seed))
        seed = next(seed for seed, split in splits if simulate(split).report["P4"].breaches)
    splits = (split for later in range(seed, seed + 10) for split in split_at_a_decision(later))
    assert not simulate(next(splits)).failure
