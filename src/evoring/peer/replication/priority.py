"""The order in which copies get a full link."""

import enum


class Priority(enum.IntEnum):
    """The most urgent comes first."""

    LAST_COPY = 0  # acknowledged entries that no other holder has confirmed
    LATE_FIRST_COPY = 1  # no holder has had a current copy of this peer's islands for some seconds
    ENTRIES = 2  # other acknowledged entries
    FIRST_COPY = 3  # of a change to a peer's islands, or the islands of a peer that is restarting
    LATE_COPIES = 4  # further copies of islands, which have yielded for long enough
    LEADERS = 5
    FURTHER_COPIES = 6  # of islands
    HISTORY = 7
    BEST = 12  # every peer's copy of its bundle, which is seldom the best for long
