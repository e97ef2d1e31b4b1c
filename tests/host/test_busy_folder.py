"""Every evaluator of a machine watches the project, so what others do there must cost each of them little."""

import os

import pytest

from evoring.evaluate.activity import Activity
from evoring.evaluate.plan import Plan
from evoring.evaluate.tree import Tree
from evoring.model.search import ProblemSettings


def watching(folder, *files):
    plan = Plan(project=os.fsencode(folder), files=dict.fromkeys(files, ""))
    activity = Activity(Tree(ProblemSettings(directory=str(folder)), plan))
    activity._watch_all()
    activity.begin()
    return activity


@pytest.mark.parametrize("comes", ["before", "after", "in two steps"])
def test_the_data_folder_of_another_peer_makes_no_events(tmp_path, comes):
    (tmp_path / "disk-10").mkdir()
    activity = None if comes == "before" else watching(tmp_path)
    (tmp_path / "disk-1/spool").mkdir(parents=True)
    if comes == "in two steps":
        activity.begin()
    (tmp_path / "disk-1/peer.db").touch()
    activity = activity or watching(tmp_path)
    activity.begin()
    activity.begin()

    for name in ("disk-1/peer.db", "disk-1/spool/0", "disk-10/data.csv"):
        (tmp_path / name).write_text("1")
        (tmp_path / name).read_text()

    assert {path for path, _ in activity._watch.events()} == {f"{tmp_path}/disk-10/data.csv"}
    assert {name for _, _, name, _ in activity.own.events()} <= {"data.csv"}
