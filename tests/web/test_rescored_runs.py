"""Runs that share their keys, since one is a rescoring of the other."""

import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.model.errors import Unsure
from tests.web.fakes import FakeApi, serving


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
