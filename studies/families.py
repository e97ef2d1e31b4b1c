"""Counts the families that a large ring breeds from, and follows a planted winner through it.

Run `python -m studies.families --help`. The problem is `Hills`, on which a family is a hill.
"""

from collections import Counter
from collections.abc import Sequence
from random import Random

import cyclopts

from evoring.model.candidate import Candidate, Structure
from evoring.model.search import IslandSettings
from evoring.proving.history import Evaluation
from studies.hills import Hills
from studies.rings import DEFAULTS, Setting, run_ring


class Planted(Hills):
    """One child, and only one, lands on a hill whose foot is above every other's summit."""

    def __init__(self, seed: int, child: int) -> None:
        super().__init__(seed)
        self.winner = len(self.feet) - 1
        self.feet[self.winner], self.summits[self.winner] = 2.0, 3.0
        self._children_to_go = child

    def random(self, rng: Random) -> Structure:
        return {**super().random(rng), "hill": rng.randrange(self.winner)}

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        self._children_to_go -= 1
        child = super().breed(parents, rng)
        return {**child, "hill": self.winner} if self._children_to_go == 0 else child


def main(
    *,
    peers: int = 600,
    evaluations_per_peer: int = 400,
    plant_after: int = 280,
    population: int = 10,
    tournament: int = DEFAULTS.tournament,
    draw_every: int = DEFAULTS.draw_every,
    seed: int = 0,
    rows: int = 20,
) -> None:
    """Print, for each part of the run, what was bred in it.

    Parameters
    ----------
    plant_after
        Evaluations of each peer.
    """
    islands = IslandSettings(population=population, tournament=tournament, draw_every=draw_every)
    problem = Planted(seed, (plant_after - islands.count * population) * peers)
    evaluated, run = run_ring(problem, Setting(peers, peers * evaluations_per_peer, islands, cost_s=0.4), seed)
    peer_of = {each.id: each.peer for each in run.history.all(Evaluation)}
    print("| Evaluations a peer | Families | Largest family | Best fitness | Peers that breed from the winner |")
    print("|---|---|---|---|---|")
    for row in range(rows):
        end = (row + 1) * len(evaluated) // rows
        part = evaluated[row * len(evaluated) // rows : end]
        sizes = Counter(candidate.structure["hill"] for candidate in part)
        reached = {peer_of[candidate.id] for candidate in part if candidate.structure["hill"] == problem.winner}
        largest, best = max(sizes.values()) / len(part), max(candidate.fitness for candidate in part)
        print(f"| {end // peers} | {len(sizes)} | {largest:.0%} | {best:.3f} | {len(reached)} |")


if __name__ == "__main__":
    cyclopts.run(main)
