"""`minimize` looks into every module that its caller has imported."""

import subprocess
import sys
from pathlib import Path

from tests.known_issues.verdict import demand, known
from tests.ring.harness import PATIENCE_S

SCRIPT = """
import importlib.util, sys, evoring

spec = importlib.util.find_spec("optional")
spec.loader = importlib.util.LazyLoader(spec.loader)
sys.modules["optional"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules["optional"])
evoring.minimize(lambda x: x, evoring.Float(0, 1), evaluations=4, workers=1)
"""


@known("a look at a lazy module's variables runs it")
def test_a_module_that_has_been_put_off_is_not_run():
    Path("optional.py").write_text("import its_missing_dependency")
    Path("search.py").write_text(SCRIPT)
    done = subprocess.run([sys.executable, "search.py"], capture_output=True, text=True, timeout=PATIENCE_S)
    demand("its_missing_dependency" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr
