"""A known bug fails its test in `demand`, and nowhere else. So a broken set-up is not taken for the bug."""

import re

import pytest


class Wrong(Exception):
    pass


def demand(is_right, seen):
    if not is_right:
        raise Wrong(seen)


def known(reason, strict=True):
    """A test that depends on timing is not `strict`, and may pass."""
    return pytest.mark.xfail(reason=reason, raises=Wrong, strict=strict)


def demand_no_breach(run, **expected):
    """Any breach of a simulated run fails it outright, unless it matches the pattern that is given for its verdict."""
    breaches = [(verdict.name, each.message) for verdict in run.report.verdicts for each in verdict.breaches]
    others = [(name, text) for name, text in breaches if name not in expected or not re.search(expected[name], text)]
    assert not (run.errors or others or run.report.not_applied), (run.failure, others)
    demand(not breaches, breaches)
