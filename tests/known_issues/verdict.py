"""A known bug fails its test in `demand`, and nowhere else. So a broken set-up is not taken for the bug."""

import pytest


class Wrong(Exception):
    pass


def demand(is_right, seen):
    if not is_right:
        raise Wrong(seen)


def known(reason, strict=True):
    """A test that depends on timing is not `strict`, and may pass."""
    return pytest.mark.xfail(reason=reason, raises=Wrong, strict=strict)
