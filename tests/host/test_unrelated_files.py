"""A file that is no input costs no checkpoint, and is in no hash."""

import os

import pytest

from tests.host.fixtures.changing_inputs import PROBLEM, a_pool, hold, put, through
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

LINES = {
    "the script's log": 'os.system("sh train.sh")',
    "a log that it is given": 'os.system("echo 1 >> " + "train.log")',
    "staged data": 'Path("large").read_bytes()',
}


@on_uvloop
@pytest.mark.parametrize(("case", "resumed"), [*((case, 2) for case in LINES), ("other data", 0)])
async def test_checkpoints_outlive_logs_and_copies(tmp_path, case, resumed):
    (tmp_path / "data").mkdir()
    put(tmp_path, 1)
    line = LINES.get(case, LINES["staged data"])
    (tmp_path / "sum.py").write_text(PROBLEM.replace("saved.write_text", f"{line}; saved.write_text"))
    (tmp_path / "train.sh").write_text('echo 1 >> "train.log"\n')
    (tmp_path / "train.log").touch()
    (tmp_path / "large").write_bytes(b"x" * 5_000_000)
    os.utime(tmp_path / "large", (1e9, 1e9))
    hold(tmp_path)
    with a_pool(tmp_path) as pool:
        pool.submit([job(waits=True)])
        await through(tmp_path, 1)
    (tmp_path / "large").write_bytes((b"x" if resumed else b"y") * 5_000_000)
    for step in (2, 3):
        (tmp_path / f"hold-{step}").unlink()
    with a_pool(tmp_path) as pool:
        pool.submit([job(waits=True)])
        (output,) = await collect(pool, 1)
    assert output.record.open().metrics["resumed"] == resumed
