"""Each member that has joined from one machine and folder keeps a seat of it, wherever it runs now."""

from types import SimpleNamespace

from evoring.model import limits
from evoring.peer.membership.config import Member
from evoring.peer.reconfiguration.founding import Applicant
from evoring.peer.reconfiguration.joining import Joining

FIRST = 1000


def test_a_folder_has_a_free_seat_however_many_of_its_peers_have_moved_away():
    members = [Member(id, 0, True, seat=FIRST + id) for id in range(limits.PEERS)]
    joining = Joining.__new__(Joining)
    joining._me = Applicant(True, 1, "staging:7000", "staging", None, FIRST)
    joining._rows = [SimpleNamespace(peer=each.id, host="elsewhere", seat=0, stands_in=False) for each in members]
    joining._ctx = SimpleNamespace(config=SimpleNamespace(by_seat={each.seat: each for each in members}))
    joining._unnamed_seats, joining._taken = range(0), set()
    assert joining._seated().seat not in joining._ctx.config.by_seat
