"""One narrow link costs no acknowledged entry, and no more than 15 s of work."""

from pathlib import Path

from evoring.proving.check.archive import acknowledgements
from evoring.proving.check.facts import Facts
from evoring.proving.history import Listing
from evoring.proving.scenario import load
from tests.peer.watched import watch

LINKS = Path(__file__).with_name("links")


def test_entries_survive_although_their_next_holder_is_narrow():
    """P1's check counts from 5 s after a failure, so it would pass a repair that takes up to 35 s."""
    run = watch(load(LINKS / "narrow-new-holder.toml"), must_pass=False)
    acknowledged = acknowledgements(Facts(run.history))
    assert sum(set(each[0].holders) == {0, 2, 5} for each in acknowledged.values()) > 25
    assert acknowledged.keys() <= {id for listing in run.history.all(Listing) for id, _ in listing.candidates}


def test_a_narrow_peer_keeps_its_copies_current_while_the_others_climb():
    watch(load(LINKS / "narrow-uplink-beside-migrants.toml"))
