"""Whom the standing order may retire, and when a zone counts as lost or as replaced. These are pure functions.

The order needs three quarters of the voters, so that neither side of a split retires the other. A zone has *fallen*
if most of its members are absent. One fallen zone is left out of that count, and is retired once most of it is overdue.

A zone that is cut off looks the same as one that is lost. If the order could do this again and again, a series of
splits would shrink the ring to one zone, where the copies of all the others are no longer waited for. So the config
that removes most of a zone also names it, and while it does, nobody is retired from another zone that has fallen.
Those who have been retired from a zone count as absent until they are replaced there, or smaller splits would take it
piece by piece. A zone that has only had one member is just a machine, unless that is over a quarter of the ring.
"""

from collections import Counter

from msgspec.structs import replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, LostZone
from evoring.peer.membership.peerset import NOBODY, PeerSet

WIDE_MARGIN = 3 / 4


def fallen(config: Config, absent: PeerSet) -> list[str]:
    """The zones of which most members are absent, the largest first."""
    ids, zones, least = set(absent), config.zones if len(config.zones) > 1 else {}, _least_zone(config)
    sizes = {name: _former_size(config, name) for name in zones if zones[name] & ids}
    names = (name for name, size in sizes.items() if size >= least and size > 2 * len(zones[name] - ids))
    return sorted(names, key=lambda name: -len(zones[name]))


def may_retire(config: Config, up: PeerSet, overdue: PeerSet, retired: PeerSet = NOBODY) -> PeerSet:
    """The overdue members that the order may give up. The `retired` have been given up, but are still members."""
    if config.lost_zone:
        given_up = [config.lost_zone.name]
    else:
        given_up = (fallen(config, retired) or fallen(config, overdue | retired))[:1]
    counted, held = config.voters, NOBODY
    for name in fallen(config, config.everyone - up | retired):
        if name in given_up:
            counted -= peerset.of(config.zones[name])
        else:
            held |= peerset.of(config.zones[name])
    is_wide = len(up & counted) >= WIDE_MARGIN * len(counted) and config.may_retire_others(up)
    return overdue - held if is_wide else NOBODY


def after_retiring(config: Config, retired: PeerSet) -> LostZone | None:
    """The lost zone, if any, that is named by the config which removes these members."""
    lost = (LostZone(name, _former_size(config, name), len(config.staying)) for name in fallen(config, retired))
    return config.lost_zone or next(lost, None)


def worn_by(config: Config, retired: PeerSet) -> tuple[tuple[str, int], ...]:
    """How many members each zone has lost to retirement and not replaced, once these are removed too."""
    worn = Counter(dict(config.worn)) + Counter(map(config.zone_of, retired & config.everyone))
    remaining = {name for name, ids in config.zones.items() if len(config.zones) > 1 and ids - set(retired)}
    return tuple(sorted(each for each in worn.items() if each[0] in remaining))


def after_joins(before: Config, config: Config) -> Config:
    """Each newcomer replaces one member that has been retired from its zone."""
    if not config.worn or config is before:
        return config
    worn = Counter(dict(config.worn)) - Counter(map(config.zone_of, config.everyone - before.everyone))
    return replace(config, worn=tuple(worn.items()))


def forgotten_if_replaced(config: Config) -> Config:
    """Forgets the lost zone once most of its former number vote there again, or the ring has its former size."""
    if (lost := config.lost_zone) is None:
        return config
    voters = config.voters & config.staying
    is_back = 2 * len(voters & peerset.of(config.zones.get(lost.name, ()))) > lost.members
    return replace(config, lost_zone=None, worn=()) if is_back or len(voters) >= lost.ring_members else config


def _former_size(config: Config, name: str) -> int:
    return len(config.zones[name]) + dict(config.worn).get(name, 0)


def _least_zone(config: Config) -> int:
    return 2 if len(config.members) - 1 >= WIDE_MARGIN * len(config.members) else 1
