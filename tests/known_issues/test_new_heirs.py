"""Peers with weights of 20 MB get notice while their heirs, who have just joined, still fetch their own shares."""

from evoring.proving.elastic import generate_elastic
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand_no_breach, known


@known("a second wave finds the heirs' links full; the checker leaves their traffic out, so it may ask too much")
def test_peers_leave_in_time_although_their_heirs_are_new():
    demand_no_breach(simulate(generate_elastic(441000489)), departures="of notice in a sound ring, and did not leave")
