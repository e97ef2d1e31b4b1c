"""A file that is no input costs no checkpoint, and is in no hash."""

import os

import pytest

from evoring.cli.init import new_run
from evoring.model.files import load_search
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import PROBLEM, a_pool, hold, put, through
from tests.host.test_evaluator import collect
from tests.host.test_trial import job
from tests.ring.harness import write_search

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


def test_the_hash_has_the_scripts_that_may_run_and_no_others(tmp_path):
    search = write_search(tmp_path, problem="noisy = true")
    used = {
        "tools/train.py": "import beside\nfrom net import model\n",
        "tools/beside.py": "",
        "net/__init__.py": "",
        "net/model.py": "from . import layers\n",
        "net/layers.py": "",
        "job.sh": "# then run plot.py\necho see plot.py\npython -m fit\n",
        "fit.py": "",
        "score/__main__.py": "",
        "late.py": "import os\nraise SystemExit(os.system('python -c \"import inline\"'))\n",
        "inline.py": "",
    }
    for name, text in (used | {"plot.py": ""}).items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    with open(tmp_path / "hill.py", "a") as file:
        file.write("""
def train(run):
    '''See "plot.py", and import plot.'''
    run({"plot": 0}, ["python", "tools/train.py"], "sh job.sh", ["python", "-m", "score"], __import__("late"))
    print(f"now run plot.py on {run}")
    raise ValueError("see plot.py")
""")
    assert set(new_run(load_search(search), None).reference.data_files) == used.keys()
