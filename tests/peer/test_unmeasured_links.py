"""A link is not overrated: journal/bugs/more-is-acknowledged-than-a-link-can-repair.md."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.peer.archive.link import Padding, Prepare
from evoring.peer.rpc.calls import Rpc
from evoring.proving.faults import Kill
from evoring.proving.sim.network import Socket
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.narrow_uplinks import narrow
from tests.peer.fixtures.repairable_acknowledgements import seconds_acknowledged_on_a_narrow_link
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting
from tests.peer.fixtures.unmeasured_links import answers_in_turn, share_one_uplink
from tests.peer.watched import calm


def test_no_more_is_acknowledged_than_the_narrowest_link_sends_in_30_s():
    assert 10 <= seconds_acknowledged_on_a_narrow_link(0.025, 45) <= 30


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
    assert answers[0] and not all(answers)


@pytest.mark.parametrize("size_bytes", [10_000_000, 40_000_000, 200_000_000])
@pytest.mark.parametrize("is_shared", [False, True])
def test_peers_are_admitted_as_far_as_their_uplink_carries_them_all(monkeypatch, is_shared, size_bytes):
    """Each needs two fifths of a link."""
    if is_shared:
        share_one_uplink(monkeypatch)
    scenario = calm(5, ISLANDS, workload=QUICK, warm_up=0, duration_s=60)
    answers = answers_in_turn(scenario, size_bytes / 10e6, size_bytes)
    assert answers[0] and sum(answers) in ((1, 2, 3) if is_shared else (5,)), answers


def test_a_lone_peer_elsewhere_does_not_hold_up_the_others_by_its_slow_link(monkeypatch):
    def slowly_to_the_last(rpc, peer, request, *rest, call=Rpc.call, **more):
        if isinstance(request, Padding) and peer == 4:
            return asyncio.ensure_future(asyncio.sleep(1.9, True))
        return call(rpc, peer, request, *rest, **more)

    monkeypatch.setattr(Rpc, "call", slowly_to_the_last)
    scenario = calm(5, ISLANDS, workload=QUICK, warm_up=0, duration_s=60)
    scenario = replace(scenario, ring=replace(scenario.ring, sites=(4, 1), zones=True))
    assert all(answers_in_turn(scenario, 100, 40_000_000))


def test_33_machines_do_not_each_count_on_all_of_the_uplink_that_they_share(monkeypatch):
    """Each of those that are asked needs two fifths of it."""
    share_one_uplink(monkeypatch)
    answers = answers_in_turn(calm(33, ISLANDS, workload=QUICK, warm_up=0, duration_s=25), 4, 40_000_000, asked=4)
    assert answers[0]
    assert sum(answers) <= 3, answers


def test_peers_that_all_measure_at_once_are_called_together_only_a_few_times(monkeypatch):
    def count(rpc, peer, request, *rest, call=Rpc.call, **more):
        prepared.append(type(request) is Prepare and not request.is_repeat)
        return call(rpc, peer, request, *rest, **more)

    async def is_admitted(api):
        while (answer := api.node.writer.link.sends_in_time(10_000_000)) is None:
            await asyncio.sleep(0.1)
        return answer

    async def script(stage, machines):
        await asyncio.sleep(4)
        monkeypatch.setattr(Rpc, "call", count)
        return await asyncio.gather(*(ask(stage, machine, is_admitted) for machine in machines))

    prepared = []
    assert all(follow(calm(20, ISLANDS, workload=QUICK, warm_up=0, duration_s=10), script, Inheriting())[1])
    assert 20 <= sum(prepared) <= 4 * 20


def test_peers_with_much_to_spare_send_no_padding_for_one_that_has_restarted(monkeypatch):
    def note(rpc, peer, request, *rest, call=Rpc.call, **more):
        senders.update([rpc] * isinstance(request, Padding))
        return call(rpc, peer, request, *rest, **more)

    async def is_admitted(api):
        while (answer := api.node.writer.link.sends_in_time(10_000_000)) is None:
            await asyncio.sleep(0.1)
        return answer

    async def script(stage, machines):
        await asyncio.sleep(4)
        assert all(await asyncio.gather(*(ask(stage, machine, is_admitted) for machine in machines)))
        await asyncio.sleep(2)
        monkeypatch.setattr(Rpc, "call", note)
        await asyncio.sleep(8)
        return await ask(stage, machines[5], is_admitted)

    senders, restart = set(), Kill(at_s=8, for_s=1, victims=(5,))
    scenario = calm(8, ISLANDS, workload=QUICK, warm_up=0, duration_s=20, faults=(restart,))
    assert follow(scenario, script, Inheriting())[1]
    assert len(senders) == 1


def test_peers_that_each_need_little_of_an_uplink_do_not_together_count_on_more_than_it(monkeypatch):
    """Each needs a tenth."""
    share_one_uplink(monkeypatch)
    answers = answers_in_turn(calm(16, ISLANDS, workload=QUICK, warm_up=0, duration_s=120), 4, 10_000_000)
    assert 5 <= sum(answers) <= 12, answers
