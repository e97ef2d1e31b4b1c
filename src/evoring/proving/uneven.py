"""Puts the peers of a random scenario on one wide machine and a few small ones, and loses a machine whole.

Another machine may be down, full, slow or leaving at the time. The draws have a stream of their own.
"""

from itertools import accumulate, pairwise
from random import Random

from msgspec.structs import replace

from evoring.proving import faults
from evoring.proving.faults import Fault
from evoring.proving.scenario import Scenario

FIRST_UNEVEN_SEED = 2 * 10**12  # lower ones stay as they were
UNEVEN_SHARE = 0.3
LEAST_PEERS = 5
LEAST_S = 75.0


def with_uneven_machines(base: Scenario, share: float = UNEVEN_SHARE) -> Scenario:
    rng, peers = Random(f"uneven/{base.seed}"), base.ring.peers
    if base.seed < FIRST_UNEVEN_SEED or peers < LEAST_PEERS or rng.random() >= share:
        return base
    outside = rng.randint(2, peers // 2)
    cuts = sorted({0, outside, *rng.sample(range(1, outside), rng.randint(1, min(3, outside - 1)))})
    hosts = peers - outside, *(end - begin for begin, end in pairwise(cuts))
    wide, *small = (tuple(range(begin, end)) for begin, end in pairwise([0, *accumulate(hosts)]))
    ailing, other = rng.sample(small, 2)
    since_s, lost_s = round(rng.uniform(1, 15), 3), round(rng.uniform(50, 60), 3)
    troubles: list[Fault] = [
        faults.Kill(at_s=since_s, victims=ailing),
        faults.FullDisk(at_s=since_s, victims=ailing),
        faults.SlowDisk(at_s=since_s, victims=ailing, sync_s=5),
        faults.Drain(at_s=since_s, victims=ailing),
    ]
    lost, trouble = rng.choice((wide, wide, wide, other)), rng.sample(troubles, rng.choice((0, 1, 1)))
    loss: list[Fault] = [faults.PowerLoss(at_s=lost_s, for_s=rng.choice((1.0, 10.0)), victims=lost, disk="empty")]
    if not trouble and rng.random() < 0.5:
        loss = [faults.Leave(at_s=lost_s, victims=lost), faults.Retire(at_s=lost_s + 8, victims=lost)]
    ring = replace(base.ring, hosts=hosts)
    return replace(base, duration_s=max(base.duration_s, LEAST_S), ring=ring, faults=(*trouble, *loss))
