"""Listings under load, lineages, and the requests that a ring must refuse."""

from collections import defaultdict

from blackbox.checks.archive import CACHE_S, SETTLED_S, acknowledgements
from blackbox.checks.timeline import Timeline
from blackbox.checks.verdict import Verdict
from blackbox.record import Call, Record

PAGE_ENTRIES = 2_000
CANNOT_SAY = (0, 408, 429, 503)


def errors_are_explained(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    for call in record.calls:
        said = f"{call.kind} {str(call.request)[:200]} at {record.at(call.start)} gave {call.status} {call.body!s:.200}"
        if call.status >= 400:
            verdict.demand(call.status != 500 and isinstance(call.body.get("message"), str), said)
        if "due" in call.request and call.status not in CANNOT_SAY:
            verdict.demand(call.status in call.request["due"], said)


def listings_are_whole(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """One that no peer was missing from has all that was acknowledged before it began."""
    acknowledged = acknowledgements(record)
    for call in record.answers("listing"):
        ids, where = [each for page in call.body for each in page["ids"]], f"the listing at {record.at(call.start)}"
        verdict.demand(ids == sorted(set(ids)), f"{where} is out of order, or names an id twice")
        verdict.demand(all(len(page["ids"]) <= PAGE_ENTRIES for page in call.body), f"{where} has too long a page")
        if not any(page["unreachable"] for page in call.body) and not timeline.disks_lost_together(0, call.end):
            absent = {id for id, each in acknowledged.items() if each.time < call.start} - set(ids)
            verdict.demand(not absent, f"{where} lacks {len(absent)} acknowledged entries: {sorted(absent)[:3]}")


def lineages_are_distinct(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    evaluated = {each.fitness for launch in record.launches for each in launch.evaluations}
    for call in record.answers("lineages"):
        heads, where = call.body["candidates"], f"lineages at {record.at(call.start)}"
        scores = [record.setup.sign * each["fitness"] for each in heads]
        verdict.demand(len({each["lineage"] for each in heads}) == len(heads), f"{where} names one twice")
        verdict.demand(scores == sorted(scores, reverse=True), f"{where} is out of order")
        verdict.demand(all(each["fitness"] in evaluated for each in heads), f"{where} has what was never evaluated")


def archived_submits_are_not_evaluated_again(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    """In a calm ring. A result that may be a record is evaluated again as a check, which the log leaves out.

    So may one whose holders have all lost their disks together, as P1 allows, until it is acknowledged or
    found on a holder again.
    """
    starts = defaultdict(list)
    for each in (each for launch in record.launches for each in launch.evaluations):
        starts[each.name].append(each.start)
    earlier: dict[str, list[Call]] = defaultdict(list)

    found: dict[str, list[Call]] = defaultdict(list)
    for call in (call for call in record.answers("get") if call.body.get("archived") and call.body["holders"]):
        found[call.body["id"]].append(call)

    def must_be_there(answer: Call, time: float) -> bool:
        lost = timeline.disks_lost_together(answer.end if answer.kind == "submit" else answer.start - CACHE_S, time)
        return answer.end < time and not any(group >= set(answer.body["holders"]) for group in lost)

    for call in sorted(record.answers("submit"), key=lambda call: call.end):
        name = call.request["structure"]["name"]
        is_archived = any(must_be_there(answer, call.start) for answer in earlier[name] + found[call.body["id"]])
        earlier[name].append(call)
        if is_archived and timeline.is_calm(call.start - SETTLED_S, call.end):
            is_repeated = any(call.start < start < call.end for start in starts[name])
            verdict.demand(not is_repeated, f"{name} was archived, and evaluated again at {record.at(call.start)}")


def the_better_result_is_kept(record: Record, timeline: Timeline, verdict: Verdict) -> None:
    final = {each["id"]: each["fitness"] for page in record.answers("page") for each in page.body["candidates"]}
    for call in record.answers("varying"):
        kept, shown = final.get(call.body["id"]), call.body["fitness"]
        is_as_good = kept is not None and record.setup.sign * kept >= record.setup.sign * shown
        verdict.demand(is_as_good, f"{call.body['id']} was acknowledged with {shown}, and ends with {kept}")
