"""What private folders and declared inputs do not prevent."""

import os
import tempfile

import pytest

from tests.host.support import on_uvloop
from tests.host.test_other_data import put
from tests.host.test_private_folders import a_pool, scores
from tests.host.test_snapshot import FROM_AFAR, UNSEEN, score_after_an_edit_among_many_files
from tests.known_issues.verdict import demand, known


@pytest.fixture
def home(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


@known("inotify shows no edit that another machine makes, and Python does not see which files a program opens")
@on_uvloop
async def test_an_edit_over_nfs_of_one_of_many_files_that_a_program_reads_is_in_no_score(home):
    score = await score_after_an_edit_among_many_files(home, UNSEEN, FROM_AFAR)
    demand("data/0" in score, f"it scored {score}")


@known("without a mount, only a link can stand for data that is not copied")
@pytest.mark.parametrize(("data", "test"), [("data", "-type f"), ("../data", "-name a")])
@on_uvloop
async def test_a_program_that_skips_links_finds_declared_files(home, data, test):
    put(home / data / "a", "1")
    with a_pool(home, inputs=(data,)) as pool:
        (found,) = await scores(pool, f"shell('find {data} {test} | wc -l')")
    demand(found == 1, f"it found {found} files")


@known("the kernel renames nothing across file systems")
@on_uvloop
async def test_native_code_renames_a_draft_into_an_output_on_another_file_system(home, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if os.stat(other).st_dev == home.stat().st_dev:
            pytest.skip("the test's own folder is in shared memory too")
        monkeypatch.setattr(tempfile, "tempdir", other)
        with a_pool(home, outputs=("out/",)) as pool:
            (status,) = await scores(pool, "shell('touch x'), __import__('ctypes').CDLL(None).rename(b'x', b'out/x')")
    demand(status == 0, "the rename failed")
