"""A fork imports every old folder, and ends with the old run's leaders and archive. `answers` sees a stale score."""

from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import may_have_lost_all_copies
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Event, History, Inherited, Listing

ROUNDING = 1e-6


def check_fork(facts: Facts) -> Verdict:
    inherited, audit = facts.history.all(Inherited), facts.mark("audit")
    was_cut_short = any(call.begin < facts.mark("calm") for call in facts.calls("stop"))
    is_due = bool(inherited) and facts.finished_at < audit < inf and not was_cut_short
    return verdict(
        "fork",
        "a fork keeps the old run's results",
        [*_exact_too_soon(facts), *(_left_out(facts, audit) if is_due else ())],
        exercised=is_due,
        summary=f"{len(facts.events('import_read')):,} imports of {facts.setup.old_folders:,} folders",
    )


def unfinished_imports(history: History, folders: int) -> set[int]:
    """The old folders that nobody has read to the end, or that somebody is reading again."""
    unfinished = set(range(folders))
    for event in history.all(Event):
        if event.event == "importing":
            unfinished.add(int(event.fields["folder"]))
        elif event.event == "import_read":
            unfinished.discard(int(event.fields["folder"]))
    return unfinished


def unread_folders(facts: Facts, time: float = inf) -> set[int]:
    read = {int(event.fields["folder"]) for event in facts.events("import_read") if event.time <= time}
    return set(range(facts.setup.old_folders)) - read


def _exact_too_soon(facts: Facts) -> Iterator[Breach]:
    for call in facts.answered("top"):
        if call.exact_to and (unread := unread_folders(facts, call.end)):
            yield facts.breach(call.end, call.peer, f"called ranks exact before old folder {min(unread)} was imported")


def _left_out(facts: Facts, audit: float) -> Iterator[Breach]:
    for folder in sorted(unread := unread_folders(facts)):
        yield Breach(audit, (), f"the run finished though old folder {folder} had not been imported")
    if unread or may_have_lost_all_copies(facts, audit):
        return
    inherited = facts.history.all(Inherited)
    for call in (call for call in facts.answered("top") if call.begin >= audit):
        ranks = min(int(call.argument), call.exact_to)
        exact = call.candidates[:ranks]
        last = inf if not ranks else exact[-1][1] * facts.sign if len(exact) == ranks else -inf
        for each in inherited:
            is_owed = each.is_settled and (each.is_leader or each.is_unchanged)
            if is_owed and each.fitness * facts.sign > last + ROUNDING and each.id not in dict(exact):
                kind = "leader" if each.is_leader else "result"
                yield facts.breach(call.end, call.peer, f"gave a top without {each.id}, a {kind} of the old run")
    for listing in facts.history.all(Listing):
        for each in (each for each in inherited if each.archived and each.id not in dict(listing.candidates)):
            yield facts.breach(listing.time, listing.peer, f"does not list {each.id}, which the old run archived")
