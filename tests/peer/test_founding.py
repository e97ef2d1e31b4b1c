"""A run is founded once, and a process that knows of no ring answers nothing."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.errors import Conflict, Unsure
from evoring.peer.consensus import stored
from evoring.peer.storage import meta
from evoring.proving.faults import BadNetwork, Kill, Partition
from evoring.proving.history import Call
from tests.peer.fixtures.founding import insist, play
from tests.peer.watched import calm, events


def unstarted(peers=6, roster=0, **changes):
    scenario = calm(peers=peers, warm_up=0, settle_s=2, finish_within_s=15, **changes)
    return replace(scenario, ring=replace(scenario.ring, roster=roster, min_peers=3, started=False))


def rings(run):
    return {event.fields["config"][3] for event in events(run, "decided")}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fault", ["loss", "partition"])
def test_starts_without_a_ticket_at_every_peer_found_one_ring(fault, seed):
    faults = {
        "loss": BadNetwork(at_s=0, for_s=8, victims="everyone", loss=0.1, delay_s=0.3, jitter_s=0.3),
        "partition": Partition(at_s=0, for_s=8, victims=(0, 3, 4)),
    }

    async def script(ask, machines):
        await asyncio.gather(*(insist(ask, peer, 3) for peer in range(6)))

    run, _ = play(unstarted(duration_s=14, seed=seed, faults=(faults[fault],)), script, must_pass=False)
    assert len(rings(run)) == 1 and len(events(run, "joined")) == 6


def test_rings_that_are_started_with_two_tickets_never_mix():
    async def script(ask, machines):
        await asyncio.sleep(5)
        for peer in (0, 1):
            await ask(peer, "start", 3, (await ask(peer, "ticket", 3)).ticket)

    scenario = unstarted(duration_s=25, faults=(Partition(at_s=0, for_s=15, victims=(0, 3, 4)),))
    run, _ = play(scenario, script, must_pass=False)
    audit = [call for call in run.history.all(Call) if call.operation == "status"][-6:]
    assert len(rings(run)) == 2 and any("other_ring" in call.obstacles for call in audit)


def test_the_holder_of_the_ticket_founds_though_lower_nonces_have_come_since():
    async def script(ask, machines):
        await asyncio.sleep(4)
        tickets = [(await ask(peer, "ticket", 3)).ticket for peer in (0, 1)]
        await asyncio.sleep(10)
        await insist(ask, 2, 6, max(tickets, key=lambda ticket: int(ticket.partition("@")[0], 16)))

    scenario = unstarted(duration_s=20, faults=(Partition(at_s=0, for_s=6, victims=(0, 3, 4)),))
    run, _ = play(scenario, script, must_pass=False)
    assert [len(event.fields["config"][0]) for event in events(run, "decided")][:1] == [6]


def test_empty_peers_of_the_roster_neither_answer_nor_begin_again():
    """The three founders are away, and the four that were never launched come up."""

    async def script(ask, machines):
        for machine in machines[3:]:
            machine.take_down("kill")
        await asyncio.sleep(4)
        ticket = (await ask(0, "ticket", 3)).ticket
        await ask(0, "start", 3, ticket)
        await asyncio.sleep(3)
        for machine in machines[:3]:
            machine.take_down("kill")
        for machine in machines[3:]:
            machine.launch([each.address for each in machines], "empty")
        await asyncio.sleep(5)
        answers = [await ask(3, *each) for each in [("retire", 0, 1, 2), ("best",), ("start", 3, ticket)]]
        for machine in machines[:3]:
            machine.launch([each.address for each in machines], "intact")
        await asyncio.sleep(10)
        return answers, await ask(3, "status")

    _, (answers, status) = play(unstarted(7, roster=None, duration_s=32), script, must_pass=False)
    assert [type(each) for each in answers] == [Unsure, Unsure, Conflict]
    assert status.members == tuple(range(7)) and status.best and not status.retired


def test_a_start_anew_restores_the_islands_that_are_left():
    """Every disk has lost the config, and one everything."""

    async def script(ask, machines):
        await asyncio.sleep(scenario.warm_up + 6)
        for machine in machines:
            meta.delete(machine.medium.connection, stored.CONFIG)
        await asyncio.sleep(8)
        await ask(0, "start", None, (await ask(0, "ticket")).ticket)

    faults = Kill(at_s=4, for_s=5, victims=(0, 1, 2)), Kill(at_s=4, for_s=5, victims=(3,), disk="empty")
    scenario = calm(peers=4, duration_s=25, faults=faults)
    run, _ = play(scenario, script, must_pass=False)
    outcomes = [events(run, "restart", peer)[-1].fields["outcome"] for peer in range(4)]
    assert len(rings(run)) == 2 and outcomes == ["resumed"] * 3 + ["recovered"]
