"""Data is compared though it is read through a cache, in several goes, or while it is being copied."""

import pytest

from tests.host.fixtures.other_data import a_machine, a_noisy_run, put
from tests.host.fixtures.outputs_beside_data import COUNTED, COUNTER
from tests.host.support import on_uvloop

GLOB = 'sum(float(Path(each).read_text()) for each in glob.glob("data/{}_*.csv"))'
TWO_GLOBS = f"{GLOB.format('val')} + {GLOB.format('train')}"
ONE_FIRST = f'float(Path("data", "val_1.csv").read_text()) + {GLOB.format("train")}'


@pytest.fixture
def data(tmp_path):
    for name in ("train_1.csv", "val_1.csv"):
        put(tmp_path / "data" / name, "1")
    return tmp_path / "data"


@on_uvloop
async def test_a_file_that_is_added_to_a_folder_read_through_a_cache_stops_a_noisy_run(tmp_path, data):
    loading = "import functools; self.load = functools.cache(lambda path: float(Path(path).read_text()))"
    run = await a_noisy_run(tmp_path, 'sum(map(self.load, glob.glob("data/*.csv")))', loading)
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [2, 2, 2]
        put(data / "train_2.csv", "1")
        assert "data/*.csv" in str(await evaluate())


@pytest.mark.parametrize("reads", [TWO_GLOBS, ONE_FIRST], ids=["two globs", "one file first"])
@on_uvloop
async def test_a_folder_that_is_read_whole_in_two_goes_is_compared(tmp_path, data, reads):
    run = await a_noisy_run(tmp_path, "self.total", f"self.total = {reads}")
    put(data / "train_2.csv", "1")
    with a_machine(run, tmp_path) as evaluate:
        assert "data/*.csv" in str(await evaluate())


@on_uvloop
async def test_reports_in_a_folder_that_is_read_in_two_goes_set_off_no_checks(tmp_path, data):
    reports = '"n" in structure and os.system("echo > data/report_$$.csv")'
    run = await a_noisy_run(tmp_path, f"{TWO_GLOBS} + ({reports}) + {COUNTED}", COUNTER)
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate(n=n) for n in range(4)] == [2, 3, 4, 5]


@on_uvloop
async def test_data_that_was_still_being_copied_is_refused(tmp_path):
    (tmp_path / "a").write_text("12")
    half_copied = 'os.system("if [ -e copying ]; then rm copying; printf 1 > a; fi")'
    run = await a_noisy_run(tmp_path, "self.value", f'{half_copied}; self.value = Path("a").read_text()')
    (tmp_path / "copying").touch()
    with a_machine(run, tmp_path, lambda: put(tmp_path / "a", "12")) as evaluate:
        assert "It differs in a." in str(await evaluate())
