"""Changes to the project that reach a score unnoticed: journal/bugs/real-folder-misses-some-changes.md."""

import subprocess

import pytest

from tests.host.support import on_uvloop
from tests.host.test_other_data import a_machine, put
from tests.host.test_snapshot import a_noisy_run
from tests.host.test_working_folder import home  # noqa: F401
from tests.known_issues.verdict import demand, known

RUN = "__import__('subprocess').check_output"
CHANGES = {
    "a switched link": ("Path('data/k.csv').read_text()", "ln -sfn v2 data"),
    "a removed module": (
        "sum(__import__('importlib').import_module('terms.' + each.stem).K for each in Path('terms').glob('*.py'))",
        "rm terms/penalty.py",
    ),
    "quoted source": (f"{RUN}([__import__('sys').executable, 'train.py'])", "sed -i s/1/1000/ model.py"),
}


@known("the watch on the project does not tie that change to what the problem reads")
@pytest.mark.parametrize("kind", CHANGES)
@on_uvloop
async def test_a_change_to_the_project_is_in_no_score(home, kind):  # noqa: F811
    files = {"v1/k.csv": "1", "v2/k.csv": "1000"}
    files |= {"terms/gain.py": "K = 1000", "terms/penalty.py": "K = -999", "model.py": "def k():\n    return 1\n"}
    files["train.py"] = "import inspect, model\nexec(inspect.getsource(model.k))\nprint(k())\n"
    for name, text in files.items():
        put(home / name, text)
    subprocess.run("rm -rf data && ln -s v1 data", shell=True, cwd=home, check=True)
    value, change = CHANGES[kind]
    with a_machine(await a_noisy_run(home, value), home) as evaluate:
        assert await evaluate() == 1
        subprocess.run(change, shell=True, cwd=home, check=True)
        demand((found := await evaluate()) != 1000, found)
