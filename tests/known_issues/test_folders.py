"""What private folders and declared inputs do not prevent."""

import os
import tempfile

import pytest

from tests.host.support import on_uvloop
from tests.host.test_other_data import put
from tests.host.test_private_folders import ALONE, a_pool, kept, scores
from tests.host.test_snapshot import edit_from_afar, score_after_an_edit_among_many_files
from tests.known_issues.verdict import demand, known

MAPS_AND_SERVES = """
import mmap, os
data = mmap.mmap(os.open("../data/0", os.O_RDONLY), 0, access=mmap.ACCESS_READ)
while os.read(0, 1):
    os.write(1, data[:1])
"""


@pytest.fixture
def home(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


@known("without a mount, only a link can stand for data that is not copied")
@pytest.mark.parametrize("command", ["command -p find data -type f", "find . -name a -size -2c"])
@on_uvloop
async def test_any_program_that_skips_links_finds_declared_files(home, command):
    put(home / "data/a", "1")
    with a_pool(home, inputs=("data",)) as pool:
        (found,) = await scores(pool, f"shell('{command} | wc -l')")
    demand(found == 1, f"it found {found} files")


@known("the kernel does not say whether a program appends to a file or begins it anew")
@on_uvloop
async def test_an_undeclared_log_that_a_program_opens_itself_loses_no_line(home):
    with a_pool(home) as pool:
        await scores(pool, *(f"shell('printf {x} | dd of=log oflag=append conv=notrunc'), 0" for x in range(3)))
    demand(kept(home, "log") == ["012"], f"it kept {kept(home, 'log')}")


@known("reading a mapping makes no event, and only the evaluator's own mappings are known")
@on_uvloop
async def test_an_edit_from_afar_of_a_file_that_a_lasting_program_has_mapped_is_in_no_score(home):
    put(home / "maps.py", MAPS_AND_SERVES)
    start = "self.p = __import__('subprocess').Popen([os.sys.executable, 'maps.py'], stdin=-1, stdout=-1, bufsize=0)"
    read = "(self.p.stdin.write(b'?'), self.p.stdout.read(1))[1]"
    loading = f"{start}; {read}"
    score = await score_after_an_edit_among_many_files(home, read, loading, lambda: edit_from_afar(home))
    demand("data/0" in score, f"it scored {score}")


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


@known("no event tells of a program that looked for a cleared file, so only a new worker is safe")
@pytest.mark.parametrize("command", ["touch out run_{}.txt", "mkdir {0}; touch {0}/out", "mktemp -p ."])
@on_uvloop
async def test_a_programs_files_with_new_names_cost_no_worker(home, command):
    with a_pool(home, ALONE) as pool:
        pids = await scores(pool, *(f"shell('{command.format(x)}'), os.getpid()" for x in range(4)))
    demand(len(set(pids)) == 1, f"it took the workers {pids}")
