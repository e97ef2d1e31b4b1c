"""A backup that is copied over a folder must not meet that folder's newer log."""

import shutil

from tests.host.fixtures.disk import a_disk, after_a_kill, create, put
from tests.host.support import on_uvloop


@on_uvloop
async def test_a_backup_that_is_copied_over_a_crashed_folder_is_whole(tmp_path):
    (data := tmp_path / "data").mkdir()
    async with a_disk(data) as disk:
        await disk.write(create)
        for n in range(50):
            await disk.write(put(n, 3000))
    backup = shutil.copytree(data, tmp_path / "backup")
    async with a_disk(data) as disk:
        await disk.write(lambda connection: connection.execute("DELETE FROM t WHERE n < 25"))
        await disk.write(put(50, 50_000))
        await disk.write(put(51, 50_000))
    async with a_disk(data) as disk:
        await disk.write(put(52))
        crashed = shutil.copytree(data, tmp_path / "crashed")
    shutil.copytree(backup, crashed, dirs_exist_ok=True)
    assert after_a_kill(crashed) == list(range(50))
