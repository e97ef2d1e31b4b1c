import functools
import os
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path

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


@pytest.fixture(scope="session")
def release(tmp_path_factory):
    """Gives the environment in which `evoring` is that of a commit."""

    @functools.cache
    def environment(commit):
        folder = tmp_path_factory.mktemp("release")
        export = f"set -o pipefail; git archive {commit} src | tar -x -C {folder}"
        if subprocess.run(["bash", "-c", export], cwd=Path(__file__).parents[2], capture_output=True).returncode:
            pytest.skip("needs the repository's history")
        # Tests start a release's peers with today's `spawn`, which blocks SIGTERM. The release's own launcher did not.
        unblock = "import signal\nsignal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])\n"
        (folder / "src" / "sitecustomize.py").write_text(unblock)
        return {**os.environ, "PYTHONPATH": str(folder / "src")}

    return environment


@pytest.fixture
def old(release):
    if not hasattr(os, "memfd_create"):
        pytest.skip("0.2.0 cannot start an evaluator on this Python")
    return release("9c20bd1")
