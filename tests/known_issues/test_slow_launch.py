"""See journal/bugs/restart-waits-for-the-other-side.md."""

from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.slow_launch import idle_s


@known("a peer that hears nobody cannot tell a cut from holders that launch slowly too")
def test_a_peer_that_launches_slowly_while_it_is_cut_off_alone_evaluates_within_10_s():
    demand((idled_s := idle_s([0])) <= 10, idled_s)
