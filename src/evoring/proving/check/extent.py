"""A run does as much work as its rules ask: no more than a budget, and all of a space that it calls exhausted."""

from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from math import inf

from evoring.peer.termination.finish import EXHAUSTED
from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import first_loss
from evoring.proving.check.verdict import Breach
from evoring.proving.check.work import kept_evaluations
from evoring.proving.history import Evaluation, Inherited

# A peer gives up after 2,000 repeats in a row. Of a larger space it may by chance never have drawn some structure.
SURE_SPACE = 150
HAND_OVER_S = 0.3  # from an evaluator to its peer
HEARD_S = 10.0  # for a count to reach every peer, or for a peer to learn that it was taken for dead
REFUSED_S = 120.0  # the longest that a result waits for its disk
QUEUED = 4  # evaluations for each evaluator, which may be made while a result waits


def overshot_budgets(facts: Facts) -> Iterator[Breach]:
    """Work that the ring may not have heard of may be done again, and a submit is never refused.

    The share of a peer that is out of reach goes to the others, since they must keep evolving (P7). A lost disk
    may take its own peer's count with it, and a majority of them any count.
    """
    rules = (facts.setup.stop, *(each.config.stop for each in facts.epochs.decided.values()))
    if not any(each and each.evaluations for each in rules):
        return
    forgotten_at = min([first_loss(facts), *facts.started_anew])
    lost = set(facts.disks_lost(facts.began, facts.ended))
    kept = ((each, process) for process, count in facts.kept.items() for each in process.evaluations[:count])
    counted = (pair for pair in kept if pair[0].peer not in lost and pair[0].begin < forgotten_at)
    searched = sorted((pair for pair in counted if pair[0].kind != "submitted"), key=lambda pair: pair[0].begin)
    forgotten = sorted(_unheard_from(facts, each, process) for each, process in searched)
    cut_off = Counter[int]()  # by place
    for made, (each, process) in enumerate(searched, 1):
        cut_off[each.peer] += any(facts.conditions.on_links(each.begin - HEARD_S, each.end + HEARD_S))
        # A peer goes by the rules that it has heard of, or by later ones if a hub has given it a share of those.
        since = each.begin - HEARD_S
        configs = [facts.epochs.known(process, since), *facts.epochs.during(since, each.begin + facts.skew_s)]
        configs += [config for time, config in facts.epochs.followed(process) if since < time <= each.begin]
        budget = max((config.stop or facts.setup.stop).evaluations or inf for config in configs)
        if (excess := made - bisect(forgotten, each.begin + facts.skew_s) - budget) > 0:
            apart = (peer for peer in +cut_off if not _in_touch(facts, each.peer, peer, each.begin))
            if excess > sum(cut_off[peer] for peer in apart):
                yield facts.breach(each.begin, each.peer, f"began evaluation {made:,} of a budget of {budget:,}")
                return


def _unheard_from(facts: Facts, evaluation: Evaluation, process: Process) -> float:
    """When the ring may have given it to another peer, as its process went; infinity if it must have been counted."""
    if evaluation.begin - HAND_OVER_S < process.handed_over < evaluation.end + HAND_OVER_S:
        return process.handed_over
    if process.end == inf or "left" in process.events:
        return inf
    stalled_s = facts.conditions.stalled_s(process.peer, evaluation.end, process.end)
    if facts.setup.bundle_bytes and facts.score(evaluation) > -inf:  # it counts only once its weights are synced
        full = facts.conditions.on(process.peer, evaluation.end, evaluation.end, "full_disk")
        until = min(max((each.end for each in full), default=evaluation.end), evaluation.end + REFUSED_S)
        later = sum(evaluation.end < each.end < until for each in process.evaluations) if full else 0
        if later < QUEUED * facts.setup.slots_of(process.peer):  # or the peer has gone on, so the result did not wait
            stalled_s += until - evaluation.end
    return process.end if process.end < evaluation.end + HEARD_S + stalled_s else inf


def _in_touch(facts: Facts, one: int, other: int, time: float) -> bool:
    """For long enough to share one budget, on one side of a partition or after its heal."""
    since = time - HEARD_S
    return all(
        facts.serving(peer, since, time) and facts.is_connected(peer, since, time) for peer in (one, other)
    ) and facts.conditions.clear(one, other, since, time)


def early_exhaustion(facts: Facts) -> Iterator[Breach]:
    """A result that a restart rolled back must be made again, unless it was lost with a disk."""
    space = facts.setup.space
    imported = {each.id for each in facts.history.all(Evaluation)} | facts.shown.keys()
    bred = {each.id for each in facts.history.all(Evaluation) if each.kind != "submitted"}
    for time, _ in facts.finishes if 0 < space <= SURE_SPACE else ():
        since = max((each for each in facts.continuations.values() if each < time), default=-inf)
        reasons = {
            event.peer: event.fields["reason"] for event in facts.events("stopping") if since < event.time < time
        }
        members = facts.members(time) or facts.places(facts.epochs.at(time).everyone, time)  # all may be retired
        if any(reasons.get(peer) != EXHAUSTED for peer in members):
            continue
        everything = (each for process in facts.machines.processes for each in process.evaluations)
        counted = everything if facts.disks_lost(facts.began, facts.ended) else kept_evaluations(facts.kept)
        made = {each.id for each in counted if each.kind != "submitted" and each.end < time + facts.skew_s}
        # A result that has had its copies is kept, though no restart may ever report on the process that made it.
        made |= {each.fields["id"][: facts.id_digits] for each in facts.events("replicated") if each.time < time} & bred
        made |= {old.id for old in facts.history.all(Inherited) if old.is_bred and old.id in imported}
        if len(made) < space:
            yield Breach(time, (), f"the search space ran out after {len(made)} of its {space} structures")
