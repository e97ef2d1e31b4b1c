"""Seeds 440200583 and 440700209 of journal/open-failures.md."""

from evoring.proving.elastic import generate_elastic
from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.zoned import with_zones
from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.watched import watch


@known("newcomers become holders during a hand-over, and the weights then do not all arrive in time")
def test_peers_with_large_weights_leave_within_a_short_notice_while_others_join():
    run = watch(with_zones(generate_elastic(440200583, 4, 24, LAB_CHURN)), must_pass=False)
    demand_no_breach(run, departures="did not leave")


@known("on links with a long round trip, many small bundles use a fifth of the link")
def test_half_of_a_ring_with_distant_peers_leaves_within_a_short_notice():
    run = watch(with_zones(generate(440700209, 1, 40, LAB_CHURN)), must_pass=False)
    demand_no_breach(run, departures="did not leave")
