"""More is acknowledged than a link sends in 30 s: journal/bugs/more-is-acknowledged-than-a-link-can-repair.md."""

import asyncio

from evoring.proving.sim.network import Socket
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.repairable_acknowledgements import seconds_acknowledged_on_a_narrow_link
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting
from tests.peer.watched import calm


@known("a holder's first megabyte is not measured")
def test_no_more_is_acknowledged_than_the_narrowest_link_sends_in_30_s():
    demand((seconds := seconds_acknowledged_on_a_narrow_link(0.025, 45)) <= 30, seconds)


@known("each peer measures by itself")
def test_three_peers_do_not_each_count_on_all_of_the_uplink_that_they_share(monkeypatch):
    async def is_admitted(api):
        await asyncio.sleep(2)
        while (answer := api.node.writer.link.sends_in_time(12_000_000)) is None:
            await asyncio.sleep(0.1)
        return answer

    async def script(stage, machines):
        await asyncio.sleep(2)
        narrow(machines, 1)
        return [await ask(stage, machine, is_admitted) for machine in machines]

    link = {}
    shared = property(lambda _: link["free_at"], lambda _, time: link.update(free_at=time))
    monkeypatch.setattr(Socket, "_link_free_at", shared, raising=False)
    answers = follow(calm(3, ISLANDS, workload=QUICK, warm_up=0, duration_s=20), script, Inheriting())[1]
    demand(not all(answers), answers)
