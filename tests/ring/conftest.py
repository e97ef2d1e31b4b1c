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


@pytest.fixture(autouse=True)
def show_logs(tmp_path):
    """pytest shows this only for a test that failed."""
    yield
    for path in sorted([*tmp_path.rglob("*.log"), *tmp_path.glob("out-*")]):
        if text := path.read_text(errors="replace"):
            print(f"--- {path.relative_to(tmp_path)}\n{text[-2000:]}")
