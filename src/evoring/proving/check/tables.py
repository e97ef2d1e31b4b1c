"""Verdicts and measures as tables for people, each measure beside its target."""

from collections.abc import Iterator
from typing import NamedTuple

from rich import box
from rich.console import Group
from rich.table import Table
from rich.text import Text

from evoring.proving.check.measures import EXACT_RANKS, Measures
from evoring.proving.check.outage import STEP_S, Dip
from evoring.proving.check.recovery import Spread
from evoring.proving.check.verdict import Report

EVIDENCE_SHOWN = 3
_STYLES = {"kept": "green", "breached": "bold red", "not exercised": "yellow", "met": "green", "missed": "red"}
RECORDS_PERCENT, RECORDS_CORES = 0.3, 600  # the most for repeats of records, in a ring of at least that size
_SENT_KB_S = {"kestrel": 80, "kestrel-aged": 160, "kestrel-fast": 500}
_WASTE_POINTS = {(False, False): 0.6, (True, False): 1.8, (False, True): 0.3, (True, True): 1.0}  # by (fast, wide)


class Row(NamedTuple):
    name: str
    value: float | None  # None: this run did not show it
    unit: str
    at_most: float | None = None
    at_least: float | None = None
    note: str = ""
    is_due: bool = False  # so that it misses its target if it was not seen

    @property
    def target(self) -> str:
        if self.at_least is not None:
            return f"at least {self.at_least:,g}"
        return "" if self.at_most is None else f"at most {self.at_most:,g}"

    @property
    def outcome(self) -> str:
        if self.value is None or not self.target:
            return "missed" if self.target and self.is_due else ""
        met = self.value >= self.at_least if self.at_least is not None else self.value <= (self.at_most or 0)
        return "met" if met else "missed"


def verdict_table(report: Report) -> Group:
    table = Table("", "Verdict", "Promise", box=box.SIMPLE_HEAD)
    evidence = []
    for each in report.verdicts:
        table.add_row(each.name, Text(each.outcome, _STYLES[each.outcome]), _with_note(each.title, each.summary))
        for breach in each.breaches[:EVIDENCE_SHOWN]:
            evidence.append(f"{each.name} at {breach.time - report.began:.2f} s: {breach.message}")
        if each.breach_count > EVIDENCE_SHOWN:
            evidence.append(f"{each.name}: and {each.breach_count - EVIDENCE_SHOWN:,} more")
    evidence += [f"Not applied, so this run has not passed: {fault.what} ({fault.why})" for fault in report.not_applied]
    return Group(table, *map(Text, evidence))


def measure_table(measures: Measures) -> Table:
    title = (
        f"{measures.scenario or 'A run'}: {measures.peers:,} peers, {measures.window_s:,.0f} s, "
        f"{measures.crashes:,} crashes, cost {measures.cost}"
    )
    table = Table("Measure", "Figure", "Target", title=Text(title), box=box.SIMPLE_HEAD)
    for row in rows(measures):
        digits = 0 if isinstance(row.value, int) or (row.value or 0) >= 1000 else 2
        figure = "not seen" if row.value is None else f"{row.value:,.{digits}f} {row.unit}"
        outcome = Text(f"{row.outcome}: " if row.outcome else "", _STYLES.get(row.outcome, ""))
        table.add_row(_with_note(row.name, row.note), figure, Text.assemble(outcome, row.target))
    return table


def _with_note(text: str, note: str) -> Text:
    return Text.assemble(text, (f"\n  {note}" if note else "", "dim"))


def rows(measures: Measures) -> list[Row]:
    """The targets are those of `kestrel`, `falcon` and their variants; any other run is shown without."""
    family = max((name for name in _SENT_KB_S if measures.scenario.startswith(name)), key=len, default="")
    found = [*_work(measures, family), *_cost(measures, family), *_recovery(measures), *_service(measures)]
    found += [*_zone_loss(measures), *_wave(measures)]
    if not measures.scenario.startswith("falcon"):
        return found if family else [row._replace(at_most=None, at_least=None) for row in found]
    at_most, at_least = _falcon_targets(measures)
    return [row._replace(at_most=at_most.get(row.name), at_least=at_least.get(row.name)) for row in found]


def _falcon_targets(measures: Measures) -> tuple[dict[str, float], dict[str, float]]:
    """By the name of the row: the most, and the least."""
    trip_ms = 1000 * measures.site_round_trip_s
    p50_ms, p99_ms = (2 * trip_ms, 6 * trip_ms) if measures.scenario.startswith("falcon-far") else (20, 300)
    at_most = {
        **{f"{read}, {which}": ms for read in ("best", "top") for which, ms in (("p50", p50_ms), ("p99", p99_ms))},
        "Archive copies restored, p99": 30,
        "Zone lost: copies restored": 30,
        "Zone lost: retired, after the order's time": 10,
        "Zone lost: the others' goodput falls": 3,
        "Zone lost: it is over a point lower for": 30,
        "Wave: leavers that did not hand over": 0,
        "Wave: the others' goodput falls": 3,
        "Counts in status, the oldest": 5,
        **({"Repeats of records": RECORDS_PERCENT} if measures.peers * measures.evaluators >= RECORDS_CORES else {}),
        "Last done to finished everywhere": 10,
    }
    goodput = 98.5 if measures.scenario.startswith("falcon-fast") else 99
    goodput = 95 if measures.scenario.startswith("falcon-heavy") else goodput
    return at_most, {"Goodput": goodput, "best, answered": 99.9, "top, answered": 99.9}


def _work(measures: Measures, family: str) -> Iterator[Row]:
    work, fast = measures.goodput, family == "kestrel-fast"
    waste = (
        f"idle {work.idle_share:.2%}, repeated {work.repeated_share:.2%}, rolled back {work.rolled_back_share:.2%}, "
        f"failed {work.failed_share:.2%}"
    )
    rate = None if fast else round(40_000 * measures.peers * measures.evaluators / 600)
    yield Row("Goodput", 100 * work.share, "%", at_least=97 if fast else 99, note=waste)
    if measures.bare_share is not None:
        most = _WASTE_POINTS[fast, measures.evaluators > 1]
        note = f"a bare loop on the same cores gave {measures.bare_share:.2%}"
        yield Row("Waste", _scaled(measures.waste, 100), "points", most, note=note)
    yield Row("Goodput if repeats counted", 100 * work.share_with_repeats, "%")
    most_percent = RECORDS_PERCENT if measures.peers * measures.evaluators >= RECORDS_CORES else None
    yield Row("Repeats of records", 100 * work.records_share, "%", most_percent)
    yield Row("Kept evaluations", work.kept_per_minute, "a minute", at_least=rate, note="downtime included")
    yield Row("Evaluated twice", 100 * work.twice_share, "%", 0.1, note=f"{work.twice:,} of {work.evaluations:,}")
    yield Row("  in the minute of the mass rejoin", _scaled(work.twice_share_in_mass_rejoin, 100), "%", 1)
    note = f"of {work.children:,} children; {work.forgone:,} left to a peer that then crashed"
    yield Row("Dropped", work.dropped if work.children else None, "", 0, note=note)


def _cost(measures: Measures, family: str) -> Iterator[Row]:
    used = measures.resources
    cpu_ms = _scaled(used.cpu_per_evaluation_s, 1000)
    yield Row("The ring's CPU per evaluation", cpu_ms, "ms", 1.5 if family == "kestrel-fast" else None)
    kinds = ", ".join(f"{kind} {rate / 1000:.1f}" for kind, rate in used.sent_bytes_per_s.items())
    sent = sum(used.sent_bytes_per_s.values()) / 1000 if kinds else None
    yield Row("Sent per peer", sent, "KB/s", _SENT_KB_S.get(family, 0) * measures.evaluators, note=kinds)
    yield Row("Messages per peer", used.sent_messages_per_s, "a second")
    resident = f"{used.rss_bytes / 1e6:.0f} MB with shared pages counted in full" if used.rss_bytes else ""
    memory_mb = _scaled(used.memory_bytes, 1e-6)
    yield Row("Memory of a peer and its evaluator", memory_mb, "MB", 120 * measures.evaluators, note=resident)
    yield Row("Disk of a peer", _scaled(used.disk_bytes, 1e-6), "MB", 1000)


def _recovery(measures: Measures) -> Iterator[Row]:
    back = measures.recovery
    yield _timed("Finished work lost, own disk", back.work_lost_own_disk_s, "worst", 0)
    yield _timed("Finished work lost, from a copy", back.work_lost_from_copy_s, "worst", 3)
    yield Row("States lost", back.states_lost, "")
    yield _timed("Launch to evaluation, own disk", back.launch_own_disk_s, "p95", 2)
    yield _timed("Launch to evaluation, from a copy", back.launch_from_copy_s, "p95", 5)
    yield _timed("Archive copies restored", back.copies_restored_s, "p99", 10)
    yield Row("  never confirmed", back.copies_never_confirmed, "", 0)
    yield Row("  segments left with no live holder", back.segments_all_down, "")
    yield _timed("Token replaced", back.token_replaced_s, "worst", 10)
    yield Row("Last done to finished everywhere", back.finish_s, "s", 10)


def _service(measures: Measures) -> Iterator[Row]:
    for name, service in measures.service.items():
        has_target = name in ("best", "get")
        yield _timed(name, service.latency_s, "p50", None, "ms")._replace(note="")
        yield _timed(name, service.latency_s, "p99", 300 if has_target else None, "ms")
        yield Row(f"{name}, answered", 100 * service.answered_share, "%", at_least=99.9 if has_target else None)
    for when, label, target in (("calm", "in the calm", 99.9), ("churn", "under churn", 95)):
        if found := measures.exactness.get(when):
            name, note = f"Top {EXACT_RANKS} called exact, {label}", f"of {found.calls:,} reads"
            yield Row(name, 100 * found.exact_share, "%", at_least=target, note=note)
    if measures.count_age_s is not None:
        yield Row("Counts in status, the oldest", measures.count_age_s, "s")


def _zone_loss(measures: Measures) -> Iterator[Row]:
    if loss := measures.zone_loss:
        note = f"{loss.peers:,} peers vanished; the last of {loss.entries:,} entries"
        if loss.entries:
            yield Row("Zone lost: copies restored", loss.copies_restored_s, "s", note=note, is_due=True)
        yield Row("Zone lost: retired, after the order's time", loss.retired_late_s, "s", is_due=True)
        yield from _dip("Zone lost", loss.dip)


def _wave(measures: Measures) -> Iterator[Row]:
    if wave := measures.wave:
        yield Row("Wave: leavers that did not hand over", wave.stayed, "", note=f"of {wave.peers:,}")
        yield Row("Wave: the last had left after", wave.last_left_s, "s")
        yield from _dip("Wave", wave.dip)


def _dip(cause: str, dip: Dip | None) -> Iterator[Row]:
    note = f"in the worst {STEP_S:g} s"
    yield Row(f"{cause}: the others' goodput falls", 100 * dip.fall if dip else None, "points", note=note)
    yield Row(f"{cause}: it is over a point lower for", dip.lasted_s if dip else None, "s")


def _timed(name: str, times_s: Spread | None, which: str, at_most: float | None, unit: str = "s") -> Row:
    scale = 1000 if unit == "ms" else 1
    if times_s is None:
        return Row(f"{name}, {which}", None, unit, at_most)
    note = f"median {times_s.p50 * scale:,.2f}, worst {times_s.worst * scale:,.2f}, of {times_s.count:,}"
    return Row(f"{name}, {which}", float(getattr(times_s, which) * scale), unit, at_most, note=note)


def _scaled(value: float | None, factor: float) -> float | None:
    return None if value is None else float(value * factor)
