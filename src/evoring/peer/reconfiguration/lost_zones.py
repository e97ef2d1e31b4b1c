"""Whom the standing order may retire, and when a zone counts as lost or as replaced. These are pure functions.

The order needs three quarters of the voters, so that neither side of a split retires the other. A zone has *fallen*
if most of its members are absent. One fallen zone is left out of that count, and is retired once most of it is overdue.

A zone that is cut off looks the same as one that is lost. If the order could do this again and again, a series of
splits would shrink the ring to one zone, where the copies of all the others are no longer waited for. So the config
that removes most of a zone also names it, and while it does, nobody is retired from another zone that has fallen.
Those who have been retired from a zone count as absent until they are replaced there, or smaller splits would take it
piece by piece. A zone that has only had one member is just a machine, unless that is over a quarter of the ring.

A dead machine may be replaced before it is retired. The config remembers such newcomers for as long as members are
absent, so joining and then retiring gives the same sizes as retiring and then joining.
"""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, LostZone
from evoring.peer.membership.peerset import NOBODY, PeerSet

WIDE_MARGIN = 3 / 4


def fallen(config: Config, absent: PeerSet, but: Sequence[str] = ()) -> list[str]:
    """The zones of which most members are absent, the largest first. `but` has the zones of some to leave out."""
    ids, zones, least = set(absent), config.zones if len(config.zones) > 1 else {}, _least_zone(config)
    sizes = {name: _former_size(config, name) - but.count(name) for name in zones if zones[name] & ids}
    present = {name: len(zones[name] - ids) - but.count(name) for name in sizes}
    names = (name for name, size in sizes.items() if size >= least and size > 2 * present[name])
    return sorted(names, key=lambda name: -len(zones[name]))


def may_retire(config: Config, up: PeerSet, overdue: PeerSet, retired: PeerSet = NOBODY) -> PeerSet:
    """The overdue members that the order may give up. The `retired` have been given up, but are still members."""
    if config.lost_zone:
        given_up = [config.lost_zone.name]
    else:
        given_up = (_fallen_or_refilled(config, retired) or _fallen_or_refilled(config, overdue | retired))[:1]
    counted, held, absent = config.voters, NOBODY, config.everyone - up | retired
    for name in _fallen_or_refilled(config, absent):
        if name in given_up:
            counted -= peerset.of(config.zones[name])
        elif given_up and name in fallen(config, absent):
            held |= peerset.of(config.zones[name])
    is_wide = any(len(up & each) >= WIDE_MARGIN * len(each) for each in (counted, config.voters))
    return overdue - held if is_wide and config.may_retire_others(up) else NOBODY


def after_retiring(before: Config, config: Config, retired: PeerSet) -> Config:
    """`config` has removed these members. It is given the lost zone, if any, and each zone's unreplaced losses."""
    early, losses = Counter(before.replacements), Counter(map(before.zone_of, retired & before.everyone))
    ring_members = len(before.staying) - early.total()
    names = fallen(before, retired, but=before.replacements)
    lost = (LostZone(name, _former_size(before, name) - early[name], ring_members) for name in names)
    worn = Counter(dict(before.worn)) + losses - early if len(before.zones) > 1 else Counter()
    return replace(
        config,
        lost_zone=before.lost_zone or next(lost, None),
        worn=tuple(sorted(each for each in worn.items() if each[0] in config.zones)),
        replacements=tuple((early - losses).elements()),
    )


def after_joins(before: Config, config: Config, up: PeerSet) -> Config:
    """Each newcomer replaces one member that has been retired from its zone, or else one that is absent."""
    if len(config.zones) <= 1 and not (config.worn or config.replacements):
        return config
    worn, new = Counter(dict(config.worn)), Counter(map(config.zone_of, config.everyone - before.everyone))
    lost = config.lost_zone
    vacant = worn | Counter({lost.name: lost.members - len(before.zones.get(lost.name, ()))} if lost else {})
    early, absent = Counter(config.replacements) + (new - vacant), Counter(map(config.zone_of, config.voters - up))
    kept = [*(early & absent).elements(), *(early - absent).elements()][: absent.total()]
    if not new and len(kept) == len(config.replacements):
        return config
    return replace(config, worn=tuple((worn - new).items()), replacements=tuple(sorted(kept)))


def forgotten_if_replaced(config: Config) -> Config:
    """Forgets the lost zone once most of its former number vote there again, or the ring has its former size."""
    if (lost := config.lost_zone) is None:
        return config
    voters = config.voters & config.staying | config.observers
    if 2 * len(voters & peerset.of(config.zones.get(lost.name, ()))) > lost.members:
        return replace(config, lost_zone=None, worn=())
    if len(voters) < lost.ring_members:
        return config
    spare = len(config.staying) - lost.ring_members  # the other newcomers have now replaced that zone
    return replace(config, lost_zone=None, worn=(), replacements=config.replacements[:spare])


def _fallen_or_refilled(config: Config, absent: PeerSet) -> list[str]:
    return fallen(config, absent) + fallen(config, absent, but=config.replacements)


def _former_size(config: Config, name: str) -> int:
    return len(config.zones[name]) + dict(config.worn).get(name, 0)


def _least_zone(config: Config) -> int:
    return 2 if len(config.members) - 1 >= WIDE_MARGIN * len(config.members) else 1
