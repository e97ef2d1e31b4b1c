"""How many peers a machine runs. One event loop can feed only so many evaluators. See journal/wide-machines.md.

The peers beside a machine's first, mK, are mK-1, mK-2 and so on. Whoever looks after the first looks after them all.
They carry one machine's name, so the ring puts their copies elsewhere.
"""

import math

from evoring.launch.folder import PeerName, RingFolder
from evoring.model.search import Run

RESULTS_PER_S = 1280  # for one peer, whose loop is then under half busy
NARROWEST = 32  # evaluators. With fewer, a loop gets its results in such small batches that it gains little
USUAL_S = 0.05  # of an evaluation, if the run has none on record


def peers_to_feed(run: Run, evaluators: int) -> int:
    return math.ceil(evaluators / max(NARROWEST, RESULTS_PER_S * (run.reference.seconds or USUAL_S)))


def with_siblings(folder: RingFolder, first: str, wanted: int) -> list[PeerName]:
    """Also any further ones that have run before and have not left, since the ring waits for its members."""
    names = [first, *(f"{first}-{number}" for number in range(1, wanted))]
    return [*names, *(each for each in folder.siblings(first) if each not in names)]
