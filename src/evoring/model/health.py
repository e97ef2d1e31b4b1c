"""How a run is doing, in a word and in a sentence. `evoring status` and the dashboard both show this verdict."""

from typing import Literal

from evoring.model.views import Obstacle, Status, View

# By themselves, these do no harm.
ROUTINE = (
    "not_started", "not_done", "down", "forgetting", "leaving", "slow", "importing", "held_back", "vital_zone",
    "lost_zone", "stuck", "left_out",
)  # fmt: skip
NO_LABEL = "(no label)"


class Health(View, frozen=True):
    level: Literal["waiting", "healthy", "degraded", "attention", "finished"]
    label: str
    headline: str
    pressing: list[str]  # the kinds of obstacle that somebody should act on


def pressing(status: Status) -> list[Obstacle]:
    """What somebody should act on. Peers that are down are routine until the finish waits for them."""
    limit = status.stop.evaluations_without_improvement
    has_stalled = limit and (status.evaluations_since_improvement or 0) >= limit
    is_blocked = status.stop_reason or has_stalled or set(status.not_done) <= set(status.down)
    return [each for each in status.obstacles if each.kind not in ROUTINE or (each.kind == "down" and is_blocked)]


def health(status: Status) -> Health:
    kinds: list[str] = [each.kind for each in pressing(status)]
    reason = f" ({status.stop_reason})" if status.stop_reason else ""
    if status.state == "finished":
        loss = ", and has lost entries: see below" * bool(status.lost_entries)
        return Health("finished", "finished", f"Finished{reason}{loss}.", kinds)
    if status.state == "waiting":
        headline = f"Waiting for `evoring start`, with {status.up} of {status.peers} peers up."
        return Health("waiting", "waiting", headline, kinds)
    label = "finishing" if status.stop_reason else "running"
    doing = f"{label.capitalize()}{reason}"
    if kinds:
        return Health("attention", "needs attention", f"{doing}, and it needs attention: see below.", kinds)
    ailing = {"down": {*status.absent}, "stuck": set[int](), "slow": set[int]()}
    for each in status.obstacles:
        if each.kind in ("stuck", "slow"):
            ailing[each.kind].update(each.peers)
    if counts := [(len(peers), state) for state, peers in ailing.items() if peers]:
        short = ", ".join(f"{count} {state}" for count, state in counts)
        long = " and ".join(f"{count} of {status.peers} peers {state}" for count, state in counts)
        return Health("degraded", f"{label}, {short}", f"{doing}, with {long}.", kinds)
    if lost := status.lost_zone:
        return Health("degraded", f"{label}, a zone lost", f"{doing}, without zone {lost.name or NO_LABEL}.", kinds)
    return Health("healthy", label, f"{doing}: see below." if status.obstacles else f"{doing}, and healthy.", kinds)
