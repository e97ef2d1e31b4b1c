"""What `update --rescore` carries into the next run, and what its import waits for."""

import asyncio
import json
import os
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from evoring.cli import rescore
from evoring.cli.init import init
from evoring.evaluate.breeders import spool
from evoring.fleet.hosts import Fleet, Host, remember
from evoring.host.folder import CALLS
from evoring.host.network.handshake import Handshake, Refused
from evoring.launch import succession
from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import load_run
from evoring.model.search import Fork, Search, StopRules
from evoring.results.fork import source
from evoring.results.fork.part import StillWritten
from tests.ring.harness import write_search

LOWERED = StopRules(evaluations=500)


@pytest.fixture
def project(tmp_path):
    search = write_search(project := tmp_path / "project", stop="evaluations = 1000000", problem='inputs = ["data"]')
    (project / "data").write_text("old")
    init(search, out=project / "run.toml")
    return project


@pytest.fixture
def ring():
    ring = MagicMock()
    ring.__enter__.return_value = ring.bind.return_value = ring
    settings = {"problem.timeout_s": 60, "fork.without": [3]}
    counts = {"evaluations": 9, "leaders": 9, "evaluations_per_minute": 0, "copies": 1}
    ring.this_peer.return_value.archive_entries = 9
    ring.status.return_value = Mock(obstacles=[], members=[0], stop=LOWERED, settings=settings, **counts)
    ring.ring.return_value.members = [Mock(id=0, host="10.0.0.1", http="10.0.0.1:8000", up=True, retired=False)]
    return ring


def test_two_rescorings_keep_the_rules_and_settings_and_demand_a_new_package(project, ring, monkeypatch):
    target = Mock(**{"load_run.return_value": load_run(project / "run.toml")})
    target.bound_to.return_value.connect.return_value = ring
    monkeypatch.setattr(rescore, "Uptake", lambda _: Mock(uses={}))
    monkeypatch.setattr(rescore, "_await_the_peers", lambda *_: {0: "10.0.0.1:8000"})
    monkeypatch.setattr(rescore, "Client", lambda *_, **__: ring)
    with (project / "hill.py").open("a") as code:
        code.write("\ndef second_stage():\n    import tomli_w\n")
    for _ in range(2):
        rescore.rescore_ring(None, target, None, project / "search.toml")
    run = succession.latest(load_run(project / "run.toml"))
    assert (run.rescorings, run.stop, json.loads(run.fork.settings)) == (2, LOWERED, {"problem.timeout_s": 60})
    assert "tomli_w" in run.reference.packages


def test_a_fleet_signs_the_word_for_joined_machines_and_names_those_that_stay_behind(project, ring, monkeypatch):
    (project / "hosts").write_text("one\n")
    remember(
        folder := RingFolder(project), Fleet(hosts_file=str(project / "hosts"), hosts=(Host("one", "", "10.0.0.9"),))
    )
    old = folder.load_run()
    monkeypatch.setattr(rescore, "Client", lambda *_, **__: ring)
    monkeypatch.setattr(rescore, "_await_the_peers", lambda *_: {})
    monkeypatch.setattr(rescore.up, "bring_up", lambda *given: given[-1].commit() or {})
    monkeypatch.setattr(rescore.up, "conclude", Mock())
    with pytest.raises(Unsure, match="peer 0 did not come yet"):
        rescore.rescore_fleet(folder, None, None)
    assert succession.latest(old).run_id == folder.load_run().run_id != old.run_id


def test_the_cost_counts_the_archive():
    status = Mock(members=range(6), copies=3, leaders=50, evaluations=10**6, evaluations_per_minute=0)
    assert "about 1,060 evaluations" in rescore._cost(status, 500, Mock(islands=Mock(count=1, population=10)), None)


def test_a_machine_follows_only_with_the_new_inputs(project):
    succession._require_the_inputs(run := load_run(project / "run.toml"))
    with pytest.raises(InvalidInput, match="copy data here"):
        succession._require_the_inputs(replace(run, project=replace(run.project, inputs={"data": "another"})))


def test_a_folder_with_a_call_under_way_is_not_read_yet(tmp_path):
    descriptor = spool.begin(tmp_path / CALLS, 7)
    with pytest.raises(StillWritten), source.opened(Mock(), 0, [tmp_path]):
        pass
    os.close(descriptor)
    assert not spool.has_running_calls(tmp_path / CALLS)


def test_a_seed_that_has_yet_to_follow_does_not_turn_the_first_machine_away():
    """That machine's peer is the only one that can serve the word."""
    old = create_run(Search(), None, {})
    new = replace(old, run_id=f"{old.run_id}.1.beef", fork=Fork(old.run_id))

    async def enter(run):
        await (seed := Handshake(old, [], Mock(), bool)).enter()
        own = Handshake(run, ["seed"], lambda _, knock: own.receive(seed.receive(knock)), bool)
        await own.enter()

    asyncio.run(enter(new))
    with pytest.raises(Refused, match="run_id"):
        asyncio.run(enter(replace(new, fork=Fork("another"))))
