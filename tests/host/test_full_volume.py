"""A volume of the problem's own that is full for a while fails no structure, and one that stays full is no hang."""

import errno
import os

from evoring.host.evaluator import blame
from evoring.host.evaluator.protocol import Raised
from tests.host.support import on_uvloop
from tests.host.test_evaluator import a_pool, evaluate

FULL = os.statvfs_result((4096, 4096, 1000, 0, 0, 100, 50, 50, 0, 255))


@on_uvloop
async def test_the_volume_that_an_evaluation_wrote_to_is_waited_for(tmp_path):
    """The worker is made to see no room in /dev, and only there."""
    seen = f"lambda path, real=os.statvfs: os.statvfs_result({tuple(FULL)}) if path == '/dev' else real(path)"
    fills = f"exec({f'import os; os.statvfs = {seen}'!r}, {{}}) or open('/dev/full', 'wb', 0).write(b'x')"
    with a_pool(tmp_path) as pool:
        tries = await evaluate(pool, *[fills] * (blame.TRIES + 1))
    assert all(os.strerror(errno.ENOSPC) in each.error and not each.began for each in tries)


def test_all_structures_share_one_wait_until_the_next_outage(monkeypatch):
    clock, one = [0.0], blame.Blame()
    monkeypatch.setattr("os.statvfs", lambda folder: FULL)
    monkeypatch.setattr("time.monotonic", lambda: clock[0])

    def fails(id):
        error, raised = OSError(errno.ENOSPC, "full"), Raised(1, "full", "", 0.0)
        return not all(one.judge(id, error, raised, ["/models"]).blames_machine for _ in range(blame.TRIES))

    assert not fails(b"first")
    clock[0] += blame.VOLUME_WAIT_S
    assert fails(b"first") and fails(b"second")
    clock[0] += blame.VOLUME_WAIT_EVERY_S
    assert not fails(b"third")
