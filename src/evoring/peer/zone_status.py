"""The part of the status that tells of zones. A ring without labels has none."""

from collections.abc import Iterator

from evoring.model import views
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.reconfiguration.lost_zones import fallen


def zones(ctx: Context) -> tuple[views.Zone, ...]:
    config, members = ctx.config, ctx.members

    def zone(name: str, ids: frozenset[int]) -> views.Zone:
        rest = members.up - peerset.of(ids)
        is_outlasted = members.is_majority(rest) and config.is_larger_side(rest)
        up = list(filter(members.is_alive, ids))
        return views.Zone(name, len(ids), len(up), sum(config.place_of(id).capacity for id in up), is_outlasted)

    return tuple(zone(*each) for each in config.zones.items()) if any(config.zones) else ()


def lost_zone(ctx: Context) -> views.LostZone | None:
    return views.LostZone(lost.name, lost.members) if (lost := ctx.config.lost_zone) else None


def obstacles(ctx: Context) -> Iterator[views.Obstacle]:
    """Without a majority, another obstacle says what matters."""
    config, members = ctx.config, ctx.members
    if members.margin < 0:
        return
    if lost := config.lost_zone:
        others = [name for name in fallen(config, config.everyone - members.up) if name != lost.name]
        again = "give the order again with `evoring configure members.retire_after_s=SECONDS`"
        if others and ctx.run.members.retire_after_s:
            message = (
                f"Most of {_named(others)} is down. The standing order waits, since {_named([lost.name])} is lost."
            )
            down = [id for name in others for id in config.zones[name] if not members.is_alive(id)]
            yield views.Obstacle("second_zone", message, sorted(down), f"Mend the network. If they are gone, {again}.")
        else:
            message = f"Most of {_named([lost.name])} has been retired, and a standing order retires no second zone."
            remedy = (
                f"Bring it back, or add machines until there are {lost.ring_members} peers. To do without, {again}."
            )
            yield views.Obstacle("lost_zone", message, [], remedy)
    if len(all_zones := zones(ctx)) > 1 and (vital := [each.name for each in all_zones if not each.is_outlasted]):
        message = f"The loss of {_named(vital)} would take the majority with it, and the ring would need `recover`."
        remedy = "Start peers that are down, or add machines elsewhere, until each zone has under half of the peers."
        yield views.Obstacle("vital_zone", message, [], remedy)


def _named(names: list[str]) -> str:
    return " or ".join(f"zone {name}" if name else "the zone without a label" for name in names)
