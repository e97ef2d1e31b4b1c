"""Workers turn large weights and folders into bundles, and give them back to children."""

import contextlib
import math
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.checks.state import Passes
from evoring.evaluate.protocol import DATA
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.limits import INLINE_BYTES
from evoring.model.record import seal
from evoring.peer.orders import WITHDRAWN, Breed
from evoring.system.bundles.format import DRAFT, PINNED, path_of
from tests.host.fixtures.bundles import flip, store
from tests.host.fixtures.evaluator import a_pool, collect, job, parent
from tests.host.support import a_run, on_uvloop, settings, until

LARGE = f"Result(1, b'w' * {INLINE_BYTES + 1})"
FOLDER = "(d := __import__('evoring').trial().dir) and (d / 'model').write_text('trained') and Result(1, files=d)"
READS = "Result(len((parents[0].files / 'model').read_text()))"


async def outcome(pool, code, *parents, bar=-math.inf):
    pool.number = getattr(pool, "number", 0) + 1
    pool.submit([replace(job(pool.number, code, parents, urgent=True), bars=[bar])])
    while not (outputs := [each for each in await pool.outputs() if each.job == pool.number]):
        pass
    return outputs[0]


@contextlib.asynccontextmanager
async def checked_pool(folder, samples=None, seeds=()):
    async with store(folder) as port:
        process = WorkerProcess(settings(), {DATA: str(folder)})
        kept, run = (Passes(), samples or Samples()), a_run(problem=settings())
        check = Check(run, port.network, seeds, lambda *_, **__: None, kept, lambda _: None, False, port)
        with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), folder / "spool", check)) as pool:
            await until(pool.has_passed.is_set)
            yield SimpleNamespace(pool=pool, port=port, check=check)


@on_uvloop
async def test_only_large_weights_that_may_be_kept_are_written(tmp_path):
    with a_pool(tmp_path) as pool:
        assert (await outcome(pool, f"Result(1, bytes({INLINE_BYTES}))")).record.bundle is None
        for code in (LARGE, FOLDER):
            assert (await outcome(pool, code, bar=2.0)).kept == {}
        assert not (tmp_path / "bundles").exists()
        record = (await outcome(pool, LARGE)).record
        assert record.bundle.size == INLINE_BYTES + 1 and len(record.body) < 500


@on_uvloop
async def test_breed_evaluate_and_copies_of_a_parent_get_its_bytes(tmp_path):
    with a_pool(tmp_path) as pool:
        bundle = (await outcome(pool, LARGE)).record.bundle
        record = seal(parent(1).id, b'{"n":1}', (), Result(1), bundle=bundle)
        for made in ("", "__import__('copy').copy", "__import__('copy').deepcopy"):
            code = f"Result(bytes.count({made}(parents[0]).weights, b'w') * (parents[0].files is None))"
            assert (await outcome(pool, code, record)).fitness == [INLINE_BYTES + 1]
        pool.submit([Breed(99, 0, [(record,)])])
        assert b"[%d]" % (INLINE_BYTES + 1) in (await collect(pool, 1))[0].structures[0]


@on_uvloop
async def test_a_child_that_writes_into_its_parent_harms_no_other(tmp_path):
    with a_pool(tmp_path) as pool:
        record = (await outcome(pool, FOLDER)).record
        mode = "Result((parents[0].files / 'model').stat().st_mode & 0o222)"
        writes = "(m := parents[0].files / 'model').chmod(0o600) or Result(m.write_text('x'), files=parents[0].files)"
        assert (await outcome(pool, mode, record)).fitness == [0]
        child = (await outcome(pool, writes, record)).record
        assert [(await outcome(pool, READS, each)).fitness for each in (record, child)] == [[7], [1]]
        assert [path.suffix for path in (tmp_path / "bundles").iterdir()] == [DRAFT, DRAFT]


@pytest.mark.parametrize(
    ("code", "cause"),
    [
        ("Result(1, b'w', files='.')", "either weights or files"),
        ("Result(1, files=3)", "must be the path of a folder"),
        (FOLDER.replace(".write_text('trained') and", ".symlink_to('other') or"), "'model' is a symbolic link"),
    ],
)
@on_uvloop
async def test_unfit_files_fail_even_a_loser(tmp_path, code, cause):
    with a_pool(tmp_path) as pool:
        failure = await outcome(pool, code, bar=2.0)
        assert cause in failure.error and failure.began


@on_uvloop
async def test_a_full_disk_is_not_the_structures_fault(tmp_path):
    with a_pool(tmp_path) as pool:
        fills = "setattr(__import__('sys').modules['evoring.system.bundles.format'], 'SPARE_BYTES', 2**60)"
        failure = await outcome(pool, f"{fills} or {LARGE}")
        assert "no room" in failure.error and not (failure.began or failure.may_be_at_fault)


@pytest.mark.parametrize("harm", [os.unlink, lambda path: flip(path, -1)])
@on_uvloop
async def test_a_lost_parent_gives_no_outcome_even_if_the_error_is_caught(tmp_path, harm):
    async with checked_pool(tmp_path) as peer:
        record = (await outcome(peer.pool, FOLDER)).record
        assert await peer.port.adopt(record.bundle)
        path_of(peer.port.folder, record.bundle.name, PINNED).unlink()
        harm(path_of(peer.port.folder, record.bundle.name))
        assert (await outcome(peer.pool, "Result(parents[0].fitness)", record)).fitness == [1]
        catches = "exec('try: parents[0].files\\nexcept Exception: pass') or Result(0)"
        assert (await outcome(peer.pool, catches, record)).error == WITHDRAWN
        await until(lambda: peer.port.lost == [record.bundle.name])


@on_uvloop
async def test_a_sample_outlasts_its_parent_and_reaches_a_newcomer_and_repeats_leave_nothing(tmp_path):
    async with checked_pool(tmp_path / "a") as peer:
        record = (await outcome(peer.pool, FOLDER)).record
        sample = (await outcome(peer.pool, READS, record)).record, record
        peer.port.discard([record.bundle.name])
        async with checked_pool(tmp_path / "b", seeds=[peer.port.address]) as newcomer:
            for each in (peer, newcomer):
                assert (await each.pool.first_worker.repeat(sample, 0.0)).agrees
                assert (await each.pool.first_worker.repeat((record,), 0.0)).record.bundle
            await until(lambda: not list(tmp_path.rglob(f"*{DRAFT}")))
    async with checked_pool(tmp_path / "c", Samples([(record,)] * 2, [sample])) as without_the_parent:
        assert without_the_parent.check.refusal is None


@on_uvloop
async def test_a_result_that_is_void_because_it_caught_its_end_leaves_no_draft(tmp_path):
    with a_pool(tmp_path) as pool:
        caught = "setattr((e := __import__('evoring')).trial(), '_ending', e.Pruned())"
        assert (await outcome(pool, f"{caught} or {LARGE}")).infeasible
        assert os.listdir(tmp_path / "bundles") == []
