"""A partition that begins in a bad network (P7)."""

import pytest

from tests.peer import test_cut_in_a_bad_network as cut


@pytest.mark.xfail(raises=AssertionError, reason="its cause is not known, and any change to a peer may shift it")
def test_a_smaller_side_never_idles_for_ten_seconds():
    cut.test_a_smaller_side_waits_for_neither_holders_nor_owners_that_are_cut_off(178)
