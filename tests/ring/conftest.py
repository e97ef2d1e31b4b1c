from contextlib import ExitStack, closing

import pytest

from tests.ring.harness import Launchers, Ring


@pytest.fixture
def new_ring(tmp_path):
    with ExitStack() as rings:
        yield lambda search, peers: rings.enter_context(closing(Ring(tmp_path, search, peers)))


@pytest.fixture
def launch(tmp_path):
    with closing(Launchers(tmp_path)) as launchers:
        yield launchers
