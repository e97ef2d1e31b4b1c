"""What works without the extra evoring[pitch], and what the rest says."""

import json
import os
import subprocess
import sys

import pytest

from tests.pitch.support import write_logs
from tests.ring.harness import evoring

EXTRA = ["matplotlib", "onnx", "onnxruntime", "polars"]


@pytest.fixture
def plain(tmp_path):
    """Runs a command as if the extra were not installed."""
    (tmp_path / "sitecustomize.py").write_text(f"import sys; sys.modules.update(dict.fromkeys({EXTRA}))")
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    return lambda *arguments, code=0: evoring(*arguments, code=code, cwd=tmp_path, env=environment)


def test_a_plain_install_searches_and_exports_all_but_onnx(plain, tmp_path):
    (tmp_path / "search.toml").write_text("[problem.options]\nflights = 3\n[stop]\nevaluations = 3\n")
    plain("run", "search.toml", "--peers", 1, "--dir", "ring")
    assert "network.onnx needs onnx" in plain("export", "--dir", "ring", "--top", 1).stderr
    assert (tmp_path / "export" / "average" / "network.npz").exists()
    assert json.loads((tmp_path / "export" / "export.json").read_text())["average"]["members"]
    assert (tmp_path / "export" / "1" / "network.npz").exists()


@pytest.mark.parametrize(
    "command", ["data check logs", "predict export logs/f0.csv", "plot --dir ring", "init search.toml --peers 3"]
)
def test_a_command_that_needs_the_extra_says_how_to_get_it(plain, tmp_path, command):
    write_logs(tmp_path / "logs")
    (tmp_path / "search.toml").write_text('[problem.options]\ndata = "logs"\n')
    message = plain(*command.split(), code=2).stderr
    assert "evoring[pitch]" in message
    assert "-m pip install '.[pitch]'" in message


def test_writing_onnx_does_not_load_onnxruntime(tmp_path):
    program = f"""
import pathlib, sys
from evoring.pitch.net.portable import write_onnx
from tests.pitch.support import network
write_onnx(network("stacked"), pathlib.Path({str(tmp_path)!r}, "net.onnx"))
assert "onnxruntime" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", program], check=True)
