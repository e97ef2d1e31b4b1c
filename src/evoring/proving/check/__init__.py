"""The one checker. It judges a history, simulated or real, and takes none of the ring's counters on trust.

`check` gives a verdict on each promise, `measure` gives the figures, and `tables` prints both.

Every run is judged. If an injected fault has broken the line of configs (`lineage`), there are two spans. Before that
fault everything is judged. After it there is no one agreed config, so only what does not depend on one is.
By the audit the sides of a fork are one ring again, which must have its copies and the true best.
"""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from evoring.proving.check.answers import check_answers
from evoring.proving.check.archive import check_survival, check_uniqueness
from evoring.proving.check.best import check_best
from evoring.proving.check.departures import check_departures
from evoring.proving.check.elites import check_elites
from evoring.proving.check.facts import Facts
from evoring.proving.check.finish import check_ending, check_partitions
from evoring.proving.check.fork import check_fork
from evoring.proving.check.leaders import check_leaders
from evoring.proving.check.lineage import broken_from
from evoring.proving.check.measures import Measures, measure
from evoring.proving.check.members import check_members
from evoring.proving.check.progress import check_progress
from evoring.proving.check.remedies import check_remedies
from evoring.proving.check.restarts import check_restarts
from evoring.proving.check.rules import check_rules
from evoring.proving.check.storage import check_storage
from evoring.proving.check.token import check_token
from evoring.proving.check.verdict import Breach, Report, Verdict, verdict
from evoring.proving.check.winner import check_winner
from evoring.proving.check.zones import check_zones
from evoring.proving.history import History, NotApplied

__all__ = ["Breach", "Measures", "Report", "Verdict", "check", "measure"]

_CHECKS = (
    check_survival,
    check_restarts,
    check_uniqueness,
    check_best,
    check_ending,
    check_token,
    check_partitions,
    check_leaders,
    check_zones,
    check_elites,
    check_winner,
    check_members,
    check_departures,
    check_rules,
    check_fork,
    check_answers,
    check_storage,
    check_progress,
    check_remedies,
)
_IN_BOTH_SPANS = (
    check_survival,
    check_restarts,
    check_uniqueness,
    check_best,
    check_zones,
    check_answers,
    check_remedies,
)
_IN_THE_AUDIT = (check_leaders, check_storage)


def check(history: History) -> Report:
    facts = Facts(history)
    broken = broken_from(facts)
    before = facts if broken == inf else Facts(history.until(broken))

    def judge(each: Callable[[Facts], Verdict]) -> Verdict:
        if before is facts or each in _IN_BOTH_SPANS:
            return each(facts)
        found = each(before)
        if each in _IN_THE_AUDIT and not facts.started_anew and not found.breaches:
            whole = each(facts)
            if late := [breach for breach in whole.breaches if breach.time >= facts.mark("audit")]:
                return verdict(whole.name, whole.title, late, exercised=True, summary=f"in the audit: {whole.summary}")
        return replace(found, summary=f"until {facts.when(broken)}: {found.summary}")

    return Report(facts.began, tuple(map(judge, _CHECKS)), tuple(history.all(NotApplied)))
