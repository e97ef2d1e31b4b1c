"""A noisy run is held to the undeclared data that Python reads, wherever that lies and whenever it changes."""

import shutil
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.evaluate.watch.names import is_checkpoint
from tests.host.fixtures.other_data import PROBLEM, SUM, a_machine, a_noisy_run, put
from tests.host.support import on_uvloop


@on_uvloop
@pytest.mark.parametrize("change", ["added", "missing", "added while it runs", "another kind added"])
async def test_a_listed_folder_must_have_the_same_files(tmp_path, change):
    for name in ("a.csv", "b.csv"):
        put(tmp_path / "data" / name, "1")
    run = await a_noisy_run(home := tmp_path / "project", SUM.format("../data"))
    if change == "missing":
        (tmp_path / "data" / "b.csv").unlink()
    elif change != "added while it runs":
        put(tmp_path / "data" / ("c.csv" if change == "added" else "notes.txt"), "1")
    with a_machine(run, home) as evaluate:
        if change == "added while it runs":
            assert await evaluate() == 2
            put(tmp_path / "data" / "c.csv", "1")
        outcome = await evaluate()
    assert outcome == 2 if change == "another kind added" else "../data/*.csv" in str(outcome)


@on_uvloop
async def test_a_listed_folder_that_the_problem_adds_to_is_no_input(tmp_path):
    put(tmp_path / "cache" / "a.csv", "1")
    run = await a_noisy_run(
        tmp_path, f'{SUM.format("cache")} * Path(f"cache/{{os.urandom(8).hex()}}.csv").write_text("0")'
    )
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]


@on_uvloop
async def test_a_file_is_noted_though_its_first_reader_also_finds_another_touched(tmp_path):
    for name in ("usual", "rare"):
        put(tmp_path / name, "1")
    run = await a_noisy_run(tmp_path, 'open("usual").read() + open(structure.get("file", "usual")).read()')
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 11
        put(tmp_path / "usual", "1")
        assert await evaluate(file="rare") == 11
        put(tmp_path / "rare", "2")
        assert "differs in rare" in str(await evaluate(file="rare"))


@on_uvloop
async def test_data_in_memory_is_compared(tmp_path, request):
    folder = Path(tempfile.mkdtemp(dir="/dev/shm"))
    request.addfinalizer(lambda: shutil.rmtree(folder))
    put(folder / "a.csv", "1")
    run = await a_noisy_run(home := tmp_path / "project", SUM.format(folder))
    put(folder / "a.csv", "2")
    with a_machine(run, home) as evaluate:
        assert "a.csv" in str(await evaluate())


@on_uvloop
async def test_two_files_that_are_swapped_are_refused(tmp_path):
    put(tmp_path / "a", "1"), put(tmp_path / "b", "2")
    run = await a_noisy_run(tmp_path, 'Path("a").read_text() + Path("b").read_text()')
    put(tmp_path / "a", "2"), put(tmp_path / "b", "1")
    with a_machine(run, tmp_path) as evaluate:
        assert "It differs in a, b." in str(await evaluate())


@on_uvloop
async def test_a_refusal_names_the_source_that_was_edited(tmp_path):
    run = await a_noisy_run(tmp_path, "1")
    (tmp_path / "hill.py").write_text(PROBLEM.format(value="22", loading="pass"))
    with a_machine(run, tmp_path) as evaluate:
        assert "It differs in hill.py." in str(await evaluate())


@on_uvloop
async def test_a_worker_that_loaded_other_data_than_is_there_now_is_refused(tmp_path):
    put(tmp_path / "a", "1")
    run = await a_noisy_run(tmp_path, "self.value", 'self.value = Path("a").read_text()')
    put(tmp_path / "a", "2")
    with a_machine(run, tmp_path, lambda: put(tmp_path / "a", "1")) as evaluate:
        assert "It differs in a." in str(await evaluate())


@on_uvloop
async def test_a_named_file_that_only_some_structures_have_written_stops_nobody(tmp_path):
    put(tmp_path / "a", "1")
    run = await a_noisy_run(tmp_path, '"rare" in structure and os.system("echo 1 >> " + "a")')
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate(**each) for each in ({}, {}, {}, {"rare": 1}, {})] == [0] * 5


@on_uvloop
async def test_a_file_that_the_run_file_calls_an_output_may_differ(tmp_path):
    put(tmp_path / "a", "1")
    run = await a_noisy_run(tmp_path, 'Path("a").read_text()')
    put(tmp_path / "a", "2")
    with a_machine(run, tmp_path) as evaluate:
        assert "add its name to `outputs`" in str(await evaluate())
    with a_machine(replace(run, reference=replace(run.reference, outputs=("a",))), tmp_path) as evaluate:
        assert await evaluate() == 2
        put(tmp_path / "a", "3")
        assert await evaluate() == 3


@on_uvloop
async def test_a_cache_that_is_listed_mapped_and_touched_stops_nobody(tmp_path):
    put(tmp_path / "cache" / "a.bin", "1")
    loading = '(path,) = glob.glob("cache/*"); self.file = open(path); os.utime(path); self.calls = iter(range(9))'
    run = await a_noisy_run(tmp_path, "next(self.calls)", loading)
    with a_machine(run, tmp_path) as evaluate:
        assert [await evaluate() for _ in range(2)] == [0, 1]


@on_uvloop
async def test_data_that_is_copied_again_costs_a_slow_run_no_test(tmp_path):
    put(tmp_path / "a", "1")
    run = await a_noisy_run(tmp_path, 'Path("a").read_text() + str(int("EVORING_CHECK" in os.environ))')
    run = replace(run, problem=replace(run.problem, noisy=False), reference=replace(run.reference, seconds=11.0))
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 10  # a test would give another score
        put(tmp_path / "a", "1")
        assert await evaluate(n=2) == 10


def test_checkpoints_behind_a_link_are_no_data(tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to(tmp_path / "real")
    monkeypatch.setenv("EVORING_TRIALS", str(tmp_path / "link"))
    assert is_checkpoint(str(tmp_path / "real" / "state")) and not is_checkpoint(str(tmp_path / "data"))


@on_uvloop
@pytest.mark.parametrize(
    ("value", "loading"),
    [
        ('os.popen("cat " + "a").read()', "pass"),
        ('os.popen("sh run.sh").read()', "pass"),
        ("self.data[:]", 'self.data = mmap.mmap(os.open("a", os.O_RDONLY), 0, access=mmap.ACCESS_READ)'),
    ],
    ids=["command", "script", "mapped"],
)
async def test_a_named_or_mapped_file_that_changes_under_a_worker_stops_it(tmp_path, value, loading):
    put(tmp_path / "a", "1"), put(tmp_path / "run.sh", 'cat "a"')
    (tmp_path / "a").chmod(0o644 if "mmap" in loading else 0o444)  # or it might be an output
    with a_machine(await a_noisy_run(tmp_path, value, loading), tmp_path) as evaluate:
        assert [await evaluate() for _ in range(3)] == [1, 1, 1]
        (tmp_path / "a").chmod(0o644), put(tmp_path / "a", "2")
        assert "It differs in a." in str(await evaluate())


@on_uvloop
async def test_a_hidden_folder_of_the_project_is_compared(tmp_path):
    put(tmp_path / ".data" / "a.csv", "1")
    run = await a_noisy_run(tmp_path, SUM.format(".data"))
    put(tmp_path / ".data" / "a.csv", "2")
    with a_machine(run, tmp_path) as evaluate:
        assert "It differs in .data/a.csv." in str(await evaluate())


@on_uvloop
@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(("pattern", "is_read"), [("**/*.csv", True), ("[ab]/*.csv", False)])
async def test_a_new_subfolder_counts_if_it_is_read(tmp_path, pattern, is_read, is_running):
    put(tmp_path / "data" / "a" / "1.csv", "1")
    run = await a_noisy_run(tmp_path, SUM.format("data").replace("*.csv", pattern))
    if not is_running:
        put(tmp_path / "data" / "c" / "1.csv", "1")
    with a_machine(run, tmp_path) as evaluate:
        if is_running:
            assert await evaluate() == 1
            put(tmp_path / "data" / "c" / "1.csv", "1")
        outcome = await evaluate()
    assert "It differs in data/*(subfolders)." in str(outcome) if is_read else outcome == 1


@on_uvloop
async def test_a_program_that_its_script_builds_and_a_file_that_it_only_speaks_of_stop_nobody(tmp_path):
    put(tmp_path / "sim", "#!/bin/sh\necho 1"), (tmp_path / "sim").chmod(0o755), put(tmp_path / "plot.py", "1")
    put(tmp_path / "run.sh", "# then plot.py\necho see plot.py >&2\nprintf ' ' >> sim\n./sim")
    with a_machine(await a_noisy_run(tmp_path, 'os.popen("sh run.sh").read()'), tmp_path) as evaluate:
        assert await evaluate() == 1
        put(tmp_path / "plot.py", "2")
        assert [await evaluate() for _ in range(2)] == [1, 1]


@on_uvloop
async def test_a_new_machine_that_does_without_a_known_file_is_refused(tmp_path):
    put(tmp_path / "gain", "1")
    run = await a_noisy_run(tmp_path, 'os.path.exists("gain") and Path("gain").read_text()')
    (tmp_path / "gain").unlink()
    with a_machine(run, tmp_path) as evaluate:
        assert "it lacks gain" in str(await evaluate())
    put(tmp_path / "gain", "1")
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1


@on_uvloop
@pytest.mark.parametrize("instead", ['Path("gain").write_text("1")', 'Path("moved").read_text()'])
async def test_a_new_machine_may_make_a_known_file_or_have_it_elsewhere(tmp_path, instead):
    put(tmp_path / "gain", "1")
    run = await a_noisy_run(tmp_path, f'Path("gain").read_text() if os.path.exists("gain") else {instead}')
    (tmp_path / "gain").rename(tmp_path / "moved")
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1


@on_uvloop
async def test_a_new_machine_needs_no_temporary_file_of_an_earlier_load(tmp_path):
    loading = 'self.own = __import__("tempfile").NamedTemporaryFile(suffix=".npy", dir=".")'
    run = await a_noisy_run(tmp_path, "Path(self.own.name).read_text() or 1", loading)
    (name,) = run.reference.files
    (tmp_path / name).unlink(missing_ok=True)
    with a_machine(run, tmp_path) as evaluate:
        assert await evaluate() == 1
