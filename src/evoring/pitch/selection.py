"""Which networks to average.

The very best are mostly one family and make the same mistakes, so their average gains little. What counts is how
the errors of the members cancel. The validation flights cannot judge that: the search has selected on them, so they
favour whichever family has fitted them most. So the training flights judge.

The longer a search runs, the more of its leaders' fitness comes from fitting the validation flights, in their weights,
their few inputs and their recipes. So the leaders are also trained again in ways that selection has had no part in,
and those networks compete for the places (journal/overfitting.md).
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import cycle, islice
from random import Random

import numpy as np

from evoring.model.candidate import Candidate
from evoring.model.errors import InvalidInput
from evoring.pitch.data.dataset import SPLITS, Dataset
from evoring.pitch.genome import Breeder, Genome
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import residuals, score

MOST_MEMBERS = 16
MOST_WINDOWS = 1024
RETRAINED = 24
# A retrained network needs this share of the best one's validation skill. With few flights it may have learnt them by
# heart, and they would favour it for that. The bar is low, since the best one's skill is flattered by selection.
LEAST_SKILL = 0.5
# From the training flights to the validation flights, its error may grow by this many times more than the best one's.
MOST_DECLINE = 2.0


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


def fresh_starts(leaders: Sequence[tuple[Candidate, Network]], breeder: Breeder) -> Iterator[tuple[Candidate, Genome]]:
    """Of the leaders in turn, with more inputs: once in its own design and recipe, and once in a random one."""
    rng = Random(0)
    for leader, network in islice(cycle(leaders), RETRAINED // 2):
        with suppress(InvalidInput):  # a subclass may have structures of its own
            yield leader, breeder.widened(breeder.parse(leader.structure), network.inputs, rng)
        yield leader, breeder.widened(breeder.random(rng), network.inputs, rng)


def holds_up(network: Network, best: Network, data: Dataset) -> bool:
    """Whether what a retrained network has learnt holds beyond the training flights, so that those may judge it."""
    (trained, best_trained), (ours, theirs) = (
        [score(each, data, data.windows(split, MOST_WINDOWS)) for each in (network, best)] for split in SPLITS[:2]
    )
    declines = ours.model * best_trained.model > MOST_DECLINE * theirs.model * trained.model
    return ours.skill > LEAST_SKILL * theirs.skill and not (declines and ours.model > theirs.model)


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
