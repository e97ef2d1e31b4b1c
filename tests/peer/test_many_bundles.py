"""The repair of a bundle costs no more when thousands of others wait (P1)."""

import asyncio

from msgspec.structs import replace

from evoring.model.candidate import Result, structure_id
from evoring.model.record import Bundle, seal
from evoring.peer.archive.store import Retention
from evoring.proving.faults import Stop
from evoring.proving.sim.files import File
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow


def repaired(count, size, latency_s):
    """How many of one peer's entries another has after 20 s, and the most fetches that waited there."""

    async def script(stage, machines):
        nodes, records, waiting = await rest(machines, 0), [], []
        bundles = [Bundle(structure_id(n), size, is_folder=True) for n in range(count)]
        for bundle in bundles:
            machines[0].medium.files[bundle.name] = File(size, is_synced=True)
            nodes[0].ctx.bundles.port._had.add(bundle.name)
            records.append(seal(bundle.name, b"1", (), Result(-1.0), bundle=bundle))
        nodes[0].ctx.spawn(nodes[0].archive.put(records, {each.id: Retention.ARCHIVED for each in records}))
        for _ in range(200):
            await asyncio.sleep(0.1)
            waiting.append(len(nodes[1].ctx.bundles._wants))
        return sum(each.id in nodes[1].archive.bundles for each in records), max(waiting)

    scenario = heavy(2, size=size, duration_s=30, faults=(Stop(at_s=3),))
    return follow(replace(scenario, machines=replace(scenario.machines, latency_s=latency_s)), script)[1]


def test_small_bundles_do_not_take_a_round_trip_each():
    assert repaired(3000, 2000, latency_s=0.02)[0] == 3000


def test_only_a_few_large_ones_wait_for_their_fetches_at_once():
    held, waiting = repaired(400, 200_000, latency_s=0.0005)
    assert held == 400 and waiting < 50
