"""Machines that are taken away: with notice they leave the ring, and without it the standing order retires them."""

from collections.abc import Collection, Iterator, Set
from functools import lru_cache
from itertools import zip_longest
from math import inf

from evoring.peer.membership.config import Config
from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.finish import in_reach_of
from evoring.proving.check.fork import unfinished_imports
from evoring.proving.check.machines import Process
from evoring.proving.check.quorum import can_vote, is_sure
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.faults import GRACE_S
from evoring.proving.history import Event, Notice

WIDE_MARGIN = 3 / 4
ORDER_LATE_S = 10.0
ENOUGH_NOTICE_S = 8.0
BOOT_S = 2.0  # from its boot until a peer counts as up


def check_departures(facts: Facts) -> Verdict:
    notices, orders = facts.history.all(Notice), by_standing_order(facts)
    breaches = [breach for notice in notices for breach in _after_notice(facts, notice)]
    breaches += [*(breach for event in orders for breach in _too_soon(facts, event)), *_overdue(facts)]
    return verdict(
        "departures",
        "peers with notice leave, and the standing order retires the dead in time",
        breaches,
        exercised=bool(notices or orders),
        summary=f"{len(notices):,} had notice; {len(orders):,} were retired by the order",
    )


def by_standing_order(facts: Facts) -> list[Event]:
    return [event for event in facts.events("retired") if "by" in event.fields]


def _after_notice(facts: Facts, notice: Notice) -> Iterator[Breach]:
    time, peer, end = notice.time, notice.peer, notice.time + notice.within_s
    process = facts.serving(peer, time - BOOT_S, time - 0.001)
    if process is None or process.first("boot") > time:
        return
    if process.exit is None or process.exit.asked_at != time or facts.machines.has_twin(process):
        return
    is_member = "left" not in process.events and process.id in facts.epochs.at(process.end).by_id
    if is_member and process.exit.how == "term" and not process.exit.error and "not_left" not in process.events:
        yield facts.breach(process.end, peer, "had notice, and exited as a member without saying so")
    if not _could_leave(facts, process, time, end) or facts.ended < end + GRACE_S:
        return
    is_importing = facts.setup.old_folders and unfinished_imports(facts.history.until(time), facts.setup.old_folders)
    if is_member and not is_importing and _has_heirs(facts, time, end) and _links_suffice(facts, time, end):
        yield facts.breach(process.end, peer, f"had {notice.within_s:g} s of notice in a sound ring, and did not leave")
    if not can_vote(facts, process.end + 0.001):
        yield facts.breach(process.end, peer, "had notice, and took the majority with it")


def _could_leave(facts: Facts, process: Process, begin: float, end: float) -> bool:
    """Nothing else was wrong, all who went meanwhile had time enough, and some member stayed."""
    since, until = begin - QUIET_S, max(end, process.end)
    notices = {(n.peer, n.time): n for n in facts.history.all(Notice) if n.within_s >= ENOUGH_NOTICE_S}
    # A crash costs the majority some seconds later, if a removal that was proposed before it is then completed.
    earliest = since if is_sure(facts, begin) else since - SETTLE_S
    exits = (each.exit for each in facts.machines.processes if each.exit and earliest <= each.end <= until)
    noticed = {peer for peer, time in notices if since <= time <= until}
    heirs = (facts.serving(peer, since, until + GRACE_S) for peer in facts.members(begin) if peer not in noticed)
    return (
        (process.peer, begin) in notices
        and all(each.how == "term" and (each.peer, each.asked_at) in notices for each in exits)
        and all(each.fault.kind in HARMLESS for each in facts.conditions.during(since, until))
        and any(heirs)
        and is_sure(facts, since)
        and not any(since < continued and finished < until for finished, continued in facts.finishes)
    )


def _has_heirs(facts: Facts, begin: float, end: float) -> bool:
    """Enough for every copy. A member that is down still counts towards how many copies are due."""
    noticed = {each.peer for each in facts.history.all(Notice) if begin - QUIET_S <= each.time <= end}
    staying = [peer for peer in facts.members(begin) if peer not in noticed or not facts.serving(peer, begin, begin)]
    return sum(bool(facts.serving(peer, begin, end)) for peer in staying) >= min(facts.setup.copies, len(staying))


def _links_suffice(facts: Facts, begin: float, end: float) -> bool:
    """To carry the bundles of the leavers' islands to their heirs within the notice."""
    noticed = {each.peer for each in facts.history.all(Notice) if begin - QUIET_S <= each.time <= end}
    setup, heirs = facts.setup, max(1, len(set(facts.members(begin)) - noticed))
    sent_s = setup.islands * setup.population * min(setup.copies, heirs) * setup.bundle_crossing_s
    return sent_s * len(noticed) / heirs <= end - begin


def _order_s(facts: Facts, config: Config) -> float:
    return float(config.settings.get("members.retire_after_s", facts.setup.retire_after_s))


def _fallen(config: Config, absent: Set[int], newcomers: tuple[str, ...] = ()) -> list[str]:
    """The zones of which most members are absent, in a ring that has several.

    Members that were retired and not replaced count as absent. `newcomers` has the zones of members to leave out.
    """
    zones, worn = config.zones if len(config.zones) > 1 else {}, dict(config.worn)
    return [
        name
        for name, ids in zones.items()
        if ids & absent and len(ids & absent) + worn.get(name, 0) > len(ids - absent) - newcomers.count(name)
        if not is_lone(config, ids)
    ]


def is_lone(config: Config, ids: Collection[int]) -> bool:
    """Whether a zone is just one machine: it has lost no other, and the rest of the ring are a wide majority."""
    return len(ids) == 1 and config.zone_of(min(ids)) not in dict(config.worn) and len(config.members) >= 4


def _too_soon(facts: Facts, event: Event) -> Iterator[Breach]:
    """It takes a wide majority, and a peer that has not been in plain sight of all for the whole time."""
    time, process = event.time, facts.machines.that_logged(event.peer, event.pid, event.time)
    since = time - SETTLE_S - facts.conditions.stalled_s(event.peer, time - QUIET_S, time)
    id, configs = event.fields["peer"], [facts.epochs.known(process, at) for at in (since, time)]
    peer, heard = facts.ids.place_of(id, time), set(in_reach_of(facts, event.peer, time))
    if not (after_s := min(filter(None, (_order_s(facts, config) for config in configs)), default=0.0)):
        yield facts.breach(time, peer, "was retired by a standing order that nobody had given")
    voters = [facts.places(config.voters, time) for config in configs]
    for config in configs:  # a majority need not count one zone that has fallen, unless another is already lost
        absent = {member for member in config.by_id if facts.ids.place_of(member, time) not in heard}
        fallen = _fallen(config, absent, config.replacements)
        for zone in fallen if facts.is_majority(heard, time, [config.voters]) else ():
            if not config.lost_zone or config.lost_zone.name == zone:
                voters.append(facts.places([each for each in config.voters if config.zone_of(each) != zone], time))
    if all(len(heard.intersection(each)) < WIDE_MARGIN * len(each) for each in voters):
        yield facts.breach(time, peer, f"was retired by the standing order with only peers {sorted(heard)} in reach")
    for life in (each for each in facts.machines.of_peer[peer] if each.id == id):
        seen = min(life.end, time - SETTLE_S) - 0.001
        was_up = life.first("boot") < seen - SETTLE_S and facts.reachable(event.peer, peer, seen, seen)
        was_up = was_up and not facts.machines.is_stranded(life, seen)
        if was_up and seen > time - after_s + 1 and not any(facts.conditions.on_links(seen - QUIET_S, seen)):
            yield facts.breach(
                time, peer, f"was retired by an order of {after_s:g} s, but was up at {facts.when(seen)}"
            )


def _overdue(facts: Facts) -> Iterator[Breach]:
    """Joins, restarts and changes of config may go on meanwhile. They do not stop its clock."""
    if not any(facts.values_of("members.retire_after_s", facts.setup.retire_after_s)):
        return
    changes = list(dict.fromkeys(facts.changes))
    for lives in facts.machines.of_peer:
        for life, following in zip_longest(lives, lives[1:]):
            if life.id is None or life.end == inf or facts.machines.has_twin(life):
                continue
            back = min(following.begin if following else inf, facts.retired.get(life.id, inf), facts.ended)
            taken = (each for each, place in facts.stand_ins.items() if (place, each.id) == (life.peer, life.id))
            back = min([back, *(each.first("boot") for each in taken if each.first("boot") > life.begin)])
            for begin in [life.end, *(time + BOOT_S for time in changes if life.end < time + BOOT_S < back)]:
                after_s = _order_s(facts, facts.epochs.at(begin))
                if (
                    after_s
                    and (end := begin + after_s + ORDER_LATE_S) < back
                    and _could_act(facts, life.id, begin, end)
                ):
                    message = f"was not retired by an order of {after_s:g} s that could count from {facts.when(begin)}"
                    yield facts.breach(end, life.peer, message)
                    break


@lru_cache(256)
def _members_up(facts: Facts, time: float) -> tuple[set[int], set[int]]:
    """The ids that were serving, and those of them that had been for long enough to count as up."""
    lives = (facts.serving(peer, time, time) for peer in facts.places(facts.epochs.at(time).everyone, time))
    boots = {life.id: life.first("boot") for life in lives if life and life.id is not None}
    return set(boots), {id for id, boot in boots.items() if boot <= time - BOOT_S}


def _could_act(facts: Facts, id: int, begin: float, end: float) -> bool:
    configs = facts.epochs.during(begin, end)
    if (
        any(id not in each.by_id or _order_s(facts, each) != _order_s(facts, configs[0]) for each in configs)
        or any(each.fault.kind not in HARMLESS for each in facts.conditions.during(begin, end))
        or any(begin < continued and finished < end for finished, continued in facts.finishes)
    ):
        return False
    ever_up: set[int] = set()  # a zone is due only when most of it has been down for the whole time
    for time in (begin, *dict.fromkeys(time + 0.001 for time in facts.changes if begin < time < end)):
        config = facts.epochs.at(time)
        serving, up = _members_up(facts, time)
        ever_up |= serving
        voters = set(config.voters)
        if (zone := config.zone_of(id)) in (fallen := _fallen(config, config.by_id.keys() - up)):
            if fallen != [zone] or (config.lost_zone and config.lost_zone.name != zone):
                return False
            voters -= config.zones[zone]
            if zone not in _fallen(config, config.zones[zone] - ever_up):
                return False
        if len(voters & up) < WIDE_MARGIN * len(voters) or 2 * len(up) <= len(config.members):
            return False
    return can_vote(facts, end)
