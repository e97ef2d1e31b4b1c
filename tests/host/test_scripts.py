"""What a Python script of the problem uses counts, and so does hidden data that the user's own code chooses."""

import pytest

from tests.host.fixtures.changing_inputs import PROBLEM, a_pool
from tests.host.fixtures.other_data import SUM, a_machine, a_noisy_run, put
from tests.host.fixtures.trial import job
from tests.host.fixtures.wrong_data import READS, home, resumed  # noqa: F401
from tests.host.support import on_uvloop, until

TRAIN = 'os.popen(os.sys.executable + " -B " + "train.py").read()'


@on_uvloop
@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("script", "name"),
    [
        ("import model", "model.py"),
        ("exec(open('../data/a').read())", "../data/a"),
        ("exec(open('../.cache/a').read())", "../.cache/a"),
    ],
)
async def test_a_file_that_only_a_python_script_uses_is_compared(tmp_path, script, name, is_running):
    project = tmp_path / "project"
    put(project / "train.py", script), put(project / name, "print(1)")
    run = await a_noisy_run(project, TRAIN)
    if not is_running:
        put(project / name, "print(2)")
    with a_machine(run, project) as evaluate:
        if is_running:
            assert await evaluate() == 1
            put(project / name, "print(2)")
        assert f"It differs in {name}." in str(await evaluate())


@on_uvloop
async def test_a_file_that_a_script_rewrites_or_leaves_alone_stops_nobody(tmp_path):
    put(tmp_path / "train.py", "calls = open('calls').read(); open('calls', 'w').write(calls + '.'); print(1)")
    put(tmp_path / "calls", "."), put(tmp_path / "plot.py", "1")
    with a_machine(await a_noisy_run(tmp_path, TRAIN), tmp_path) as evaluate:
        for call in range(3):
            assert await evaluate() == 1
            put(tmp_path / "plot.py", str(call))


@on_uvloop
async def test_a_script_keeps_its_own_sitecustomize(tmp_path, monkeypatch):
    put(tmp_path / "site" / "sitecustomize.py", "VALUE = 7")
    put(tmp_path / "train.py", "import sys; print(sys.modules['sitecustomize'].VALUE)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=":")
    with a_machine(await a_noisy_run(tmp_path, TRAIN), tmp_path) as evaluate:
        assert await evaluate() == 7


@on_uvloop
async def test_checkpoints_are_held_to_what_a_script_reads_before_any_report(home):  # noqa: F811
    put(home / "train.py", "print(open('data/value').read())")
    (home / "sum.py").write_text(PROBLEM.replace(READS, TRAIN))
    put(home / "data" / "value", "5")
    with a_pool(home) as pool:
        pool.submit([job(waits=True)])
        await until(
            lambda: (home / "at-1").exists() and any("data/value" in each.read_text() for each in entries(home))
        )
    (home / "at-1").rmdir()
    put(home / "data" / "value", "1")
    assert await resumed(home) == (3, 0)


def entries(folder):
    return folder.rglob("inputs")


@on_uvloop
@pytest.mark.parametrize("value", [SUM.format("../.cache/data"), '__import__("numpy").loadtxt("../.cache/data/a.csv")'])
async def test_data_in_a_hidden_folder_outside_the_project_is_compared(tmp_path, value):
    put(tmp_path / ".cache" / "data" / "a.csv", "1")
    run = await a_noisy_run(project := tmp_path / "project", value)
    put(tmp_path / ".cache" / "data" / "a.csv", "2")
    with a_machine(run, project) as evaluate:
        assert "a.csv" in str(await evaluate())
