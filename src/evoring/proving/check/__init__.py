"""The one checker. It judges a history, simulated or real, and takes none of the ring's counters on trust.

`check` gives a verdict on each promise, `measure` gives the figures, and `tables` prints both.
"""

from evoring.proving.check.answers import check_answers
from evoring.proving.check.archive import check_survival, check_uniqueness
from evoring.proving.check.best import check_best
from evoring.proving.check.facts import Facts
from evoring.proving.check.finish import check_ending, check_partitions
from evoring.proving.check.leaders import check_leaders
from evoring.proving.check.measures import Measures, measure
from evoring.proving.check.members import check_members, check_separation, is_one_ring
from evoring.proving.check.progress import check_progress
from evoring.proving.check.restarts import check_restarts
from evoring.proving.check.rules import check_rules
from evoring.proving.check.storage import check_storage
from evoring.proving.check.token import check_token
from evoring.proving.check.verdict import Breach, Report, Verdict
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
    check_members,
    check_rules,
    check_answers,
    check_storage,
    check_progress,
)


def check(history: History) -> Report:
    facts = Facts(history)
    checks = _CHECKS if is_one_ring(facts) else (check_separation, check_answers)
    return Report(facts.began, tuple(each(facts) for each in checks), tuple(history.all(NotApplied)))
