"""Two processes of one peer number their rows on from the same count, which jumps when one takes over the other's."""

import pytest

from tests.host.test_history import add, read, session


@pytest.mark.parametrize(("handed_over", "missing"), [(20, 0), (15, 5), (0, 20)])
def test_a_jump_is_a_loss_only_as_far_as_the_other_rows_are_missing(tmp_path, handed_over, missing):
    session(tmp_path, lambda log: add(log, range(1, 11 + handed_over)))
    session(tmp_path, lambda log: add(log, [*range(11, 16), *range(36, 41)]))
    rows, history = read([tmp_path], {0: 40})
    assert (len(rows), history.missing) == (40 - missing, missing)
