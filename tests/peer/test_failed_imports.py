"""An import scores every old entry, on another machine if need be, or names it."""

import asyncio

from msgspec.structs import replace

from evoring.model.search import Fork
from evoring.peer.orders import Failed
from evoring.peer.search.breeder import Breeder
from evoring.proving.sim import old_run
from evoring.results.fork.part import StillWritten
from tests.peer.fixtures.imports import follow, fork, obstacles
from tests.peer.watched import events, evolving, watch


def fail_where(monkeypatch, fails):
    submit = Breeder.submit

    def submit_or_fail(breeder, id, *job):
        if fails(breeder._ctx.me, id):
            return asyncio.sleep(0.01, Failed(0, "No module named 'lablib'", "", 0.0))
        return submit(breeder, id, *job)

    monkeypatch.setattr(Breeder, "submit", submit_or_fail)


def test_a_result_that_fails_on_two_of_three_machines_is_scored_on_the_third(monkeypatch):
    fail_where(monkeypatch, lambda peer, id: peer != 2 and id[-1] % 4 == 0)
    run = watch(fork(3, 1, fitness="declared"))
    assert [each.fields["failed"] for each in events(run, "import_read")] == [0]


def test_status_names_the_best_entries_that_fail_everywhere(monkeypatch):
    fail_where(monkeypatch, lambda peer, id: id[-1] % 4 == 0)
    said = []

    async def script(stage, machines):
        while not all(node.register.finished for node in evolving(machines).values()):
            await asyncio.sleep(1)
        said.append((await obstacles(machines[0]))["left_out"])

    failed = [each.fields for each in events(follow(fork(3, 1, fitness="declared"), script), "import_failed")]
    assert max(failed, key=lambda each: each["fitness"])["id"] in said[0].message
    assert "keep the old folders" in said[0].remedy


def test_a_folder_is_read_only_once_its_breeders_have_answered(monkeypatch):
    refusals, open = [StillWritten("a call runs")] * 3, old_run.OldFolders.open

    def open_later(source, id):
        if refusals:
            raise refusals.pop()
        return open(source, id)

    monkeypatch.setattr(old_run.OldFolders, "open", open_later)
    run = watch(fork(1, 1))
    assert len(events(run, "import_read")) == 1 and not events(run, "import_waits")


def test_the_settings_of_a_rescored_run_hold_from_its_first_import(monkeypatch):
    submit, seen = Breeder.submit, set()
    monkeypatch.setattr(old_run, "Fork", lambda *given: replace(Fork(*given), settings='{"problem.timeout_s": 77}'))
    monkeypatch.setattr(
        Breeder, "submit", lambda own, *job: seen.add(own._ctx.run.problem.timeout_s) or submit(own, *job)
    )
    watch(fork(2, 1, fitness="declared"), must_pass=False)  # the checker knows only of settings that a client sent
    assert seen == {77}
