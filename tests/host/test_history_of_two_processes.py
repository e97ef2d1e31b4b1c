"""Two processes of one peer number their rows on from the same count, which jumps when one takes over the other's."""

from tests.host.fixtures.history import add, read, session


def test_rolled_back_rows_do_not_pass_for_all_that_were_handed_over(tmp_path):
    session(tmp_path, lambda log: add(log, range(1, 31)))  # a crash takes the count back to 10
    session(tmp_path, lambda log: add(log, [*range(11, 16), *range(36, 41)]))  # the rows of 20 never arrive
    _, history = read([tmp_path], {0: 40})
    assert history.missing and "lost" in history.notes[0]
