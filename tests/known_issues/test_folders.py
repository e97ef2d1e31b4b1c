"""What private folders and declared inputs do not prevent."""

import pytest

from tests.host.support import on_uvloop
from tests.host.test_private_folders import a_pool, scores
from tests.host.test_snapshot import score_after_an_edit_among_many_files
from tests.known_issues.verdict import demand, known


@pytest.fixture
def home(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


@known("files stay after an evaluation that succeeds, since they may be caches")
@on_uvloop
async def test_an_evaluation_does_not_find_the_output_of_the_last(home):
    with a_pool(home) as pool:
        _, is_found = await scores(pool, "shell('echo 1 | tee out.txt')", "os.path.exists('out.txt')")
    demand(not is_found, "it found out.txt")


@known("Python does not see which declared files a program opens")
@on_uvloop
async def test_an_edit_of_one_of_many_files_that_a_program_reads_is_in_no_score(home):
    score = await score_after_an_edit_among_many_files(home, 'os.popen("cat ../dat?/0").read()')
    demand("data/0" in score, f"it scored {score}")


@known("a large declared folder is a link until Python lists the folder above it")
@on_uvloop
async def test_a_program_walks_into_a_large_declared_folder(home):
    (home / "data/big").mkdir(parents=True)
    for number in range(1001):
        (home / f"data/big/{number}.csv").touch()
    with a_pool(home, inputs=("data/big",)) as pool:
        (found,) = await scores(pool, "shell('find data -name *.csv | wc -l')")
    demand(found == 1001, f"it found {found} files")
