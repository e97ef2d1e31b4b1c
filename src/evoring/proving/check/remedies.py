"""Whatever was lost, an operator who does what the ring advises gets one ring again, and a finished run."""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from evoring.peer.membership.config import Phase
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.lineage import ancestors, broken_from
from evoring.proving.check.progress import failed_processes, service
from evoring.proving.check.quorum import can_vote, is_sure
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Mark


def check_remedies(facts: Facts) -> Verdict:
    audit = facts.mark("audit")
    breaches = [*_needless_recoveries(facts), *_false_alarms(facts), *_unreported_forks(facts)]
    if facts.mark("attended") < audit < inf:
        breaches += _not_mended(facts, audit)
    if broken_from(facts) < inf:  # `progress` has these otherwise
        breaches += [*failed_processes(facts), *(service(facts, audit) if audit < inf else ())]
    recovered = sum(bool(call.down) for call in facts.answered("recover"))
    anew = sum(mark.name == "anew" for mark in facts.history.all(Mark))
    return verdict(
        "remedies",
        "the ring's advice leads to one ring and a finished run",
        breaches,
        exercised=bool(recovered or anew or facts.events("forked")),
        summary=f"recovered {recovered:,} times, started anew {anew:,}; {len(facts.events('forked')):,} saw a fork",
    )


def _not_mended(facts: Facts, audit: float) -> Iterator[Breach]:
    processes = filter(None, (facts.machines.running(peer, audit - QUIET_S, audit) for peer in range(facts.peers)))
    known = {process: facts.epochs.known(process, audit) for process in processes}
    last = {call.peer: call for call in facts.answered("status")}
    for process, config in known.items():
        if config.phase != Phase.FINISHED and facts.setup.must_finish:
            shown = list(last[process.peer].obstacles) if process.peer in last else "nothing"
            yield facts.breach(
                audit, process.peer, f"has not finished, though its advice was followed; it shows {shown}"
            )
        elif process.id not in config.by_id:
            yield facts.breach(audit, process.peer, f"has been up since {facts.when(process.begin)}, and is no member")
    for (one, first), (other, second) in pairwise(known.items()):
        if first not in ancestors(facts, second) and second not in ancestors(facts, first):
            yield facts.breach(audit, one.peer, f"and peer {other.peer} are still in different rings")


def _needless_recoveries(facts: Facts) -> Iterator[Breach]:
    """It gives up nobody in a ring that works, and nobody who is in reach."""
    for call in (call for call in facts.answered("recover") if call.down):
        since = call.begin - QUIET_S
        near = [peer for peer in range(facts.peers) if facts.reachable(call.peer, peer, since, call.end)]
        places = {facts.ids.place_of(id, call.begin): id for id in call.down}
        for peer, id in places.items():
            process = facts.serving(peer, call.begin - SETTLE_S, call.begin)
            is_up = process and process.id == id and process.begin < since and call.end < process.end
            if process in facts.stand_ins and _can_ask_no_member(facts, call, since):
                continue  # an earlier `recover` gave it that id, at an address that nobody can have told this peer
            if is_up and facts.conditions.clear(call.peer, peer, since, call.end):
                yield facts.breach(call.end, call.peer, f"gave up {id} in a `recover`, who was up and in reach")
        everyone = [facts.epochs.at(call.begin).everyone]
        is_working = is_sure(facts, since, near) and facts.is_majority(near, call.begin, everyone)
        if is_working and facts.is_steady(since, call.begin) and call.begin <= broken_from(facts):
            yield facts.breach(call.end, call.peer, f"gave up {list(call.down)} in a `recover`, though the ring worked")


def _can_ask_no_member(facts: Facts, call: Call, since: float) -> bool:
    """It was an applicant, or a stand-in whose `recover` was not complete, and no join address was a member."""
    asked = facts.machines.running(call.peer, call.begin, call.end)
    if asked is None or not asked.launch.join:
        return False
    has_recovered = any(each.peer == call.peer and each.end < since for each in facts.answered("recover") if each.down)
    if asked.first("boot") < since and (has_recovered or asked not in facts.stand_ins):
        return False
    return not any(facts.serving(peer, since, call.end) for peer in asked.launch.join)


def _false_alarms(facts: Facts) -> Iterator[Breach]:
    """`recover` is a last resort, so a status must not advise it for want of a majority that is there."""
    for call in (call for call in facts.answered("status") if "no_majority" in call.obstacles):
        since = call.begin - SETTLE_S
        is_clear = facts.is_steady(since, call.end) and not any(facts.conditions.during(since, call.end))
        if is_clear and facts.serving(call.peer, since, call.end) and can_vote(facts, since):
            if call.end < broken_from(facts):
                yield facts.breach(call.end, call.peer, "advised `recover`, though a majority could have voted")
            return


def _unreported_forks(facts: Facts) -> Iterator[Breach]:
    for process in facts.machines.processes:
        for (since, old), (time, new) in pairwise(facts.epochs.followed(process)):
            lives = (each for each in facts.machines.of_peer[process.peer] if each.begin <= process.begin)
            if process.first("disk_rebuilt", since=since) < time and any(
                each.launch.disk == "damaged" for each in lives
            ):
                continue  # the old config may have gone with the database
            if old.epoch and new.ring != old.ring:
                yield facts.breach(time, process.peer, "was a member of two rings")
            elif (
                0 < old.epoch <= new.epoch
                and new.descends_from(old) is False
                and process.first("forked", since=time - 1) > time + 1
            ):
                message = f"exchanged epoch {old.epoch} for {new.epoch} of another history, and did not say so"
                yield facts.breach(time, process.peer, message)
