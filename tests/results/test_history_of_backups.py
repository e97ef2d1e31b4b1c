"""A whole backup has every row of the history that its ring has, and owes no other."""

from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.history import Store, catalogue
from evoring.peer.consensus.run_state import RunState
from evoring.peer.inventory import Inventory
from evoring.peer.island_replication.manifest import Head, Manifest, Session, Stamp, VersionVector
from evoring.peer.membership.totals import Totals
from evoring.peer.storage.leaders import Coverage
from evoring.results.backup import taking
from evoring.results.backup.writer import writing
from evoring.results.seal.merge import Merge
from evoring.results.seal.seal import Progress
from tests.results.fixtures.history_of_backups import FRAMES, ROWS, RUN, WHOLE, WITH_A_GAP

DAMAGED = WHOLE.replace(FRAMES[1].whole, bytes(len(FRAMES[1].whole)))


def holding(content):
    def read(name):
        if content is None:
            raise Unsure("it does not answer")
        return content

    return Store("a peer", lambda: {ROWS: 30}, read)


@pytest.mark.parametrize(
    ("copies", "rows", "is_whole"),
    [
        ([WITH_A_GAP, WITH_A_GAP], 20, True),
        ([WITH_A_GAP, WHOLE], 30, True),
        ([WITH_A_GAP, None], 20, False),
        ([DAMAGED], 20, False),
        ([FRAMES[0].whole], 10, False),
    ],
    ids=["a gap in all", "a gap in one", "one is silent", "damaged", "cut short"],
)
def test_a_backup_does_not_owe_rows_that_the_ring_never_had(tmp_path, copies, rows, is_whole):
    with writing(tmp_path / "backup", RUN) as writer:
        for _ in range(2):
            assert writer.add_history(catalogue(map(holding, copies))) == ([] if is_whole else [ROWS])
            assert writer.history[ROWS][0] == rows


class Peer:
    id, gives_all_keys = 0, False

    def __init__(self, sizes):
        self.history_files = lambda: Store("peer 0", sizes, lambda name: WHOLE)

    def _call(self, request):
        return msgspec.msgpack.encode(Inventory(0, RunState(), None, (Coverage(), []), [], []))


def back_up(tmp_path, merge, peer):
    ring = SimpleNamespace(
        peers=lambda: [nullcontext(peer())], look=list, copies=3, progress=Merge(RUN).seal().progress
    )
    with writing(tmp_path / "backup", RUN) as writer:
        return taking._in_rounds(ring, merge, writer, 0.0, print)[1], list(writer.history)


def test_the_history_is_listed_again_if_an_import_has_ended_meanwhile(tmp_path):
    listings = []

    def sizes():
        """The import ends just after the first listing."""
        listings.append({ROWS: 30} if listings else {})
        return listings[-1]

    class Importing(Merge):
        def seal(self):
            return replace(super().seal(), is_half_imported=not listings)

    assert back_up(tmp_path, Importing(RUN), lambda: Peer(sizes)) == ([], [ROWS])


def test_a_ring_that_falls_silent_before_its_history_is_listed_gives_no_whole_backup(tmp_path):
    def silence(*_):
        raise Unsure("it does not answer")

    answering, silent = iter([Peer(dict)]), Peer(silence)
    silent._call = silence
    lacks, files = back_up(tmp_path, Merge(RUN), lambda: next(answering, silent))
    assert not files and lacks == ["some of the history could not be read: peer 0"]


def test_a_backup_counts_the_cost_of_the_states_that_it_holds(tmp_path):
    """Those are later than the ring's counts, and a restored run would spend the difference again."""

    class Spender(Peer):
        def _call(self, request):
            head = Head(Stamp(VersionVector(Session(1, 1, 1, 5)), 0.0, ()), 0, (), (), (), cost=234)
            return msgspec.msgpack.encode(Inventory(0, states=[(0, Manifest(head, b""))]))

    counts = Progress(totals=Totals(3, cost=220))
    ring = SimpleNamespace(peers=lambda: [nullcontext(Spender(dict))], look=list, copies=3, progress=counts)
    with writing(tmp_path / "backup", RUN) as writer:
        seal, _ = taking._in_rounds(ring, Merge(RUN), writer, 0.0, print)
    assert seal.progress.totals == Totals(3, cost=234)
