"""Which networks to average.

The very best are mostly one family and make the same mistakes, so their average gains little. What counts is how
the errors of the members cancel. The validation flights cannot judge that: the search has selected on them, so they
favour whichever family has fitted them most. So the training flights judge.
"""

from collections.abc import Sequence

import numpy as np

from evoring.model.candidate import Candidate
from evoring.pitch.data.dataset import Dataset
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import residuals

MOST_MEMBERS = 16
MOST_WINDOWS = 1024


def shortlist(ranked: Sequence[Candidate]) -> list[Candidate]:
    """The best of each of the leading lineages and founders, and the best of all.

    The winner of each group and sheltered island leads a lineage. Within one, a structure's `founder` marks each fresh
    start of the weights.
    """
    lineages: dict[str, Candidate] = {}
    founders: dict[object, Candidate] = {}
    for each in ranked:
        lineages.setdefault(each.origin.lineage if each.origin else "", each)
        founders.setdefault(each.structure.get("founder") or each.id, each)
    listed = [each for kind in (ranked, founders.values(), lineages.values()) for each in list(kind)[:MOST_MEMBERS]]
    return list({each.id: each for each in listed}.values())


def choose_members(networks: Sequence[Network], data: Dataset) -> list[int]:
    """The positions of half of the networks, or two, by forward selection: each lowers the error most."""
    windows = data.windows("training", MOST_WINDOWS)
    errors = np.stack([residuals(network, data, windows)[0].ravel() for network in networks])
    products = errors @ errors.T
    chosen: list[int] = []

    def error(members: list[int]) -> float:
        return float(products[np.ix_(members, members)].mean())

    while len(chosen) < min(MOST_MEMBERS, max(2, len(networks) // 2)):
        chosen.append(min((at for at in range(len(networks)) if at not in chosen), key=lambda at: error([*chosen, at])))
    return chosen
