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
        _left_out(facts, audit) if is_due else (),
        exercised=is_due,
        summary=f"{len(facts.events('imported')):,} imports of {facts.setup.old_folders:,} folders",
    )


def unfinished_imports(history: History, folders: int) -> dict[int, int | None]:
    """The old folders whose import has not ended, each with the place that has claimed it."""
    unfinished: dict[int, int | None] = dict.fromkeys(range(folders))
    for event in history.all(Event):
        if event.event in ("folder_claimed", "importing"):
            unfinished[int(event.fields["folder"])] = event.peer
        elif event.event == "imported":
            unfinished.pop(int(event.fields["folder"]), None)
    return unfinished


def _was_away_until_the_finish(facts: Facts, place: int) -> bool:
    """No ring can wait for a machine that has never been in reach of it."""
    founded, finished = min(each.time for each in facts.epochs.decided.values()), facts.finished_at
    return place not in facts.members(finished) and not facts.machines.ran_within(place, founded, finished)


def _left_out(facts: Facts, audit: float) -> Iterator[Breach]:
    """A peer that is retired takes the rest of its import with it."""
    unfinished = unfinished_imports(facts.history, facts.setup.old_folders)
    once = {int(event.fields["folder"]) for event in facts.events("imported")}  # a lost state imports it again
    for folder, place in (each for each in unfinished.items() if each[0] not in once):
        if place is not None and _was_away_until_the_finish(facts, place):
            continue
        if place is None or (facts.serving(place, audit, audit) and not facts.is_given_up(place, facts.began, audit)):
            yield Breach(audit, (), f"the run finished though old folder {folder} had not been imported")
    if unfinished or may_have_lost_all_copies(facts, audit):
        return
    inherited = facts.history.all(Inherited)
    for call in (call for call in facts.answered("top") if call.begin >= audit):
        ranks = min(int(call.argument), call.exact_to)
        exact = call.candidates[:ranks]
        last = inf if not ranks else exact[-1][1] * facts.sign if len(exact) == ranks else -inf
        for each in inherited:
            if each.is_leader and each.fitness * facts.sign > last + ROUNDING and each.id not in dict(exact):
                yield facts.breach(call.end, call.peer, f"gave a top without {each.id}, a leader of the old run")
    if not any(event.fields["no_room"] for event in facts.events("imported")):
        for listing in facts.history.all(Listing):
            for each in (each for each in inherited if each.archived and each.id not in dict(listing.candidates)):
                yield facts.breach(listing.time, listing.peer, f"does not list {each.id}, which the old run archived")
