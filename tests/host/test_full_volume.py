"""A volume of the problem's own that is full for a while fails no structure, and one that stays full is no hang."""

import errno
import os

from evoring.evaluate import blame
from evoring.evaluate.protocol import Raised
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


def fails(one, id, folders):
    error, raised = OSError(errno.ENOSPC, "full"), Raised(1, "full", "", 0.0)
    return not all(one.judge(id, error, raised, folders).blames_machine for _ in range(blame.TRIES))


def fill(monkeypatch, folder, real=os.statvfs):
    monkeypatch.setattr("os.statvfs", lambda path: FULL if path == str(folder) else real(path))


def test_so_is_the_volume_of_a_temporary_folder_that_is_gone(tmp_path, monkeypatch):
    fill(monkeypatch, tmp_path)
    assert not fails(blame.Blame(), b"id", [str(tmp_path / "gone" / "deeper")])


def test_and_that_of_a_file_that_is_kept_open_for_writing(tmp_path, monkeypatch):
    fill(monkeypatch, tmp_path)
    with (tmp_path / "trace").open("a"):
        assert not fails(blame.Blame(), b"id", [])
    with (tmp_path / "trace").open():
        assert fails(blame.Blame(), b"id", [])


def test_a_volume_that_has_had_room_since_is_waited_for_again(tmp_path, monkeypatch):
    clock, one, folders = [0.0], blame.Blame(), [str(tmp_path)]
    monkeypatch.setattr("time.monotonic", lambda: clock[0])

    def fails_after(seconds, has_room):
        clock[0] += seconds
        fill(monkeypatch, None if has_room else tmp_path)
        one.note_result()
        fill(monkeypatch, tmp_path)
        return fails(one, str(clock).encode(), folders)

    assert not fails_after(0, has_room=False)
    assert fails_after(blame.VOLUME_WAIT_S + 1, has_room=False)
    assert fails_after(1, has_room=True)
    assert not fails_after(blame.OUTAGES_APART_S + 1, has_room=True)
