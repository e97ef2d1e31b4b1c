"""A later objective that varies between evaluations is compared only roughly."""

from contextlib import suppress
from random import SystemRandom

from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from tests.known_issues.verdict import demand, known


@known("it cannot be told from a measured time on a busier machine")
def test_a_small_change_to_a_noisy_later_objective_is_seen():
    options = {"objectives": ["a", "b"], "workers": 1, "version": "1", "dir": "a", "noisy": True}
    minimize(lambda x: (x, SystemRandom().gauss(100)), Float(0, 1), evaluations=4, **options)
    with suppress(InvalidInput):
        mixed = minimize(lambda x: (x, SystemRandom().gauss(1000)), Float(0, 1), evaluations=5, **options)
        demand(mixed.history()["objectives.b"].min() > 500, "it has resumed")
