"""A module that is imported lazily stays unloaded until the user's code needs it."""

import os
import subprocess
import sys

from tests.optimize.fixtures.lazy_modules import SCRIPT


def test_minimize_runs_no_module_that_lacks_an_optional_dependency(tmp_path):
    (site := tmp_path / "site-packages").mkdir(), (project := tmp_path / "project").mkdir()
    for file in (site / "gpu.py", project / "plots.py"):
        file.write_text("import not_installed")
    (project / "tune.py").write_text(SCRIPT)
    variables = os.environ | {"PYTHONPATH": str(site)}
    done = subprocess.run([sys.executable, "tune.py"], cwd=project, env=variables, capture_output=True, timeout=100)
    assert done.returncode == 0, done.stderr.decode()
    assert int(done.stdout) >= 8
