"""The ring's answers in plain words."""

import json
import time
from collections import Counter
from collections.abc import Mapping

import msgspec

from evoring.launch.share import spell_ids
from evoring.model import limits
from evoring.model.export import Reevaluated
from evoring.model.health import NO_LABEL, health, pressing
from evoring.model.search import StopRules
from evoring.model.views import Member, Obstacle, Ranked, Status, Winner
from evoring.model.winner import ONE_DRAW, estimate

USUAL_LAG_S = 5  # of the copies of the latest results
IDS_SHOWN = 200  # characters
IN_FLIGHT_SHOWN = 8
ZONES_SHOWN = 8
UNSURE = ("no_majority", "unheard", "lost_disks")
SINGLE_DRAWS = "The fitness is noisy, so each figure is a single draw. `evoring winner` has the best by repeats."


def report(status: Status, members: list[Member], link: str) -> str:
    rows = {
        "Progress": progress(status) + _age(status),
        "Goodput": _goodput(status),
        "In flight": _in_flight(status),
        "Ends": _end(status),
        "Winner": _winner(status),
        "Best": _best(status),
        "Search": _search(status),
        "Gains": _gains(status),
        "Peers": _peers(status),
        "Members": _members(status),
        "Zones": _zones(status),
        "Changed": settings(status.settings),
        "Failures": failures(status),
        "Versions": versions(members),
        "Restarts": losses(status, members) or "no peer lost work in this run",
        "Copies": _copies(status),
        "Token": _token(status),
        "Dashboard": link,
    }
    if status.state == "waiting" or any(each.kind == "applying" for each in status.obstacles):
        del rows["Restarts"], rows["Copies"]  # only a member knows
    return "\n\n".join([health(status).headline, _table(rows), *map(advice, status.obstacles)])


def advice(obstacle: Obstacle) -> str:
    who = f" ({named(obstacle.peers)})" if obstacle.peers else ""
    return f"! {obstacle.message}{who}\n  What helps: {obstacle.remedy}"


def peer_table(members: list[Member]) -> str:
    rows: list[tuple[str, ...]] = [("id", "host", "address", "http", "state", "evaluations")]
    for each in members:
        state = ("up" if each.up else "down") + ("" if each.role == "active" else f", {each.role}")
        places = (place or "?" for place in (each.host, each.address, each.http))
        rows.append((str(each.id), *places, state + ", done" * each.done, f"{each.evaluations:,}"))
    if any(each.zone for each in members):
        labels = ["zone", *("/".join(filter(None, (each.zone, each.rack))) for each in members)]
        rows = [(*row, label) for row, label in zip(rows, labels, strict=True)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def one_line(status: Status) -> str:
    """Progress for a log, where nothing can be redrawn."""
    best = f", best {status.best.fitness:.6g}" if status.best else ""
    if status.winner and not status.winner.is_exact:
        best = f", winner {estimate(status.winner)}"
    left = f", about {duration(status.remaining_s)} left" if status.remaining_s and not status.stop_reason else ""
    trouble = " ".join(each.message for each in pressing(status))
    if status.failure_causes:  # those of `breed` are in no count
        which = f"{status.failures:,} failed, the last with" if status.failures else "The last failure:"
        trouble += f"{trouble and ' '}{which} {status.failure_causes[0].error}"
    state = "finishing" if status.state == "running" and status.stop_reason else status.state
    return (
        f"[{duration(status.elapsed_s)}] {state}: {status.up}/{status.peers} peers up, "
        f"{status.evaluations:,} evaluations{best}{left}{trouble and '. '}{trouble}"
    )


def candidate(view: Ranked) -> str:
    fields = msgspec.to_builtins(view)
    if "notes" in fields:
        del fields["origin"]["notes"]
    return _table(
        {name: value if name == "id" else json.dumps(value, ensure_ascii=False) for name, value in fields.items()}
    )


def winner(found: Winner) -> str:
    failed = f"; {found.failures:,} more failed, and are not in it" * bool(found.failures)
    if found.repeats:
        figure = f"{estimate(found)}, the mean and standard error of {found.repeats:,} fresh repeats{failed}"
    else:
        figure = repr(found.mean) if found.is_exact else f"{found.mean!r}. {ONE_DRAW}"
    return _table({"id": found.id, "fitness": figure, "structure": json.dumps(found.structure, ensure_ascii=False)})


def reevaluated(ranking: list[Reevaluated], shown: int = 10) -> str:
    lines = [f"{'id':<32}  {'mean':>12}  {'std. error':>10}  {'repeats':>7}  {'archived':>12}  {'as rank':>7}"]
    for each in ranking[:shown]:
        error = "" if each.standard_error is None else f"{each.standard_error:.2g}"
        figures = f"{each.mean:>12.6g}  {error:>10}  {each.repeats:>7,}  {each.archived_fitness:>12.6g}"
        lines.append(f"{each.id}  {figures}  {each.archived_rank:>7}")
    title = f"{len(ranking):,} leaders, re-evaluated. The winner is first, and its mean is of repeats after it won:"
    return "\n".join([title, *lines])


def rules(stop: StopRules) -> str:
    parts = [
        f"after {stop.evaluations:,} evaluations" if stop.evaluations else "",
        f"after {stop.evaluations_per_peer:,} evaluations a peer" if stop.evaluations_per_peer else "",
        f"after {duration(stop.duration_s)}" if stop.duration_s else "",
        f"at a cost of {stop.cost:,.10g}" if stop.cost else "",
        f"at a fitness of {stop.target_fitness:g}" if stop.target_fitness is not None else "",
        f"after {stall:,} evaluations without improvement" if (stall := stop.evaluations_without_improvement) else "",
    ]
    return " or ".join(filter(None, parts)) or "only on `evoring stop`"


def duration(seconds: float) -> str:
    whole = round(seconds)
    for size, unit, part_size, part_unit in ((86400, "d", 3600, "h"), (3600, "h", 60, "min"), (60, "min", 1, "s")):
        if whole >= size:
            part = whole % size // part_size
            return f"{whole // size} {unit}" + (f" {part} {part_unit}" if part else "")
    return f"{whole} s"


def _table(rows: dict[str, str]) -> str:
    return "\n".join(f"{name:<10} {text}" for name, text in rows.items() if text)


def _ids(ids: list[int]) -> str:
    text = spell_ids(ids)
    return text if len(text) <= IDS_SHOWN else f"{text[:IDS_SHOWN].rpartition(',')[0]},... ({len(ids)} in all)"


def progress(status: Status) -> str:
    counts = {"failed": status.failures, "infeasible": status.infeasible, "pruned": status.pruned}
    failed = ", ".join(f"{count:,} {name}" for name, count in counts.items() if count)
    failed = failed and f" ({failed})"
    rate = f", now {status.evaluations_per_minute:,.0f} a minute" if status.state == "running" else ""
    cost = f" at a cost of {status.cost:,.10g}" if status.cost else ""
    return f"{status.evaluations:,} evaluations{failed} in {duration(status.elapsed_s)}{cost}{rate}"


def _age(status: Status) -> str:
    if status.state != "running":
        return ""
    return "; not counted lately" if status.counts_age_s is None else f"; counted {duration(status.counts_age_s)} ago"


def _goodput(status: Status) -> str:
    lines = [
        f"{share:.1%} {when}"
        + "".join(
            f"; {part:.1%} {name.replace('_', ' ')}" for name, part in Counter(rest).most_common() if part >= 5e-4
        )
        for share, rest, when in (
            (status.goodput, status.waste, "of the evaluators' time"),
            (status.recent_goodput, status.recent_waste, "in the last minute"),
        )[: 1 + (status.state == "running" and status.elapsed_s > 60)]
        if share is not None
    ]
    return f"\n{'':<11}".join(lines)


def _in_flight(status: Status) -> str:
    lines = [
        f"{each.id[:12]} on peer {each.peer}: step {each.step:,.10g}"
        + ("" if each.value is None else f", {each.value:.6g}")
        for each in status.in_flight[:IN_FLIGHT_SHOWN]
    ]
    more = len(status.in_flight) - len(lines)
    return f"\n{'':<11}".join(lines + [f"and {more} more"] * bool(more))


def failures(status: Status) -> str:
    """The latest causes, a line each."""
    lines = (
        f"{each.error} (peer {each.peer}, {duration(max(0.0, time.time() - each.time))} ago)"
        for each in status.failure_causes
    )
    return f"\n{'':<11}".join(lines)


def _end(status: Status) -> str:
    if status.state == "finished":
        return ""
    if status.stop_reason and not status.not_done and status.winner and not status.winner.is_exact:
        return "once the last repeats have found the winner; `evoring stop` cuts them short"
    if status.stop_reason:
        return f"once these peers are done: {_ids(status.not_done)}" if status.not_done else "any moment now"
    if status.remaining_s is None or status.state == "waiting":
        return rules(status.stop)
    return f"in about {duration(status.remaining_s)} (it stops {rules(status.stop)})"


def _winner(status: Status) -> str:
    if (found := status.winner) is None or found.is_exact:
        return ""
    of = f" from {found.repeats:,} fresh repeats" * bool(found.repeats)
    return f"{estimate(found)}{of}  ({found.id}); {status.repeats:,} repeats in all, beside the evaluations"


def _best(status: Status) -> str:
    if status.best:
        is_held = any(each.kind == "held_back" for each in status.obstacles)
        notes = "; a single draw" * bool(status.winner and not status.winner.is_exact)
        notes += "; a better one is held back: see below" * is_held
        return f"{status.best.fitness:.6g}  ({status.best.id}){notes}"
    refused = status.state != "waiting" and any(each.kind in UNSURE for each in status.obstacles)
    if refused:
        return "cannot be read now: see below"
    has_one = status.since_improvement_s is not None
    return "was not read in time: `evoring best` waits longer" if has_one else "none can be read yet"


def _search(status: Status) -> str:
    since_s, share = status.since_improvement_s, status.success_share
    if since_s is None:
        return ""
    improved = f"the best improved {duration(since_s)} ({status.evaluations_since_improvement:,} evaluations) ago"
    succeed = "" if share is None else f"; {share:.1%} of children beat their parents"
    return f"{improved}; {status.lineages:,} lineage{'s' * (status.lineages != 1)} alive{succeed}"


def _gains(status: Status) -> str:
    parts = ", ".join(f"{share:.0%} {source}" for source, share in status.gains.items() if share >= 0.005)
    is_breeding = status.wide_share is not None and status.state == "running"
    wide = f"; the wide island now gets {status.wide_share:.0%} of the children" if is_breeding else ""
    return parts and f"of the recent new bests, by island: {parts}{wide}"


def _peers(status: Status) -> str:
    lists = {"down": status.absent, "joining": status.joining, "leaving": status.leaving}
    lists["retired" if len(status.retired) < limits.PEERS else "lately retired"] = status.retired
    listed = "".join(f"; {name}: {_ids(list(ids))}" for name, ids in lists.items() if ids)
    return f"{status.up} of {status.peers} up{listed}"


def _members(status: Status) -> str:
    if not status.epoch:
        return ""
    margin = f"a majority outlasts {status.margin} more down" if status.margin >= 0 else "no majority is up"
    return f"{_ids(list(status.members))} (epoch {status.epoch}); {margin}"


def _zones(status: Status) -> str:
    """A line each, those with the most peers down first."""
    lines = [f"{lost.name or NO_LABEL}: lost; it had {lost.peers} peers"] if (lost := status.lost_zone) else []
    for each in sorted(status.zones, key=lambda each: (each.is_outlasted, each.up - each.peers))[:ZONES_SHOWN]:
        vital = "; the ring would not outlast its loss" * (status.margin >= 0 and not each.is_outlasted)
        lines.append(f"{each.name or NO_LABEL}: {each.up} of {each.peers} up, {each.evaluators:,} evaluators{vital}")
    more = max(0, len(status.zones) - ZONES_SHOWN)
    return f"\n{'':<11}".join(lines + [f"and {more} more"] * bool(more))


def settings(changed: Mapping[str, object]) -> str:
    return ", ".join(f"{name} = {json.dumps(value)}" for name, value in sorted(changed.items()))


def versions(members: list[Member]) -> str:
    """Of the peers that have said. A line for each combination."""
    peers: dict[str, list[int]] = {}
    for each in sorted(members, key=lambda each: each.id):
        if each.version:
            code = f", problem code {each.code}" if each.code else ""
            peers.setdefault(f"evoring {each.version}{code}", []).append(each.id)
    return f"\n{'':<11}".join(f"{build} on {named(ids)}" for build, ids in peers.items())


def losses(status: Status, members: list[Member]) -> str:
    """Over the whole run. The last outcome counts even in a row that has no count of them."""
    lost = {each.id: max(each.times_lost, each.outcome == "lost") for each in members}
    recovered = {each.id: max(each.times_recovered, each.outcome == "recovered") for each in members}
    told = []
    for times, former, what in (
        (lost, status.former_lost, "lost all island state"),
        (recovered, status.former_recovered, "went back to a saved state, losing any later work"),
    ):
        if ids := [id for id in times if times[id]]:
            total = sum(times.values())
            told.append(f"{named(ids)} {what}" + f" ({total:,} times in all)" * (total > len(ids)))
        if former:
            told.append(f"former members {what}" + f" ({former:,} times)" * (former > 1))
    if last := max((member.last_loss or 0 for member in members), default=0):
        told.append(f"the last loss of a member was {duration(max(0.0, time.time() - last))} ago")
    return "; ".join(told)


def named(ids: list[int]) -> str:
    return f"peer{'s' if len(ids) > 1 else ''} {_ids(ids)}"


def _copies(status: Status) -> str:
    missing = {0: "none is missing", 1: "1 is missing"}.get(
        status.missing_copies, f"{status.missing_copies:,} are missing"
    )
    files = f", {status.missing_files:,} of them of the history" if status.missing_files else ""
    lost = f"every copy of {status.lost_entries:,} is lost" if status.lost_entries else ""
    unfound = f"no copy of {status.unfound_entries:,} is in reach" if status.unfound_entries else ""
    lost = "; ".join(filter(None, (lost, unfound)))
    rest = (
        "" if lost and not status.missing_copies else missing + files + " that live peers know of" * bool(status.absent)
    )
    at_risk = f"every known copy of {status.entries_at_risk:,} is in one zone" if status.entries_at_risk else ""
    age_s = status.under_replicated_s
    late = f"some work has lacked copies for {duration(age_s)}" if age_s > USUAL_LAG_S else ""
    return "; ".join(filter(None, (f"{status.copies} of each archive entry", lost, at_risk, rest, late)))


def _token(status: Status) -> str:
    token = status.token
    if status.state != "running":
        return ""
    if token.last_seen is None:
        return "not seen yet"
    ago = duration(max(0.0, time.time() - token.last_seen))
    return f"seen {ago} ago at peer {token.last_holder} (generation {token.generation})"
