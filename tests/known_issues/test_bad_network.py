"""A partition that begins in a bad network (P7): seed 440200624 of journal/open-failures.md."""

from evoring.proving.generate import generate
from evoring.proving.zoned import with_zones
from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.watched import watch


@known("the peer holds back work for its late copies until it finds that it has no majority")
def test_a_smaller_side_with_large_weights_never_idles_for_ten_seconds():
    run = watch(with_zones(generate(440200624)), must_pass=False)
    demand_no_breach(run, P7="finished no evaluation")
