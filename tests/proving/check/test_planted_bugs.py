"""The checker catches real bugs. Each is planted in the real peer code, in a scenario that passes without it."""

import asyncio
import contextlib
import functools

import pytest
from msgspec.structs import asdict, replace

from evoring.model.search import ArchiveSettings, IslandSettings, Search
from evoring.peer.api import PeerApi
from evoring.peer.archive import listing
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.store import ArchiveStore, Label
from evoring.peer.archive.witness import Witness
from evoring.peer.archive.writes import Writer
from evoring.peer.change import admission
from evoring.peer.change.admission import Admission
from evoring.peer.change.lobby import Lobby
from evoring.peer.change.operator import Operator
from evoring.peer.membership import peerset, placement
from evoring.peer.membership.config import Config, Phase
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.members import Members
from evoring.peer.peer import Peer
from evoring.peer.quorum import reconfigure
from evoring.peer.quorum.agreement import Agreement
from evoring.peer.quorum.best import BestReader
from evoring.peer.quorum.recovery import Recovery
from evoring.peer.quorum.register import Committed, QuorumRound, Register, Votes
from evoring.peer.quorum.run_state import RunState
from evoring.peer.restart.report import Reporter
from evoring.peer.restart.restore import Restart
from evoring.peer.search.state import State
from evoring.peer.snapshots.replica import SnapshotReplica
from evoring.peer.snapshots.replicator import Replicator
from evoring.peer.storage.store import Store, Unreadable
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.token import TokenRing
from evoring.proving.check.facts import Facts
from evoring.proving.faults import Choice, Join, Kill, Leave, Partition, Pause, PowerLoss, Retire, Terminate
from evoring.proving.scenario import Load, Machines, RingSettings, load
from evoring.proving.sim import simulate
from evoring.proving.workload import Shape

# Tiny islands set records often, and one peer is read fast enough to meet those that have reached only a few others.
RACING_READS = {
    "duration_s": 40.0,
    "ring": RingSettings(peers=12),
    "search": Search(islands=IslandSettings(count=1, population=1), archive=ArchiveSettings(size=5)),
    "machines": Machines(latency_s=0.01, jitter_s=0.02),
    "clients": Load(per_second=30, best=1, get=0, top=0, submit=0, zipf=10),
}
# The best rises on a bare majority. One of that majority is then wiped, and comes back among those who missed it.
WIPED_VOTER = {
    "duration_s": 30.0,
    "ring": RingSettings(peers=5),
    "clients": Load(per_second=10, best=0.7, get=0, top=0, submit=0.3, zipf=0),
    "faults": (
        Partition(at_s=0, for_s=15, victims=(3, 4)),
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
    "first-voter-wiped": {
        "duration_s": 20.0,
        "ring": RingSettings(peers=1, spare=4),
        "faults": (Join(victims="everyone"), Kill(at_s=12, for_s=1, victims=(0,), disk="empty")),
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

BUGS = {}


def bug(promise, scenario, evidence):
    def register(plant):
        BUGS[plant.__name__] = (plant, promise, scenario, evidence)

    return register


@bug("P1", "calm", "3 distinct ones are due")
def acknowledging_at_two_copies(patch):
    patch(Register, "copies", 2)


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

    async def get_from_cache(shelf, ids):
        cache = vars(shelf).get("cache", {})
        return [cache[id] for id in ids if id in cache] + await get(shelf, [id for id in ids if id not in cache])

    patch(ArchiveStore, "put", put_in_cache)
    patch(ArchiveStore, "get", get_from_cache)


@bug("P1", "unreadable-after-power-cut", "must have had it")
def taking_an_unreadable_disk_for_an_empty_one(patch):
    read = Store._read

    async def read_or_nothing(store, work):
        with contextlib.suppress(Unreadable):
            return await read(store, work)

    patch(Store, "_read", read_or_nothing)


@bug("P1", "tiny-budget", "does not list it")
def evicting_what_is_archived(patch):
    patch(ArchiveStore, "is_displaced", lambda shelf, label: label[:2] < shelf._floor)


@bug("P1", "tiny-budget", "was shown as archived")
def calling_every_leader_archived(patch):
    listed = PeerApi._listed
    patch(PeerApi, "_listed", lambda *arguments: [replace(each, archived=True) for each in listed(*arguments)])


@bug("P2", "stalled-then-power-cut", "with nothing saved")
def evaluating_while_nothing_is_saved(patch):
    patch(Replicator, "keeps_up", True)


@bug("P2", "full-then-terminated", "exited with 0")
def exiting_as_if_all_were_saved(patch):
    patch(Replicator, "has_unsaved_results", False)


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
def saying_new_without_hearing_everyone(patch):
    patch(Recovery, "_unheard", 0)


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
        settled = Committed(tally.answer.run_state or RunState(), ctx.config, tally.answer)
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

    async def remembered(leaderboard, count):
        key = count, leaderboard._ctx.me, asyncio.get_running_loop().time() // 10, leaderboard._register.finished
        answers[key] = answers.get(key) or await top(leaderboard, count)
        return replace(answers[key], polled_s=asyncio.get_running_loop().time())

    patch(Leaderboard, "top", remembered)


def claim_exact_to(patch, ranks):
    top = PeerApi.top

    async def claim(api, k):
        return replace(await top(api, k), exact_to=ranks)

    patch(PeerApi, "top", claim)


@bug("P8", "leaders-lost", "ranks exact in a top")
def forgetting_the_leaders_that_were_lost(patch):
    patch(Witness, "note", lambda *_: None)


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
    patch(Recovery, "_unheard", 0)


@bug("members", "first-voter-wiped", "revived epoch 0")
def trusting_the_first_voters_without_asking_the_join_addresses(patch):
    patch(Recovery, "_is_latest", lambda recovery: asyncio.sleep(0, True))


@bug("P1", "drain-the-holders", "left the ring")
def removing_before_copying(patch):
    patch(Repair, "has_handed_over", lambda repair: True)
    is_due = Repair._is_due
    patch(
        Repair, "_is_due", lambda repair, *offer: repair._ctx.members.stays(repair._ctx.me) and is_due(repair, *offer)
    )


@bug("members", "drain-the-holders", "nobody has adopted")
def dropping_the_islands_of_a_peer_that_leaves(patch):
    patch(
        SnapshotReplica,
        "_take_over",
        lambda replica, owner: replica._discard(owner, [each.version for each in replica._snapshots.of(owner)]),
    )


@bug("members", "drain-the-holders", "were kept")
def forgetting_the_count_of_a_peer_that_leaves(patch):
    ask = Admission.ask
    patch(
        Admission,
        "ask",
        lambda admission, step, peer, **fields: ask(admission, step, peer, **fields | {"evaluations": 0}),
    )


@bug("members", "newcomers-on-the-smaller-side", "the voters were")
def counting_newcomers_towards_the_majority(patch):
    patch(Agreement, "electorates", lambda agreement, config: (config.everyone,))
    patch(Config, "is_larger_side", lambda config, peers: peerset.is_majority(peers, (config.everyone,)))
    patch(Config, "changed", lambda config, ids, **fields: config)
    patch(reconfigure, "_viable", lambda config, committed: config)


@bug("members", "newcomers-cut-off", "on the smaller side")
def letting_the_voters_alone_retire_the_rest(patch):
    patch(Config, "is_larger_side", lambda *_: True)


@bug("members", "standing-order", "no operator had asked")
def following_the_standing_order_with_a_bare_majority(patch):
    patch(admission, "WIDE_MARGIN", 0.5)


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
    init = Lobby.__init__
    patch(Lobby, "__init__", lambda lobby, ctx, *parts: init(lobby, ctx, *parts[:-1], str(ctx.session)))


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
    patch(placement, "LOOK_AHEAD", 100)


@bug("storage", "two-machines", "on one machine only")
def ignoring_machines(patch):
    patch(Members, "_host", lambda members, peer: "")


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


@bug("progress", "one-gone", "the last `retire` got 503")
def needing_a_sure_majority_to_retire(patch):
    settle = Register.read_with_writeback
    patch(
        Register,
        "read_with_writeback",
        lambda register, thorough=False, caught_up=False: settle(register, thorough, True),
    )


@bug("progress", "one-gone", "could have voted")
def seeing_no_majority_after_a_restart(patch):
    margin = Members.margin.fget
    patch(Members, "margin", property(lambda members: margin(members) - 12 * (members.mine.incarnation >> 24 > 1)))


@bug("progress", "one-gone", "in the audit with 503")
def never_becoming_sure_after_a_power_cut(patch):
    admit = Register.admit
    patch(Register, "admit", lambda register, boot: register.run_state.best or admit(register, boot))


@bug("progress", "never-returns", "a majority was sure")
def refusing_reads_while_any_peer_is_away(patch):
    best = BestReader.best

    async def wait_for_everyone(reader):
        if reader._register.unretired & ~reader._ctx.members.up:
            raise reader._register.no_majority()
        return await best(reader)

    patch(BestReader, "best", wait_for_everyone)


@bug("progress", "side-of-one", "a majority was sure")
def refusing_reads_while_any_peer_is_cut_off(patch):
    BUGS["refusing_reads_while_any_peer_is_away"][0](patch)


def scenario(name):
    return replace(load("calm"), **SCENARIOS[name]) if name in SCENARIOS else load(name)


@functools.cache
def failure_without_a_bug(name):
    return simulate(scenario(name)).failure


@pytest.mark.parametrize("name", BUGS)
def test_planted_bug_is_caught(name, monkeypatch):
    plant, promise, where, evidence = BUGS[name]
    assert not failure_without_a_bug(where)
    plant(monkeypatch.setattr)
    run = simulate(scenario(where))
    assert not run.errors
    assert any(evidence in breach.message for breach in run.report[promise].breaches), run.report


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
        behind = tuple(old[: facts.epochs.before(config).voters.bit_count() // 2 + 1])
        if 2 * len(behind) < config.voters.bit_count():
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
