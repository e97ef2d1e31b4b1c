"""A peer may go once peers that stay have confirmed everything that it holds.

That is the same question for one that is drained, one that has notice, and one whose id another process has taken.
"""

import math
from typing import Protocol

from evoring.peer.membership.peerset import PeerSet
from evoring.peer.waiting import AutoResetEvent

OWN_ISLANDS = "its islands and latest results"
OTHERS_ISLANDS = "its copies of other peers' islands"
ENTRIES = "some archive entries"
INDEX = "its list of the leaders"
KNOWN_IDS = "its list of evaluated structures"
HISTORY = "its history"
HANDED_OVER = "This one has handed over its saved work."  # the last words of a process that another has replaced


class Holdings(Protocol):
    hurry: AutoResetEvent

    def has_handed_over(self, heirs: PeerSet, until: float) -> bool:
        """Whether enough heirs have all of it. What this peer has made after `until` need not be among that."""


def hand_over(holdings: dict[str, Holdings], heirs: PeerSet, until: float = math.inf) -> list[str]:
    """Hurries whatever the heirs still lack, and names it. Call it until it names nothing."""
    left = [name for name, each in holdings.items() if not each.has_handed_over(heirs, until)]
    for name in left:
        holdings[name].hurry.set()
    return left
