"""Edits of a function that change only a few scores, and that `minimize` does not see."""

import csv

from evoring.optimize.fingerprint import Fingerprint
from tests.known_issues.verdict import demand, known


@known("only a few settings of libraries are in a hash")
def test_a_new_setting_of_any_library_is_at_least_a_doubt():
    def prints(limit):
        usual = csv.field_size_limit(limit)
        try:
            return Fingerprint(lambda x: len(next(csv.reader(["a" * x]))), {}).prints
        finally:
            csv.field_size_limit(usual)

    demand(any(prints(9).since(prints(99))), "it is taken for the same")
