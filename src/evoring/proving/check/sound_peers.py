"""Poor links may slow the peers that have them. The others must keep evaluating, if they can hold their own copies."""

from collections.abc import Iterator

from evoring.proving.check.conditions import Condition
from evoring.proving.check.facts import Facts
from evoring.proving.check.verdict import Breach

BEFORE_S = 5.0  # in which the usual rate is measured
LEAST_SPAN_S = 15.0
LEAST_SHARE = 0.75


def idle_beside_poor_links(facts: Facts) -> Iterator[Breach]:
    if facts.setup.space or 4 * facts.longest_evaluation_s > LEAST_SPAN_S:
        return
    done = min((event.time for event in facts.events("done")), default=facts.ended)
    for poor in (each for each in facts.conditions.all if each.fault.kind == "network"):
        before, end = poor.begin - BEFORE_S, min(poor.end, done - facts.longest_evaluation_s, facts.mark("calm"))
        if end - poor.begin < LEAST_SPAN_S or not (sound := _sound(facts, poor, before, end)):
            continue
        usual, now = _busy(facts, sound, before, poor.begin), _busy(facts, sound, poor.begin, end)
        if now < LEAST_SHARE * usual:
            message = f"peers with sound links evaluated at {now / usual:.0%} of their rate while others had poor ones"
            yield Breach(end, tuple(sound), message)


def _sound(facts: Facts, poor: Condition, begin: float, end: float) -> list[int]:
    """Nobody, if they are too few or anything else was wrong."""
    members, zones = facts.members(begin), facts.setup.zones
    sound = [peer for peer in members if peer not in poor.peers and facts.serving(peer, begin, end)]
    are_enough = len(sound) > max(facts.setup.copies, len(members) // 2)
    are_apart = not zones or len({zones[peer] for peer in sound}) >= min(2, len(set(zones)))
    return sound if are_enough and are_apart and list(facts.conditions.during(begin, end)) == [poor] else []


def _busy(facts: Facts, peers: list[int], begin: float, end: float) -> float:
    """The mean number of their evaluators that were at work."""
    made = (each for peer in peers for process in facts.machines.of_peer[peer] for each in process.evaluations)
    return sum(max(0.0, min(each.end, end) - max(each.end - each.work_s, begin)) for each in made) / (end - begin)
