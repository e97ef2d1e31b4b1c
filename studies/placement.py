"""Compares ways to place three copies of each segment, for journal/zone-placement.md. Nothing is run but the placement.

    python -m studies.placement [PEERS]

Peers join in random order, each on a host of its own, and one in ten leaves. The ring then doubles, one join at a time.
`lost` is the part of the key space whose copies are all in the worst zone. The load of the `fullest` peer, and what a
join has `moved`, are in shares: what one peer holds in an even ring.
"""

import sys
import time
from collections.abc import Callable, Sequence
from random import Random
from statistics import fmean, median

from evoring.peer.membership import placement
from evoring.peer.membership.config import KEYS, Config, Newcomer
from evoring.peer.membership.place import Place

COPIES = 3
LAYOUTS = {
    "1 zone": (1,),
    "2 zones": (1, 1),
    "3 zones": (1, 1, 1),
    "6 zones": (1,) * 6,
    "80/10/10": (8, 1, 1),
    "90/10": (9, 1),
}

Rows = Sequence[Sequence[int]]


def successors(config: Config) -> Rows:
    """Release 0.3.0, for peers on hosts of their own."""
    ids = list(config.by_id) * 2
    return [ids[at : at + COPIES] for at in range(len(config.members))]


def spread_over(config: Config, order: Sequence[int], zones: int) -> list[int]:
    """The first peers of so many zones, and then the first of the rest."""
    firsts: dict[str, int] = {}
    for peer in order:
        firsts.setdefault(config.zone_of(peer), peer)
        if len(firsts) == min(zones, len(config.zones)):
            break
    return list(dict.fromkeys([*firsts.values(), *order[:COPIES]]))[:COPIES]


def walk_without_a_cap(config: Config) -> Rows:
    ids = list(config.by_id)
    return [spread_over(config, ids[at:] + ids[:at], COPIES) for at in range(len(ids))]


def rendezvous(config: Config) -> Rows:
    """Each segment ranks all other peers by a hash, and takes two zones."""

    def ranked(owner: int) -> list[int]:
        return sorted(
            config.by_id, key=lambda peer: (peer != owner, hash((owner, peer, 0.5)) * 0x9E3779B97F4A7C15 % KEYS)
        )

    return [spread_over(config, ranked(owner), 2) for owner in config.by_id]


def capped_sweep(config: Config) -> Rows:
    placement.of.cache_clear()
    return config.placement(COPIES).entries


def joined(config: Config, layout: Sequence[int], rng: Random, count: int) -> Config:
    zones = rng.choices(range(len(layout)), layout, k=count)
    return config.joined(Newcomer(None, 0, 0, Place(f"zone{zone}", "", str(rng.random()))) for zone in zones)


def sizes(config: Config) -> list[float]:
    return [(end - first) % KEYS / KEYS * len(config.spans) / COPIES for first, end in config.spans]


def moved(before: Config, old: Rows, after: Config, new: Rows) -> float:
    holders_before = (old[before.spans[before.span_of(first.to_bytes(8))]] for first, _ in after.spans)
    return sum(size * len({*row} - {*had}) for size, row, had in zip(sizes(after), new, holders_before, strict=True))


def study(place: Callable[[Config], Rows], layout: Sequence[int], peers: int, seeds: int) -> str:
    lost, fullest, moves, times_s = [], [], [], []
    for seed in range(seeds):
        rng = Random(seed)
        config = joined(Config((), 0), layout, rng, peers + peers // 9)
        rows = place(config := config.without(set(rng.sample(list(config.by_id), peers // 9))))
        for _ in range(peers):
            before, old, config = config, rows, joined(config, layout, rng, 1)
            began, rows = time.process_time(), place(config)
            times_s.append(time.process_time() - began)
            loads, confined = dict.fromkeys(config.by_id, 0.0), dict.fromkeys(config.zones, 0.0)
            for size, row in zip(sizes(config), rows, strict=True):
                for peer in row:
                    loads[peer] += size
                confined[config.zone_of(row[0])] += size * (len(set(map(config.zone_of, row))) == 1)
            lost.append(max(confined.values()) * COPIES / len(rows))
            fullest.append(max(loads.values()))
            moves.append(moved(before, old, config, rows))
    return (
        f"lost {fmean(lost):6.1%}  fullest {fmean(fullest):5.2f}, at worst {max(fullest):5.2f}  "
        f"moved {median(moves):5.2f}, mean {fmean(moves):5.2f}, at worst {max(moves):6.2f}  {1000 * times_s[-1]:.0f} ms"
    )


if __name__ == "__main__":
    peers = int(sys.argv[1]) if sys.argv[1:] else 100
    for name, layout in LAYOUTS.items():
        for way in (successors, walk_without_a_cap, rendezvous, capped_sweep):
            if way is not rendezvous or peers <= 200:  # it takes quadratic time
                print(f"{name:9} {way.__name__:19} {study(way, layout, peers, max(1, 400 // peers))}", flush=True)
