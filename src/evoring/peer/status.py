"""Describes this peer, and the ring as this peer knows it, for people. It asks nobody."""

import math
from collections.abc import Iterator
from typing import Literal

from msgspec.structs import replace

from evoring.model import views, vitals
from evoring.model.baseline import RESCORE, in_words
from evoring.model.costs import PER_UNIT
from evoring.model.vitals import NOTHING_NEW
from evoring.peer import zone_status
from evoring.peer.archive.budget import budget_of
from evoring.peer.consensus.register import ACCEPT_THE_LOSS, BRING_BACK
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY
from evoring.peer.node import Node
from evoring.peer.reconfiguration.founding import UNCHECKED
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.termination import goodput
from evoring.peer.termination.finish import EXHAUSTED
from evoring.peer.termination.progress import ProgressSnapshot
from evoring.peer.termination.rows import OUTCOMES
from evoring.peer.termination.sums import Flag, Signs
from evoring.peer.waiting import now

TOKEN_OVERDUE_S = 20.0
OLD_COUNTS_S = 20.0
THIN_MARGIN = 0.1  # of the voters
STATES: tuple[Literal["waiting", "running", "finished"], ...] = ("waiting", "running", "finished")
OTHER_RING_SHOWN_S = 120.0
FORK_SHOWN_S = 3600.0
IMPORTING = views.Obstacle("importing", "The run has yet to import the old one.", [], "Wait, and keep the old folders.")
MIXED_SCORES = views.Obstacle(
    "mixed_scores",
    "Old scores were kept, but a later sample has scored differently. Some results may have a wrong score.",
    [],
    "Let any import end first. Then end the peers, and fork this run with `evoring fork --rescore`.",
)
RESTART = (
    "Launch them as before, or repeat `evoring up` if that started them. "
    "If their disks are gone, start their ids on any machine with `evoring launch --ids`."
)
LET_IN = (
    "That needs a majority. If most members are gone for good, run `evoring recover` at one that is left, "
    "or here if none is."
)


def of_peer(node: Node) -> views.ThisPeer:
    ctx = node.ctx
    return views.ThisPeer(
        id=None if ctx.me == ANYONE else ctx.me,
        boot=ctx.members.mine.incarnation,
        voting=node.serving and node.register.caught_up and ctx.me in ctx.config.voters,
        holds_token=node.token.held is not None,
        evaluations=node.state.evaluations,
        failures=node.state.failures,
        done=node.termination.done,
        successors=node.replicator.holders(),
        restart=node.restart.reporter.latest,
        outbox=len(node.state.outbox),
        archive_entries=len(node.archive.ranking),
        archive_bytes=node.archive.size_bytes,
        missing_copies=node.repair.missing_copies(),
        state_copies=node.replicator.fresh_copies(),
        sent_bytes=dict(ctx.rpc.sent_bytes),
        sent_messages=ctx.rpc.sent_messages,
        time=ctx.wall_clock(),
        address=ctx.members.mine.address,
    )


def of_ring(node: Node, best: views.Ranked | None, best_refused: bool) -> views.Status:
    ctx, run_state, token = node.ctx, node.register.run_state, node.token
    members, config, signs = ctx.members, ctx.config, node.progress.signs()
    floor = run_state.floor.score * ctx.sign + 0.0 if run_state.floor.leaders else None
    stall = node.progress.stall
    age_s = node.progress.age_s(node.progress.sums.as_of)
    election = node.joining.founding.view
    missing = NOBODY if config.is_started else peerset.unpack(election.absent)
    total, former = node.progress.total, node.progress.former_total
    outcomes = {OUTCOMES[outcome]: count for outcome, count in signs.outcomes.items()}
    found = views.Status(
        state=STATES[config.phase],
        peer=None if ctx.me == ANYONE else ctx.me,
        peers=len(config.members) or max(ctx.run.peers, election.waiting),
        up=election.waiting if node.ctx.is_applicant else len(members.up & config.everyone),
        down=list(missing if node.ctx.is_applicant else node.register.unretired - members.up),
        not_done=list(node.register.awaited),
        retired=sorted({*config.retired, *run_state.given_up}),
        evaluations=node.progress_reporter.evaluations,
        failures=total.failures,
        evaluations_per_minute=0.0 if node.register.finished else node.progress.evaluations_per_minute,
        elapsed_s=node.progress.elapsed_s,
        remaining_s=_remaining_s(node, signs),
        direction=ctx.run.problem.direction,
        stop=node.termination.rules,
        stop_reason=_stop_reason(node),
        copies=node.register.copies,
        missing_copies=signs.missing_copies + signs.missing_files,
        missing_files=signs.missing_files,
        entries_at_risk=signs.entries_at_risk,
        under_replicated_s=signs.under_replicated_s,
        floor=floor,
        leaders=_leaders(node),
        token=views.TokenSighting(token.seen.identity[0], token.seen.hops, token.last_holder, token.last_seen),
        best=best,
        repeats=run_state.contest.repeats if run_state.contest else 0,
        infeasible=total.infeasible - total.pruned,
        failure_causes=node.progress.causes,
        obstacles=list(_obstacles(node, signs, best_refused)),
        epoch=config.epoch,
        members=tuple(config.everyone),
        margin=members.margin,
        joining=tuple(config.staying - config.voters - config.observers),
        leaving=tuple(config.everyone - config.staying),
        settings=config.settings,
        since_improvement_s=stall.seconds(node.progress.elapsed_s) if run_state.best else None,
        evaluations_since_improvement=stall.evaluations if run_state.best else None,
        lineages=len(signs.heads) + signs.lineages,
        success_share=signs.successes / signs.breeders / 1000 if signs.breeders else None,
        pruned=total.pruned,
        cost=node.progress_reporter.cost / PER_UNIT,
        former_recovered=former.recovered,
        former_lost=former.lost,
        in_flight=tuple(sorted(signs.in_flight, key=lambda each: -each.step)),
        counts_age_s=max(0.0, age_s) if age_s < math.inf else None,
        lost_entries=len(node.catalogue.lost),
        unfound_entries=len(node.catalogue.unfound),
        zones=zone_status.zones(ctx),
        lost_zone=zone_status.lost_zone(ctx),
        restarts=views.Restarts(outcomes, total.recovered, total.lost, signs.lost_state_at or None),
    )
    return _with_the_use_of_time(found, signs)


def _with_the_use_of_time(found: views.Status, signs: Signs) -> views.Status:
    (share, waste), (recent_share, recent_waste) = goodput.shares(signs.spent), goodput.shares(signs.recent)
    return replace(
        found,
        goodput=share,
        waste=waste,
        evaluator_s=sum(signs.spent) / goodput.PER_SECOND,
        recent_goodput=recent_share,
        recent_waste=recent_waste,
        gains={source: weight / sum(signs.gains.values()) for source, weight in signs.gains.items()},
        wide_share=signs.wide[0] / signs.wide[1] / 100 if signs.wide else None,
    )


def of_members(node: Node, fetched: ProgressSnapshot | None = None) -> views.Ring:
    """In a ring of several groups, the rows must have been fetched."""
    members, run_state, sign = node.ctx.members, node.register.run_state, node.ctx.sign
    table = fetched or node.progress.snapshot()
    rows = {row.peer: row for row in table.rows}
    done, retired = peerset.unpack(run_state.done), run_state.given_up
    settled = members.config.voters | members.config.observers

    def member(peer: int) -> views.Member:
        member_state, row = members.rows.get(peer), rows.get(peer)
        signs = row.vitals if row else vitals.Vitals()
        build = table.builds.get(signs.build, vitals.Build())
        host = member_state.address.rpartition(":")[0] if member_state and row and row.http.startswith(":") else ""
        return views.Member(
            id=peer,
            address=member_state.address if member_state else None,
            host=member_state.host if member_state else None,
            up=members.is_alive(peer),
            done=peer in done,
            retired=peer in retired,
            evaluations=row.evaluations if row else 0,
            missing_copies=row.missing_copies if row else 0,
            outcome=OUTCOMES[row.outcome] if row else None,
            started=row.started if row else None,
            times_recovered=row.losses.recovered if row else 0,
            times_lost=row.losses.lost if row else 0,
            last_loss=(row.losses.last or None) if row else None,
            role="draining" if not members.stays(peer) else "active" if peer in settled else "joining",
            failures=row.failures if row else 0,
            failing_share=signs.failing_percent / 100,
            cost_s=signs.cost_ms / 1000 or None,
            version=build.version,
            code=build.code,
            per_minute=row.per_hour / 60 if row else 0.0,
            archive_share=min(1.0, row.archive_percent / 100) if row else 0.0,
            http=host + row.http if row and row.http else None,
            state_time=(row.state_time or None) if row else None,
            lost_evaluations=row.lost_evaluations if row else 0,
            zone=members.config.zone_of(peer),
            rack=members.config.place_of(peer).rack,
            session=row.session if row else 0,
            session_evaluations=row.made if row else 0,
            source=row.source if row else None,
            recent_goodput=goodput.shares(row.recent)[0] if row and members.is_alive(peer) else None,
            forgotten_evaluations=row.forgotten if row else 0,
        )

    history = [
        views.Sample(s.elapsed_s, s.evaluations, None if s.best_score is None else s.best_score * sign, s.per_minute)
        for s in node.progress.history
    ]
    return views.Ring([member(peer) for peer in members.config.by_id], history, dict(members.config.former_hosts))


def _leaders(node: Node) -> int:
    """How many the leaderboard holds, or will once there are so many results."""
    floor, archive = node.register.run_state.floor, node.ctx.run.archive
    held = floor.leaders if floor.disk_mb >= archive.disk_mb else max(floor.leaders, len(node.index.ranking))
    return min(held, archive.size) if floor.leaders else archive.size


def _stop_reason(node: Node) -> str | None:
    run_state = node.register.run_state
    if run_state.stop_reason:
        return run_state.stop_reason
    if run_state.exhausted:
        return EXHAUSTED
    if node.register.awaited or not node.ctx.config.is_started:
        return None
    return (
        "every peer is done, some under earlier rules" if _done_early(node) else "every peer has made its evaluations"
    )


def _done_early(node: Node) -> list[int]:
    """Peers that were done when the rules were changed stay done, though they could now make more."""
    done = peerset.unpack(node.ctx.config.done) & node.ctx.config.everyone
    return list(done - node.progress.flagged(Flag.AT_ITS_LIMIT))


def _remaining_s(node: Node, signs: Signs) -> float | None:
    """Once a rule is met, nothing foretells how long the last peer will take."""
    rules, progress, run_state = node.termination.rules, node.progress, node.register.run_state
    if node.register.finished or run_state.stop_reason:
        return 0.0 if node.register.finished else None
    rate = progress.evaluations_per_minute / 60
    estimates = [signs.slowest_s if rules.evaluations_per_peer else math.inf]
    if rules.evaluations and rate:
        estimates.append((rules.evaluations - node.progress_reporter.evaluations) / rate)
    if rules.cost and (cost := node.progress_reporter.cost / PER_UNIT) and rate:
        estimates.append((rules.cost / cost - 1) * node.progress_reporter.evaluations / rate)
    if rules.duration_s:
        estimates.append(rules.duration_s - progress.elapsed_s)
    return min(estimates) if 0 < min(estimates) < math.inf else None


def awaits_its_check(node: Node) -> bool:
    """Of its fitness function, before it may ask for an id. That holds for a peer that has been removed too."""
    ctx = node.ctx
    return (ctx.is_applicant or ctx.me not in ctx.config.by_id) and not ctx.has_passed.is_set()


def _obstacles(node: Node, signs: Signs, best_refused: bool) -> Iterator[views.Obstacle]:
    members, run_state, config = node.ctx.members, node.register.run_state, node.ctx.config
    yield from _lost_entries(node)
    yield from _obstacles_to_membership(node)
    if awaits_its_check(node):
        yield views.Obstacle("applying", f"{UNCHECKED.capitalize()}.", [], "Wait. If that fails, its log says why.")
        return
    if config.is_started and (node.ctx.is_applicant or node.ctx.me not in config.by_id):
        yield views.Obstacle("applying", "This peer has found the ring, and waits to be let in.", [], LET_IN)
        return
    if node.ctx.is_applicant:
        remedy = "Once the peers are up, run `evoring start`. If the run had started before, find its disks first."
        yield views.Obstacle("not_started", "The run is waiting to be started, as far as this peer knows.", [], remedy)
        return
    up, down = len(members.alive()), list(node.register.unretired - members.up)
    unnamed: list[int] = []
    if members.margin < 0:
        needed = up - members.margin
        message = f"This peer reaches {up} of {members.size} peers. Reading the best and finishing need {needed}."
        message += " The others may have continued the run." * node.register.finished
        yield views.Obstacle("no_majority", message + NOTHING_NEW * node.breeder.is_stuck, down, BRING_BACK)
    elif (best_refused or not node.register.caught_up) and (absent := node.register.absent()):
        message = "No best is read, and the run cannot finish, until the absent peers have answered."
        yield views.Obstacle("unheard", message + NOTHING_NEW * node.breeder.is_stuck, absent, BRING_BACK)
    elif (best_refused or not node.register.caught_up) and node.register.has_lost_a_majority:
        message = "Most peers' disks are empty, damaged or copies. No best is read, and the run cannot finish."
        yield views.Obstacle("lost_disks", message, list(node.register.lost_disks), ACCEPT_THE_LOSS)
    else:
        unnamed = down
        if down and members.margin <= THIN_MARGIN * len(config.voters):
            message = f"The majority is gone if {members.margin + 1} more fail, and nobody can join or be retired then."
            remedy = "Start the peers that are down, give them up with `evoring retire`, or add machines now."
            yield views.Obstacle("thin_margin", message, [], remedy)
    if full := list(node.progress.failing_disks() & members.up):
        remedy = "Free space there, or take those peers out with `evoring drain`."
        yield views.Obstacle("disk", "Some disks are full or failing.", full, remedy)
    if waiting := list(node.progress.flagged(Flag.WAITS) & members.up):
        message = (
            "Peers have stopped evaluating, since neither their own disks nor their successors' can save the work."
        )
        yield views.Obstacle("unsaved", message, waiting, "Free space, or mend the disks. They go on by themselves.")
    yield from signs.outliers
    yield from (*_slow_peers(node), *_turns(node), *_large_weights(node))
    if forgetting := list(node.progress.flagged(Flag.FORGETS_IDS)):
        message = "Older ids are forgotten or not looked up, so their structures may be evaluated again."
        yield views.Obstacle("forgetting", message, forgetting, "More peers remember more. No result is wrong for it.")
    if up < node.register.copies and members.margin >= 0:
        message = f"Results wait in outboxes until {node.register.copies} peers can be reached."
        yield views.Obstacle("few_copies", message, down, f"{RESTART} Or add a machine.")
    if (leaders := _leaders(node)) < (size := budget_of(node.ctx).leaders):
        best = f"the best {leaders:,} only, of an `archive.size` of {size:,}"
        if run_state.floor.disk_mb >= node.ctx.run.archive.disk_mb:
            remedy = "Allow more with `evoring configure archive.disk_mb=MB`, or keep smaller weights."
            yield views.Obstacle("no_room", f"The disks have room for {best}.", [], remedy)
        else:
            message = f"The leaderboard has {best}. The next were dropped before it was given more room."
            yield views.Obstacle("refilling", message, [], "Wait. It fills as results above the floor are found.")
    yield from _lost_leaders(node)
    yield from _what_is_out_of_date(node)
    yield from node.watchdog.obstacles()
    yield from _mixed_scores(node)
    yield from _left_out(node)
    if node.register.owes_imports:
        yield node.import_obstacle() if node.import_obstacle else IMPORTING
    if not node.register.finished:
        yield from _obstacles_to_finishing(node, down, unnamed)
        yield from zone_status.obstacles(node.ctx)


def _lost_leaders(node: Node) -> Iterator[views.Obstacle]:
    """A poll that lacks the answers of peers that are back is out of date."""
    polled, members = node.leader_poll.outcome, node.ctx.members
    if polled.missing and polled.silent <= len(members.config.everyone - (members.up - members.unpolled)):
        message = "No peer in reach has the weights of some leaders, so `top` is exact only above them."
        remedy = "Start their holders with their disks. If those are gone, wait for better results to replace them."
        yield views.Obstacle("lost_leaders", message, [], remedy)


def _mixed_scores(node: Node) -> Iterator[views.Obstacle]:
    if node.register.run_state.imports.has_mixed_scores:
        yield MIXED_SCORES
    if flagged := node.ctx.flagged():
        yield views.Obstacle("mixed_scores", in_words(flagged), sorted({each.peer for each in flagged}), RESCORE)


def _left_out(node: Node) -> Iterator[views.Obstacle]:
    if ids := ", ".join(dict.fromkeys(id.hex() for _, id in node.register.run_state.imports.failed)):
        message = f"The import has left out old results that fail when they are scored again. The best were {ids}."
        fork = node.ctx.run.fork
        where = f"`ring-{fork.run_id}` on each machine" if node.ctx.run.rescorings else "the old folders or the backup"
        yield views.Obstacle("left_out", message, [], f"`evoring failures` says why. To keep them, keep {where}.")


def _slow_peers(node: Node) -> Iterator[views.Obstacle]:
    if peers := sorted(node.ctx.members.slow):
        message = "Peers are far slower than the rest, so others hold their copies, and no list waits for them."
        remedy = "Their `slow` events blame the processor, the disk or the link. Mend that, or `evoring drain` them."
        yield views.Obstacle("passed_over", message, peers, remedy)


def _turns(node: Node) -> Iterator[views.Obstacle]:
    if peers := list(node.progress.flagged(Flag.TAKES_TURNS) & node.ctx.members.up):
        message = "Evaluations run one at a time on some machines, since files change in the project while they run."
        remedy = "Write scratch files in a temporary folder, and list logs and results in `problem.outputs`."
        remedy += " Or set `problem.isolated`. The `taking_turns` event names the first such files."
        yield views.Obstacle("slow", message, peers, remedy)


def _large_weights(node: Node) -> Iterator[views.Obstacle]:
    lighter = "keep smaller weights, or train each for longer."
    if peers := list(node.progress.flagged(Flag.SLOW_LINK) & node.ctx.members.up):
        message = "Evaluators idle, since the links or the holders' disks take weights more slowly than they are made."
        yield views.Obstacle("slow_link", message, peers, f"Use faster links, {lighter}")
    if peers := list(node.progress.flagged(Flag.SLOW_DISK) & node.ctx.members.up):
        message = "Evaluators idle, since their disks sync weights more slowly than they are made."
        yield views.Obstacle("slow_disk", message, peers, f"Use faster disks, {lighter}")
    if peers := list(node.progress.flagged(Flag.LOST_WEIGHTS)):
        message = "Some results have left their islands, since no peer in reach had their weights."
        yield views.Obstacle("lost_weights", message, peers, "Check the disks. The `weights_lost` events name them.")


def _lost_entries(node: Node) -> Iterator[views.Obstacle]:
    if lost := len(node.catalogue.lost):
        message = f"No member has a copy of {lost:,} acknowledged {'entry' if lost == 1 else 'entries'}."
        remedy = "Start a peer on any folder that held them. If all are gone, submit them again, or restore a backup."
        yield views.Obstacle("lost_entries", message, [], remedy)
    if unfound := len(node.catalogue.unfound):
        entries = f"{unfound:,} acknowledged {'entry' if unfound == 1 else 'entries'}"
        if down := list(node.register.unretired - node.ctx.members.up):
            remedy = "Start the peers that are down, which may have copies. Retire those that are gone for good."
            yield views.Obstacle("unfound_entries", f"No peer in reach has {entries}.", down, remedy)
        else:
            message = f"It is not known yet whether the peers that have come back have {entries}."
            yield views.Obstacle("unfound_entries", message, [], "Wait. They are being sought.")


def _what_is_out_of_date(node: Node) -> Iterator[views.Obstacle]:
    """Without a majority, another obstacle says why."""
    if node.register.finished or node.ctx.members.margin < 0:
        return
    if node.leader_poll.overdue_score > node.register.run_state.best_rank[0]:
        message = "The best is held back: a better result waits for its copies, or to be evaluated again."
        yield views.Obstacle("held_back", message, [], f"It is shown once {node.register.copies} peers have stored it.")
    if min(node.progress.age_s(node.progress.sums.as_of), node.ctx.wall_clock() - node.ctx.began) > OLD_COUNTS_S:
        message = "The counts are out of date, since this peer has had no recent news of the others' work."
        yield views.Obstacle("old_counts", message, [], "Ask again, or ask another peer. Check the network and load.")


def _obstacles_to_membership(node: Node) -> Iterator[views.Obstacle]:
    ctx = node.ctx
    address, heard_at = ctx.rpc.other_ring
    if address and now() - heard_at < OTHER_RING_SHOWN_S:
        message = (
            f"The peer at {address} belongs to a ring that was started apart from this one, from the same run file."
        )
        yield views.Obstacle("other_ring", message, [], "Export one, stop it, and start its machines on empty folders.")
    if now() - node.register.forked_at < FORK_SHOWN_S:
        message = "After a `recover`, or a rollback of most disks, some changes have been replaced by others."
        remedy = "Check the members, the stop rules and the settings. If a stop was undone, repeat `evoring stop`."
        yield views.Obstacle("forked", message, [], remedy)
    if leaving := list((ctx.config.everyone - ctx.config.staying) & ctx.members.up):
        yield views.Obstacle("leaving", "Peers are handing their work over.", leaving, _remedy_for_leavers(node))


def _remedy_for_leavers(node: Node) -> str:
    staying = node.ctx.config.staying
    able = staying & node.ctx.members.up - node.progress.failing_disks()
    if (len(able) >= node.register.copies and node.ctx.members.are_apart([*able], [*staying])) or able == staying:
        return "Wait. They exit by themselves."
    return (
        f"Too few can take their copies, since peers {list(staying - able)} are down or have failing disks. "
        "Start or mend those, give them up with `evoring retire`, or add a machine."
    )


def _obstacles_to_finishing(node: Node, down: list[int], unnamed: list[int]) -> Iterator[views.Obstacle]:
    """`unnamed` are the peers that are down and that no other obstacle names."""
    run_state = node.register.run_state
    awaited = list(node.register.awaited)
    if node.token.unheard_s > TOKEN_OVERDUE_S:
        message = f"No token has been seen for {node.token.unheard_s:.0f} s."
        yield views.Obstacle("no_token", message, [], "It is replaced by itself; check this peer's network and load.")
    config, up = node.ctx.config, node.ctx.members.up
    stuck = bool(unnamed) and not run_state.done and set(awaited) <= {*down, *node.progress.flagged(Flag.STUCK)}
    if unnamed and not config.may_retire_others(up):
        message = (
            "Most members are down, voters or not. Finishing and retiring need most of them." + NOTHING_NEW * stuck
        )
        yield views.Obstacle("down", message, unnamed, BRING_BACK)
    elif gone := [peer for peer in unnamed if peer in node.register.awaited] if config.is_larger_side(up) else unnamed:
        message = "Peers are down, and the run cannot finish without them." + NOTHING_NEW * stuck
        remedy = f"{RESTART} Or give them up for good, with `evoring retire`."
        yield views.Obstacle("down", message, gone, remedy)
    if not _stop_reason(node) and (idle := _done_early(node)):
        message = "Peers were done before the stop rules were changed, and evaluate no more."
        remedy = "To put them back to work, `evoring stop` the run, and `evoring continue` it once it has finished."
        yield views.Obstacle("done_early", message, idle, remedy)
    if (run_state.stop_reason or run_state.done) and (working := sorted({*awaited} - {*down})):
        remedy = "Wait." if run_state.stop_reason else "Wait, or end their search with `evoring stop`."
        yield views.Obstacle("not_done", "Peers are still evaluating or archiving their last results.", working, remedy)
