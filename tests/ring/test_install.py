"""An installed evoring, away from its checkout, runs the main job, serves its dashboard and simulates."""

import os
import re
import shutil
import subprocess
import sys
import sysconfig
import urllib.request
from http.cookiejar import CookieJar
from pathlib import Path

import pytest

from evoring.launch.folder import RingFolder
from tests.ring.fixtures.install import pip
from tests.ring.harness import Launcher, until

CHECKOUT = Path(__file__).parents[2]


@pytest.mark.usefixtures("package_index")
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_an_install_runs_the_pitch_search_outside_the_checkout(tmp_path, monkeypatch, source):
    """The source "git" has pip build its wheel from a fresh clone, which lacks whatever was never committed."""
    (programs := tmp_path / "programs").mkdir()  # of a machine with no compiler
    (programs / "git").symlink_to(shutil.which("git"))
    usual_path = os.environ["PATH"]
    monkeypatch.setenv("PATH", str(programs))
    if source == "wheel":
        pip("wheel", "--no-deps", "--wheel-dir", tmp_path, CHECKOUT)
        (package,) = tmp_path.glob("*.whl")
    elif (CHECKOUT / ".git").exists():
        package = f"git+{CHECKOUT.as_uri()}"
    else:
        pytest.skip("this is not a git checkout")
    venv = tmp_path / "venv"
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", venv], check=True)
    pip("--python", venv / "bin/python", "install", "--no-deps", package)
    monkeypatch.setenv("PATH", usual_path)
    # The dependencies are borrowed. Python reads no .pth file there, so the checkout's own install stays unseen.
    (installed,) = venv.glob("lib/*/site-packages")
    (installed / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    found = subprocess.check_output([venv / "bin/python", "-c", "import evoring; print(evoring.__file__)"], text=True)
    assert Path(found.strip()).is_relative_to(installed)

    if source == "git":
        listing = ["git", "ls-tree", "-r", "--name-only", "HEAD:src"]
        committed = subprocess.check_output(listing, cwd=CHECKOUT, text=True).splitlines()
        assert committed and [name for name in committed if not (installed / name).is_file()] == []
    assert os.access(venv / "share/evoring/deploy/spot.sh", os.X_OK)
    (metadata,) = installed.glob("evoring-*.dist-info/METADATA")
    for library in ("matplotlib", "onnx", "polars"):
        assert re.search(rf"^Requires-Dist: {library}\b.*extra == .pitch.$", metadata.read_text(), re.MULTILINE)
    for scenarios in (["calm", "--peers", "3"], ["--random", "1", "--seed", "1", "--peers", "2"]):
        subprocess.run([venv / "bin/evoring", "simulate", *scenarios], check=True)

    Path("search.toml").write_text(
        "[problem.options]\nflights = 3\n[islands]\npopulation = 2\n[stop]\nevaluations = 20"
    )
    command = [venv / "bin/evoring", "run", "search.toml", "--peers", "2", "--dir", "ring", "--keep-serving"]
    launcher = Launcher(command, RingFolder(tmp_path / "ring"), tmp_path / "output")
    try:
        link = until(lambda: re.search(r"Serving until Ctrl-C: (\S+)", launcher.output), "the finish")[1]
        assert "The best candidate" in launcher.output
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(CookieJar())
        browser = urllib.request.build_opener(*handlers)
        page = browser.open(link).read().decode()
        assert "<title>" in page
        folder = installed / "evoring/web/dashboard"
        parts = [folder / "style.css", *folder.glob("*.js")]
        assert [path.name for path in parts if path.read_text() not in page] == ["report.js"]
        subprocess.run([venv / "bin/evoring", "report", "--dir", "ring", "--out", "report.html"], check=True)
        assert (folder / "report.js").read_text() in Path("report.html").read_text()
    finally:
        launcher.kill()
        launcher.kill_peers()
