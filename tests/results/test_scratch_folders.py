"""An evaluation that is cut short outside a ring leaves no checkpoints behind."""

import asyncio
import tempfile
from pathlib import Path

from evoring.evaluate.project.workspace import Workspace
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Evaluate
from evoring.results.trial import do, one_evaluator
from tests.host.support import a_run

PROBLEM = """\
import time
from pathlib import Path
import evoring

class Slow:
    def random(self, rng):
        return {}

    def breed(self, parents, rng):
        return {}

    def evaluate(self, structure, parents):
        (evoring.trial().dir / "checkpoint").touch()
        Path("saved").touch()
        time.sleep(600)
"""


def test_the_folder_of_a_killed_evaluation_is_removed(tmp_path, monkeypatch):
    async def give_up():
        async with one_evaluator(ProblemSettings(factory="slow:Slow", directory=str(tmp_path)), Workspace(a_run())) as (
            pool,
            _,
        ):
            job = asyncio.create_task(do(pool, Evaluate.one(1, bytes(16), b"{}", (), urgent=True)))
            while not (tmp_path / "saved").exists():
                assert not job.done(), job.result()
                await asyncio.sleep(0.05)
            assert list(scratch.rglob("checkpoint"))
            job.cancel()

    (tmp_path / "slow.py").write_text(PROBLEM)
    (scratch := Path(tmp_path, "tmp")).mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    monkeypatch.setattr(tempfile, "tempdir", None)
    asyncio.run(give_up())
    assert not list(scratch.iterdir())
