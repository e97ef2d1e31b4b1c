"""Runs that share their keys, since one is a rescoring of the other."""

from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from evoring.cli.export import export
from evoring.cli.target import Target
from evoring.client import Client
from evoring.model.errors import Rescored, Unsure
from evoring.model.files import write_run
from evoring.results.backup import taking
from tests.web.fakes import FakeApi, make_run, serving


def test_a_client_takes_no_answer_from_an_earlier_run_than_one_that_it_has_seen(served):
    first = served.run
    second = replace(first, run_id=f"{first.run_id}.1.beef")
    with Client(first, served.address) as client:
        assert client.best() and client.run_id == first.run_id
    with serving(FakeApi(), second) as rescored:
        client = Client(first, [rescored.address, served.address])
        assert client.best() and client.run_id == second.run_id
    with client, pytest.raises(Unsure, match="has been rescored"):
        client.best()


@pytest.fixture
def rescoring():
    """Gives a client of the first run, and a function that puts a rescored run at the same address."""
    with ExitStack() as held:
        first = held.enter_context(serving(FakeApi(peers=3), make_run(3)))

        def rescore(**problem):
            held.close()
            run = replace(first.run, run_id="one.1.beef", problem=replace(first.run.problem, **problem))
            return held.enter_context(serving(FakeApi(peers=3), run, first.port))

        with Client(first.run, first.address) as client:
            yield client, rescore


def test_a_listing_does_not_go_on_in_a_later_run(rescoring):
    client, rescore = rescoring
    next(entries := client.archive())
    rescore()
    with pytest.raises(Rescored, match=r"one\.1\.beef"):
        list(entries)
    assert len(list(client.archive())) == 20


def test_a_history_does_not_go_on_in_a_later_run(rescoring):
    client, rescore = rescoring
    history = client.history()
    rescore()
    with pytest.raises(Rescored):
        list(history)


def test_a_command_takes_all_its_answers_from_one_run(rescoring, tmp_path):
    client, rescore = rescoring
    write_run(client.run, file := tmp_path / "old.toml")
    with Target(at=(client.address,)).connect(str(file)) as ring:
        ring.best()
        rescore()
        with pytest.raises(Rescored):
            ring.best()


def test_a_backup_reads_no_peer_of_a_later_run(rescoring):
    client, rescore = rescoring
    ring = taking._Ring(client)
    rescore()
    with pytest.raises(Rescored):
        ring.look([])


def test_an_old_client_file_gets_the_new_objectives_and_no_export(rescoring, tmp_path):
    client, rescore = rescoring
    write_run(client.run, file := tmp_path / "old.toml")
    new = rescore(objectives={"size": "minimize", "gain": "maximize"}, direction="minimize", niches=(3,), noisy=True)
    client.best()
    assert client.answering_run() == new.run
    with pytest.raises(Rescored):
        export(str(file), out=tmp_path / "export", verify=False, target=Target(at=(client.address,)))
    assert not (tmp_path / "export").exists()
