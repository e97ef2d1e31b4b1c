"""A fork owes every old folder until it is read or given up, whatever becomes of the folders and the peers."""

import asyncio
import itertools
import re
import tomllib
from contextlib import closing

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, StopRules
from evoring.peer.orders import Failed
from evoring.peer.search.breeder import Breeder
from evoring.peer.storage import blobs
from evoring.proving.faults import Drain, Kill, Leave, Retire, Stop, Terminate
from evoring.proving.history import Evaluation, Event
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.evaluator import Evaluator
from evoring.results.fork.part import Part
from evoring.results.fork.reading import Reader
from tests.peer.fixtures.imports import (
    damage_folder,
    draw_out,
    follow,
    fork,
    hide,
    members_of,
    obstacles,
    on_the_islands,
    part_of,
    read_before_the_finish,
)
from tests.peer.fixtures.recover import insist
from tests.peer.watched import events, evolving, watch


def test_folders_that_are_away_at_the_start_are_waited_for(monkeypatch):
    async def script(stage, machines):
        await asyncio.sleep(15)
        hidden.clear()

    hide(monkeypatch, hidden := set(itertools.product(range(3), repeat=2)))
    run = follow(fork(3, 3), script, must_pass=True)
    assert read_before_the_finish(run) == {0, 1, 2}
    assert min(each.time for each in events(run, "imported")) > 15


def test_imported_is_logged_only_when_no_folder_is_needed():
    run = watch(fork(2, 7))
    assert {each.peer for each in events(run, "imported")} == {0, 1}
    assert min(each.time for each in events(run, "imported")) >= max(each.time for each in events(run, "import_read"))
    assert sorted(int(each.fields["folder"]) for each in events(run, "importing")) == list(range(7)), "each once"


def test_others_import_the_folder_of_a_peer_that_is_given_up():
    run = watch(fork(4, 4, Leave(at_s=1, victims=(3,)), Retire(at_s=10, victims=(3,)), fitness="declared"))
    assert events(run, "importing", 3) and not events(run, "import_read", 3)
    assert read_before_the_finish(run) == {0, 1, 2, 3}


def test_others_import_the_folder_of_a_peer_that_comes_back_without_it(monkeypatch):
    async def script(stage, machines):
        await asyncio.sleep(1)
        hidden.update((2, folder) for folder in range(3))

    hide(monkeypatch, hidden := set())
    draw_out(monkeypatch)
    run = follow(fork(3, 3, Kill(at_s=1.5, for_s=5, victims=(2,)), fitness="declared"), script, must_pass=True)
    assert events(run, "importing", 2) and not events(run, "import_read", 2)
    assert read_before_the_finish(run) == {0, 1, 2}


def test_a_dead_machine_is_imported_from_its_copies_and_owed_until_it_is_given_up(monkeypatch):
    async def script(stage, machines):
        await asyncio.sleep(5)
        assert "not_imported" in await obstacles(machines[0])
        await asyncio.sleep(15)
        status, obstacle = await insist(machines[0], "status"), (await obstacles(machines[0]))["not_imported"]
        assert status.state == "running" and "old peer 3" in obstacle.message
        assert members_of(stage, 3, holders=range(3)) <= on_the_islands(machines)
        assert {each.peer for each in stage.history.all(Event) if each.event == "imported"} == {0, 1, 2}
        (value,) = re.findall(r"`evoring configure 'fork.without=(.*)'`", obstacle.remedy)
        await insist(machines[1], "configure", {"fork.without": tomllib.loads(f"value = {value}")["value"]})
        await asyncio.sleep(10)
        assert (await insist(machines[0], "status")).state == "finished" and not await obstacles(machines[0])

    hide(monkeypatch, set(itertools.permutations(range(4), 2)))
    follow(fork(3, 4, duration_s=40), script)


def test_the_copies_make_up_for_a_folder_that_is_damaged(monkeypatch):
    async def script(stage, machines):
        while (await insist(machines[0], "status")).state != "finished":
            await asyncio.sleep(0.1)
        assert members_of(stage, 2, holders=(0, 1)) <= on_the_islands(machines[2:])

    damage_folder(monkeypatch, 2)
    follow(fork(3, 3), script, must_pass=True)


def test_a_peer_is_drained_after_a_stop_and_the_others_take_its_folder_up(monkeypatch):
    async def script(stage, machines):
        assert "importing" in await obstacles(machines[0])
        await asyncio.sleep(25)
        status = await insist(machines[0], "status")
        assert (status.state, status.members) == ("finished", (0, 1, 2))
        assert "`evoring continue`" in (await obstacles(machines[0]))["not_imported"].remedy
        await insist(machines[0], "continue", {"evaluations": 10_000})
        await asyncio.sleep(30)
        assert not await obstacles(machines[0])

    async def first_is_slow(reader, part, item):
        """A last item that has begun is seen through, so no reader may get that far before the stop."""
        await asyncio.sleep(3 * (item == part.items[0]))
        return await take(reader, part, item)

    draw_out(monkeypatch)
    take = Reader._take
    monkeypatch.setattr(Reader, "_take", first_is_slow)
    faults = Stop(at_s=1), Drain(at_s=12, victims=(3,))
    run = follow(fork(4, 4, *faults, fitness="declared", duration_s=60), script)
    assert {each.fields["folder"] for each in events(run, "import_read") if each.peer != 3} == set("0123")


def test_what_was_archived_is_archived_again_though_the_leaders_have_most_of_the_room():
    run = watch(fork(3, 3, archive=ArchiveSettings(size=60, disk_mb=0.3)))
    assert read_before_the_finish(run) == {0, 1, 2}  # and the checker demands each entry
    assert not events(run, "import_waits")


def test_an_old_archive_that_does_not_fit_waits_for_the_room_that_status_asks_for():
    run = watch(fork(3, 3, archive=ArchiveSettings(size=2, disk_mb=0.02)))
    assert read_before_the_finish(run) == {0, 1, 2}
    assert events(run, "import_waits") and min(each.time for each in events(run, "importing")) > 30


@pytest.mark.parametrize(("outage_s", "is_noticed"), [(8.0, True), (0.001, False)])
def test_an_outage_while_results_are_scored_again_fails_none(outage_s, is_noticed, monkeypatch):
    submit, works, began = Breeder.submit, Evaluator.works, []

    def is_out():
        return began and asyncio.get_running_loop().time() < began[0] + outage_s

    def fail_meanwhile(breeder, *job):
        began.append(asyncio.get_running_loop().time())
        return asyncio.sleep(0.01, Failed(0, "the data is away", "", 0.0)) if is_out() else submit(breeder, *job)

    monkeypatch.setattr(Breeder, "submit", fail_meanwhile)
    monkeypatch.setattr(Evaluator, "works", lambda own: asyncio.sleep(0.01, False) if is_out() else works(own))
    run = watch(fork(1, 1, fitness="declared"))
    assert [each.fields["failed"] for each in events(run, "import_read")] == [0]
    assert bool(events(run, "import_waits")) == is_noticed


def test_a_blob_that_is_on_no_island_never_stands_in_for_a_member():
    """A fork of format 2 kept the records of the run before it, as the parents of its references."""

    def records(stage, medium):
        medium.connection.commit()
        with part_of(stage, 0, medium.image()) as part:
            return list(map(part.read, part.items))

    async def script(stage, machines):
        with closing((medium := Medium(stage.old.images[0])).connection) as connection:
            connection.execute("DELETE FROM archive")
            before = records(stage, medium)
            for bonus in range(100, 110):
                blobs.put(connection, 0, [seal(r.id, r.open().structure, (), Result(bonus)) for r in before])
            assert before and records(stage, medium) == before

    follow(fork(1, 1, duration_s=5), script)


@pytest.mark.parametrize("away", [(), (3,)])
def test_a_machine_that_has_left_and_returns_does_not_import_again(monkeypatch, away):
    hide(monkeypatch, set(itertools.product(range(4), away)))
    leave = Terminate(at_s=25, for_s=25, victims=(0,), leave_within_s=14)
    scenario = fork(4, 4, leave, fitness="declared", duration_s=75)
    run = watch(replace(scenario, search=replace(scenario.search, stop=StopRules())), must_pass=not away)
    (left,), (_, back) = events(run, "left"), events(run, "joined", 0)
    assert left.time < back.time and all(each.time < left.time for each in events(run, "importing"))
    assert any(each.peer == 0 and each.begin > back.time for each in run.history.all(Evaluation))


@pytest.mark.parametrize("is_lost", [False, True])
def test_no_rank_is_exact_at_or_below_an_old_leader_that_no_folder_holds(monkeypatch, is_lost):
    read, third, gaps = Part.read, [], {}

    def without_the_third(part, item):
        third[:] = third or [part.seal.ranking()[-3][:2]]
        return None if is_lost and item.id == third[0][1] else read(part, item)

    def look(stage, machines):
        gaps.update((id, node.index.coverage.gap) for id, node in evolving(machines[4:]).items())

    monkeypatch.setattr(Part, "read", without_the_third)
    run = watch(fork(3, 4), look, every_s=0.1, must_pass=not is_lost)
    assert events(run, "finished") and len(gaps) == 3
    assert all(gap == third[0] if is_lost else gap < third[0] for gap in gaps.values())


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_nor_if_every_reader_restarts_just_as_the_import_ends(monkeypatch, disk):
    read, third, gaps, ended = Part.read, [], {}, []

    def without_the_third(part, item):
        third[:] = third or [part.seal.ranking()[-3][:2]]
        return None if item.id == third[0][1] else read(part, item)

    def look(stage, machines):
        nodes = evolving(machines[4:])
        gaps.update((id, node.index.coverage.gap) for id, node in nodes.items())
        if (
            stage.old
            and not ended
            and len(nodes) == 3
            and not any(each.register.owes_imports for each in nodes.values())
        ):
            ended.append((stage.now(), max(gaps.values())))

    monkeypatch.setattr(Part, "read", without_the_third)
    zero_s = watch(fork(3, 4), look, every_s=0.001, must_pass=False).zero_s
    (at_s, gap), _ = ended[0], gaps.clear()
    assert gap < third[0]
    kills = (Kill(at_s=at_s - zero_s, for_s=1, victims=(id,), disk="intact" if id else disk) for id in range(3))
    run = watch(fork(3, 4, *kills), look, every_s=0.01, must_pass=False)
    assert events(run, "finished") and list(gaps.values()) == third * 3


def test_no_poll_calls_a_rank_below_such_a_leader_exact_before_its_loss_is_certain(monkeypatch):
    read, third, exact = Part.read, [], set()

    def without_the_third(part, item):
        third[:] = third or [part.seal.ranking()[-3][:2]]
        return None if item.id == third[0][1] else read(part, item)

    def look(stage, machines):
        for node in evolving(machines[4:]).values():
            if not node.register.owes_imports:
                ranks = (label[:2] for label in node.leader_poll.ranking)
                exact.update(rank for rank in ranks if rank > node.leader_poll.outcome.unsure)

    monkeypatch.setattr(Part, "read", without_the_third)
    watch(fork(3, 4), look, every_s=0.05, must_pass=False)
    assert exact and min(exact) > third[0]
