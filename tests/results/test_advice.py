"""What `init` advises a user to declare."""

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.launch.creation import create_run
from evoring.model.files import load_search
from evoring.results.reference import with_reference
from tests.ring.harness import write_search

LOOKS_FOR_PLUGINS = """
import importlib.metadata, os, sys
sys.path.append("{0}/editable")
importlib.metadata.entry_points()  # as importing torch does
os.listdir("{0}/site-packages")
"""


def test_the_folder_of_installed_packages_is_no_input(tmp_path):
    search, said = write_search(tmp_path / "project"), []
    for folder in ("editable", "site-packages"):
        (tmp_path / folder / "package").mkdir(parents=True)
    with (tmp_path / "project" / "hill.py").open("a") as problem:
        problem.write(LOOKS_FOR_PLUGINS.format(tmp_path))
    with_reference(with_snapshot(create_run(load_search(search), 1, {})), said.append)
    assert said and not [line for line in said if "`inputs" in line]
