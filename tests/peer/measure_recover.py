"""How long `recover` takes in virtual time when 360 of 600 peers lose power: python -m tests.peer.measure_recover"""

import asyncio
from random import Random

from evoring.model.search import IslandSettings
from evoring.proving.faults import PowerLoss
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.recover import insist
from tests.peer.watched import calm

PEERS = 600
GONE = tuple(Random(1).sample(range(PEERS), 360))


async def script(stage, machines):
    left = [machine for machine in machines if machine.id not in GONE]
    await asyncio.sleep(30)
    began = stage.now()
    recovery = await insist(left[0], "recover", True)
    await insist(left[-1], "best")
    print(f"gave up {len(recovery.given_up)}, and read the best, in {stage.now() - began:.1f} s", flush=True)


if __name__ == "__main__":
    islands, shape = IslandSettings(count=1, population=5), Shape(cost_s=2.0, weights_bytes=500)
    faults = (PowerLoss(at_s=16, for_s=500, victims=GONE),)
    follow(calm(PEERS, islands, workload=shape, warm_up=0, duration_s=40, faults=faults), script)
