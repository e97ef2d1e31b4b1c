"""Which networks to average.

The very best are mostly one family and make the same mistakes, so their average gains little. What counts is how
the errors of the members cancel, and that shows on the validation flights.
"""

from collections.abc import Sequence

import numpy as np

from evoring.model.candidate import Candidate
from evoring.pitch.data.dataset import Dataset
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import residuals

MOST_MEMBERS = 16
MOST_WINDOWS = 1024
_BEST, _LINEAGES = 96, 24


def shortlist(ranked: Sequence[Candidate]) -> list[Candidate]:
    """The best of all, and the best of each of the leading lineages.

    The ring's lineages share no ancestor. Within one, a structure's `founder` marks each fresh start of the weights.
    """
    lineages: dict[str, Candidate] = {}
    founders: dict[object, Candidate] = {}
    for each in ranked:
        lineages.setdefault(each.origin.lineage if each.origin else "", each)
        founders.setdefault(each.structure.get("founder") or each.id, each)
    listed = [*ranked[:_BEST], *list(founders.values())[:_LINEAGES], *list(lineages.values())[:_LINEAGES]]
    return list({each.id: each for each in listed}.values())


def choose_members(networks: Sequence[Network], data: Dataset) -> list[int]:
    """The positions of two networks or more, by forward selection: each is the one that lowers the error most."""
    windows = data.windows("validation", MOST_WINDOWS)
    errors = np.stack([residuals(network, data, windows)[0].ravel() for network in networks])
    products = errors @ errors.T
    chosen: list[int] = []

    def error(members: list[int]) -> float:
        return float(products[np.ix_(members, members)].mean())

    while len(chosen) < min(MOST_MEMBERS, len(networks)):
        chosen.append(min((at for at in range(len(networks)) if at not in chosen), key=lambda at: error([*chosen, at])))
    return min((chosen[:count] for count in range(2, len(chosen) + 1)), key=error)
