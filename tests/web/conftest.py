import pytest

from evoring import Client
from tests.web.fakes import FakeApi, make_run, serving


@pytest.fixture
def served():
    with serving(FakeApi(), make_run()) as served:
        yield served


@pytest.fixture
def client(served):
    with Client(served.run, served.address) as client:
        yield client
