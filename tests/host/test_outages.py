"""A failure is its structure's only if the slot can evaluate something else."""

import asyncio
import time

import pytest

from evoring.evaluate.protocol import Raised
from evoring.evaluate.workers import blame, verdicts
from evoring.evaluate.workers.slot import Slot
from evoring.evaluate.workers.spool import Spool
from evoring.peer.orders import COMPLAINT, Evaluated
from tests.host.fixtures import evaluator as evaluator_fixtures
from tests.host.fixtures.changing_inputs import a_pool
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop, until

PROBLEM = """
import os, time
import evoring

class Sum:
    random = breed = print

    def evaluate(self, job, parents):
        with open(f"{HOME}/calls", "a") as calls:
            print(end="s" if job else "r", file=calls)
            count = calls.tell()
        if count <= int(os.environ.get("FIRST_FAILURES", 0)) or os.path.exists(f"{HOME}/raises"):
            raise RuntimeError("no licence")
        if os.path.exists(f"{HOME}/crashes"):
            os.abort()
        if os.path.exists(f"{HOME}/hangs") and not job.get("code"):
            time.sleep(600)
        exec(job.get("code", ""))
        return evoring.Result(3)
"""
FAILS, WORKS, FILLS = "1 / 0", "pass", "open('/dev/full', 'wb', 0).write(b'x')"


@pytest.fixture
def home(tmp_path):
    (tmp_path / "sum.py").write_text(f"HOME = {str(tmp_path)!r}{PROBLEM}")
    return tmp_path


async def outcomes(pool, *codes):
    """True for a score, "counts" for a failure, and None for a job without an outcome."""
    pool.submit([job(number, code=code, n=number) for number, code in enumerate(codes)])
    found = {}
    while len(found) < len(codes):
        found |= {each.job: each for each in await asyncio.wait_for(pool.outputs(), 60) if each.job != COMPLAINT}
    return [isinstance(each, Evaluated) or ("counts" if each.began else None) for _, each in sorted(found.items())]


@pytest.mark.parametrize("outage", ["raises", "crashes", "hangs"])
@on_uvloop
async def test_no_job_has_an_outcome_during_an_outage(home, outage):
    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, WORKS) == [True]
        (home / outage).touch()
        pool.timeout_s = 0.3 if outage == "hangs" else pool.timeout_s
        assert await outcomes(pool, "", "", "") == [None] * 3
        (home / outage).unlink()
        pool.timeout_s = 60
        assert await outcomes(pool, WORKS, FAILS) == [True, "counts"]
    spooled = {each.job: each for each in Spool(home / "spool").salvage()}
    assert 2 not in spooled or spooled[2].blames_machine, "the next process would count it"


@pytest.mark.parametrize(
    ("codes", "calls"), [([FAILS, WORKS], "rss"), ([FAILS], "rsr"), ([FAILS, FAILS, WORKS], "rssrs")]
)
@on_uvloop
async def test_a_structures_own_failure_counts_and_costs_a_control_only_if_no_score_follows(home, codes, calls):
    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, *codes) == [code == WORKS or "counts" for code in codes]
    assert (home / "calls").read_text() == calls


@on_uvloop
async def test_a_slow_replacement_has_time_to_take_its_job_before_a_control_is_due(home, monkeypatch):
    async def admit_late_and_look(slot, admit=Slot._admit):
        await asyncio.sleep(0.3)
        await admit(slot)
        slot.look(0.0, 60.0)

    monkeypatch.setattr(Slot, "_admit", admit_late_and_look)
    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, FAILS, WORKS) == ["counts", True]
        assert await outcomes(pool, WORKS) == [True]
    assert (home / "calls").read_text() == "rsss"


@on_uvloop
async def test_a_long_control_is_not_waited_for(home, monkeypatch):
    monkeypatch.setattr(verdicts, "MARGIN_S", 0.2)
    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, WORKS) == [True]
        (home / "hangs").touch()
        assert await outcomes(pool, FAILS, FAILS, WORKS) == ["counts", "counts", True]


@on_uvloop
async def test_a_machine_whose_check_fails_ten_times_by_chance_is_hardly_delayed(home, monkeypatch):
    monkeypatch.setenv("FIRST_FAILURES", "10")
    with a_pool(home, is_checked=True) as pool:
        await asyncio.wait_for(pool.has_passed.wait(), 20)
        assert await outcomes(pool, WORKS) == [True]


@pytest.mark.parametrize("code", [FILLS, "raise RuntimeError('write failed: Disk quota exceeded')"])
@on_uvloop
async def test_another_volume_that_is_full_fails_no_structure(tmp_path, code):
    with evaluator_fixtures.a_pool(tmp_path) as pool:
        tries = await evaluator_fixtures.evaluate(pool, *[f"exec({code!r})"] * 3)
    assert not any(each.began for each in tries) and all(each.may_be_at_fault for each in tries)


def test_no_structure_is_in_doubt_while_the_machine_cannot_write(monkeypatch):
    monkeypatch.setattr("tempfile.TemporaryFile", lambda **_: open("/dev/full", "wb"))  # noqa: SIM115
    judged = blame.judge(OSError(28, "full"), Raised(1, "full", "", 0.0))
    assert judged.blames_machine and not judged.may_be_at_fault


@on_uvloop
async def test_checkpoints_go_only_after_a_long_wait_for_the_disk(home, monkeypatch):
    with a_pool(home) as pool:
        assert await outcomes(pool, saves := f"evoring.trial().dir; {FILLS}") == [None] and not pool.ended_trials
        monkeypatch.setattr("evoring.evaluate.workers.outcomes.CHECKPOINTS_PATIENCE_S", 0.0)
        assert await outcomes(pool, saves) == [None]
        await until(lambda: pool.ended_trials)


@pytest.mark.parametrize(("saved_bytes", "is_doubted"), [(100, False), (2 * blame.PROBE_BYTES, True)])
@on_uvloop
async def test_a_disk_that_stays_full_puts_only_large_checkpoints_in_doubt(home, monkeypatch, saved_bytes, is_doubted):
    monkeypatch.setattr("evoring.evaluate.workers.outcomes.CHECKPOINTS_PATIENCE_S", -1.0)
    no_room = "import tempfile; tempfile.TemporaryFile = lambda **_: open('/dev/full', 'wb')"
    saves = f"(evoring.trial().dir / 'a').write_bytes(bytes({saved_bytes}))"
    with a_pool(home) as pool:
        pool.submit([job(0, code=f"{saves}; {no_room}; {FILLS}")])
        (failure,) = await asyncio.wait_for(pool.outputs(), 60)
    assert (failure.began, failure.may_be_at_fault) == (False, is_doubted)


@on_uvloop
async def test_a_peer_that_stops_during_an_outage_leaves_no_failure_to_the_next(home):
    """The worker has left after its failure, and the next has not started, so none can take the failure back."""
    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, WORKS) == [True]
        (home / "raises").touch()
        assert await outcomes(pool, "", "") == [None] * 2
    assert {each.job: each for each in Spool(home / "spool").salvage()}[1].blames_machine


@pytest.mark.parametrize(("is_known", "outcome"), [(True, None), (False, "counts")])
@on_uvloop
async def test_a_failure_that_is_held_at_a_notice_counts_unless_the_slot_knows_of_an_outage(home, is_known, outcome):
    async def give_notice_once_it_is_held():
        while not pool.held_failures():
            await asyncio.sleep(0)
        pool.give_notice(time.monotonic() + 60, is_hurried=False)

    with a_pool(home, is_checked=True) as pool:
        assert await outcomes(pool, WORKS) == [True]
        (home / "raises").touch()
        assert not is_known or await outcomes(pool, "") == [None]
        found, _ = await asyncio.gather(outcomes(pool, FAILS), give_notice_once_it_is_held())
    assert found == [outcome]
