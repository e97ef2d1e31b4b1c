"""Until a search that machines have joined finishes, its folder holds only this machine's share of the results."""

import warnings

import evoring
from evoring import Float
from evoring.launch.folder import RingFolder
from evoring.model.search import Contacts


def loss(x):
    return x


def is_warned(earlier, dir):
    with warnings.catch_warnings(record=True, action="always") as caught:
        evoring.minimize(loss, Float(0, 2), evaluations=2, workers=1, start_from=earlier.dir, dir=dir)
    return any("only other machines have" in str(each.message) for each in caught)


def test_start_from_says_so():
    earlier = evoring.minimize(loss, Float(0, 1), evaluations=4, workers=1, dir="a")
    assert not is_warned(earlier, "b")
    RingFolder(earlier.dir).note_contacts(Contacts(peers=("127.0.0.1:0",)))
    assert is_warned(earlier, "c")
