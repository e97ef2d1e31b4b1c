"""What is enumerated. The first few take seconds, and run with the tests."""

from tests.agreement import choice, founding, generations
from tests.agreement.model import Scene
from tests.agreement.states import Change

SETTING = Change()
SWAP_ONE = Change(promote=(3,), remove=(2,))
SWAP_TWO = Change(promote=(3, 4), remove=(1, 2))

SHORT = {
    "two proposers": Scene(3, changes=(SETTING, SETTING)),
    "a voter is replaced while a best is written": Scene(3, 1, (SWAP_ONE,), best=True),
    "a change loses a disk": Scene(3, changes=(SETTING,), restarts=1),
    "a best loses three disks in turn": Scene(3, best=True, restarts=3),
    "a best on five peers loses two disks": Scene(5, best=True, restarts=2),
    "a best and two passes, step by step": Scene(3, best=True, restarts=1, two_passes=True, literal=True),
    "a best loses any disks, and they say so": Scene(3, best=True, restarts=5, two_passes=True, losses_show=True),
    "a founder is joined and loses its disk": Scene(1, 2, (Change(promote=(1, 2)),), best=True, restarts=1),
}
LONG = {
    "two proposers lose a disk": Scene(3, changes=(SETTING, SETTING), restarts=1),
    "two proposers on five peers": Scene(5, changes=(SETTING, SETTING)),
    "two proposers remove different voters": Scene(4, changes=(Change(remove=(2,)), Change(remove=(3,)))),
    "a replacement against a setting": Scene(3, 1, (SWAP_ONE, SETTING)),
    "two replacements, one after or against the other": Scene(3, 2, (Change((3,), (0,)), Change((4,), (1,)))),
    "a replacement and a best lose a disk": Scene(3, 1, (SWAP_ONE,), best=True, restarts=1),
    "a setting and a best lose two disks": Scene(3, changes=(SETTING,), best=True, restarts=2),
    "a replacement loses two disks": Scene(3, 1, (SWAP_ONE,), restarts=2),
    "two voters are replaced while a best is written": Scene(3, 2, (SWAP_TWO,), best=True),
    "two voters are replaced and a disk is lost": Scene(3, 2, (SWAP_TWO,), restarts=1),
    "three become five and lose a disk": Scene(3, 2, (Change(promote=(3, 4)),), restarts=1),
    "a live voter is retired and removed": Scene(4, 0, (Change(remove=(3,)),), best=True, restarts=1, retired=(3,)),
    "a best on five peers, a retirement and two disks": Scene(5, best=True, restarts=2, retired=(4,), two_passes=True),
    "a best on five peers loses three disks": Scene(5, best=True, restarts=3, two_passes=True),
    "a best on four peers loses any disks": Scene(4, best=True, restarts=5, two_passes=True, losses_show=True),
    "a best on five peers loses any disks": Scene(5, best=True, restarts=5, two_passes=True, losses_show=True),
    "a change and a restart, step by step": Scene(3, changes=(SETTING,), restarts=1, two_passes=True, literal=True),
    "a replacement, step by step": Scene(3, 1, (SWAP_ONE,), literal=True),
}

FOUNDING_SHORT = {
    "three are started on every node": founding.Scene(3),
    "two are started, and one is wiped": founding.Scene(2, restarts=1),
    "a whole roster is started without a ticket": founding.Scene(2, roster=2, least=2, restarts=1, has_file=False),
}
FOUNDING_LONG = {
    "four are started on every node": founding.Scene(4),
    "three are started, and two are wiped": founding.Scene(3, roster=2, restarts=2),
    "three are started without a ticket": founding.Scene(3, has_file=False),
    "most of a roster is started without a ticket": founding.Scene(3, roster=3, least=2, has_file=False),
}
CHOICE_SHORT = {
    "three voters get notice, with one fault": choice.Scene(3, faults=1),
    "two voters and a newcomer get notice": choice.Scene(2, 1),
    "a voter and two newcomers get notice": choice.Scene(1, 2),
}
CHOICE_LONG = {
    "two voters and a newcomer, with three faults": choice.Scene(2, 1, faults=3),
    "four voters, with two faults": choice.Scene(4, faults=2),
    "three voters and a newcomer, with one fault": choice.Scene(3, 1, faults=1),
    "five voters get notice": choice.Scene(5),
}

GENERATIONS_SHORT = {
    "two recoveries of three peers": generations.Scene(3, recoveries=2, changes=1, overtakes=1),
    "two sides that overtake each other": generations.Scene(3, recoveries=1, changes=2, overtakes=3),
}
GENERATIONS_LONG = {
    "three recoveries of three peers": generations.Scene(3, recoveries=3, changes=2, overtakes=2),
    "two recoveries of four peers": generations.Scene(4, recoveries=2, changes=1, overtakes=2),
}
