"""What a fork believes of the old run comes from all its folders, and not from the first that it reads."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.model.search import Fork, Run
from evoring.peer.consensus.owed import Earlier, Imports
from evoring.peer.membership import peerset
from evoring.results.fork.importer import _Importer
from evoring.results.fork.part import Part
from evoring.results.seal.merge import Merge
from tests.peer.fixtures.imports import follow, fork, hide, obstacles
from tests.peer.fixtures.recover import insist


@pytest.mark.parametrize(("stale", "state"), [({0}, "finished"), ({0, 1, 2}, "running")])
def test_the_old_run_is_half_imported_only_if_no_folder_shows_the_end(stale, state, monkeypatch):
    facts = Part.facts

    async def script(stage, machines):
        await asyncio.sleep(12)
        status = await insist(machines[0], "status")
        assert status.state == state
        assert ("has not imported all" in str(status.obstacles)) == (state == "running")

    def of_its_day(part):
        return replace(facts(part), earlier=Earlier.HALF if part.id in stale else Earlier.WHOLE)

    monkeypatch.setattr(Part, "facts", of_its_day)
    follow(fork(3, 3, duration_s=15), script)


def test_an_upgraded_fork_learns_of_a_member_that_the_first_folder_does_not_name(monkeypatch):
    """Each peer has imported its folder, and the ring has heard only of the members of an early day."""
    run = _Importer.run

    def as_upgraded(importer):
        intake, early = importer._intake, peerset.pack(peerset.of(range(3)))
        intake.progress[str(intake.peer)] = 0, b""
        intake.note(Imports(members=(0, early), read=early))
        return run(importer)

    async def script(stage, machines):
        await asyncio.sleep(12)
        assert "old peer 3" in (await obstacles(machines[0]))["not_imported"].message

    monkeypatch.setattr(_Importer, "run", as_upgraded)
    hide(monkeypatch, set(itertools.permutations(range(4), 2)))
    follow(fork(3, 4, duration_s=15), script)


def test_a_disk_that_a_recover_gave_up_does_not_hide_a_later_member():
    def part(id, epoch, members, recoveries):
        merge = Merge(Run(run_id="old", api_token="t"))
        seal = replace(merge.seal(), epoch=epoch, members=members)
        facts = Part(SimpleNamespace(seal=replace(seal, recoveries=recoveries)), Fork("old"), id, merge).facts()
        return replace(facts, read=peerset.pack(peerset.of([id])))

    assert list(part(0, 9, [0, 1], 0).merge(part(1, 4, [1, 5], 1)).owed(Fork("old"))) == [5]
