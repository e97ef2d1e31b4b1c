"""The news of an acknowledgement reaches every disk in reach within 5 s, with or without a census."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.peer.archive import catalogue
from evoring.peer.archive.keyset import key_of
from evoring.peer.termination.census import Census
from evoring.proving.check.lost_entries import SAVED_S
from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from tests.peer.fixtures.census import ask
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.lost_entries import ring
from tests.peer.fixtures.submits import Inheriting, poor
from tests.peer.watched import calm, evolving


@pytest.mark.parametrize("later", range(4))
def test_entries_that_are_acknowledged_just_before_a_cut_are_counted(later):
    scenario = load(str(Path(__file__).with_name("news-behind-a-cut.toml")))
    run = simulate(replace(scenario, seed=scenario.seed + later))
    assert run.passed, run.failure


@pytest.mark.parametrize("acknowledger_dies", [False, True])
def test_every_disk_has_the_keys_in_time_though_no_census_comes(monkeypatch, acknowledger_dies):
    async def script(stage, machines):
        await asyncio.sleep(10)
        monkeypatch.setattr(Census, "take", lambda *_: asyncio.sleep(0))
        keys = set()
        for peer, structure in enumerate(poor(6)):  # so some arrive while others wait for their commit
            keys.add(key_of(bytes.fromhex((await machines[peer].request("submit", structure)).id)))
            await asyncio.sleep(0.2)
        if acknowledger_dies:
            for machine in machines[:6]:
                machine.take_down("kill")
        await asyncio.sleep(SAVED_S - 0.2)
        query, alive = f"SELECT value FROM meta WHERE key LIKE '{catalogue.PREFIX}%'", evolving(machines)
        saved = [b"".join(row[0] for row in machines[peer].medium.connection.execute(query)) for peer in alive]
        return [all(key.to_bytes(8).lstrip(b"\0") in each for key in keys) for each in saved]

    assert set(follow(ring(size=1, duration_s=20), script, Inheriting())[1]) == {True}


def test_a_peer_reconciles_although_every_other_census_lacks_what_it_lacks(monkeypatch):
    reconciled = []

    async def hear_in_turns(api):
        own = api.node.catalogue
        other = replace(own.edition, published=(1, 1))
        monkeypatch.setattr(own, "_reconcile_soon", lambda *_, **__: reconciled.append(True))
        for edition in (own.edition, other, own.edition):
            own.hear(catalogue.CatalogueNews([], edition))
        assert not reconciled
        own.hear(catalogue.CatalogueNews([], other))
        assert reconciled

    async def script(stage, machines):
        await asyncio.sleep(3)
        await ask(stage, machines[0], hear_in_turns)

    follow(calm(3, warm_up=0, duration_s=5, settle_s=1), script)
