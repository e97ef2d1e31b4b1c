"""A worker that is killed from outside fails no structure, unless that structure alone brings it about."""

import asyncio

import pytest

from evoring.peer.orders import COMPLAINT, Evaluated
from tests.host.fixtures.changing_inputs import a_pool
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

PROBLEM = """
import os, signal
import evoring

class Sum:
    random = breed = print

    def evaluate(self, job, parents):
        with open(path := f"{os.getcwd()}/calls", "a") as calls:
            print(end="s" if job else "r", file=calls)
        count = os.path.getsize(path) - 1
        if job.get("reports"):
            evoring.trial().report(count, 0)
        if 0 < count <= job.get("kills", int(os.environ.get("KILLS", 0))):
            os.kill(os.getpid(), signal.SIGKILL)
        return evoring.Result(3)
"""


async def outcome(home, **structure):
    """With the calls: r for the reference, s for the structure."""
    (home / "sum.py").write_text(PROBLEM)
    with a_pool(home, is_checked=True) as pool:
        pool.submit([job(**structure)])
        while not (outputs := [each for each in await asyncio.wait_for(pool.outputs(), 60) if each.job != COMPLAINT]):
            continue
    return outputs[0], (home / "calls").read_text()


@on_uvloop
@pytest.mark.parametrize(("structure", "calls"), [({"kills": 2}, "rsss"), ({"kills": 4, "reports": True}, "rsssss")])
async def test_a_structure_outlasts_a_few_kills_or_any_number_if_it_advances(tmp_path, structure, calls):
    output, made = await outcome(tmp_path, **structure)
    assert isinstance(output, Evaluated) and made == calls


@on_uvloop
async def test_a_structure_that_is_always_killed_fails_once_the_reference_is_not(tmp_path):
    output, made = await outcome(tmp_path, kills=1000)
    assert output.began and "signal 9" in output.error and made == "rsssr"


@on_uvloop
async def test_a_machine_that_kills_every_evaluation_fails_none(tmp_path, monkeypatch):
    monkeypatch.setenv("KILLS", "5")
    output, made = await outcome(tmp_path, any=True)
    assert isinstance(output, Evaluated) and made == "rsssrss"
