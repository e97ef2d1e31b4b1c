"""A new folder is listed while its writer goes on, and the events that follow tell of the same write."""

import os
from types import SimpleNamespace

import pytest

from evoring.evaluate.activity import Activity
from evoring.evaluate.tree import Tree
from evoring.model.search import ProblemSettings


@pytest.fixture
def activity(tmp_path):
    plan = SimpleNamespace(project=os.fsencode(tmp_path), files={})
    activity = Activity(Tree(ProblemSettings("made:Made", directory=str(tmp_path)), plan))
    activity.begin()
    (tmp_path / "new").mkdir()
    yield activity
    activity._watch.close()


def test_a_write_that_is_under_way_is_no_second_one(tmp_path, activity):
    with (file := tmp_path / "new/w").open("w") as writer:
        activity.so_far()
        writer.write("1")
    assert not activity.so_far()["new/w"].may_be_a_clash
    file.write_text("2")
    assert activity.so_far()["new/w"].may_be_a_clash


@pytest.mark.parametrize("name", ["new/w", "new/1/w"])
def test_nor_is_one_between_the_watch_and_the_listing(tmp_path, activity, name):
    def add_and_write(path, add=activity._add):
        add(path)
        if not (file := tmp_path / name).exists():
            file.parent.mkdir(exist_ok=True)
            file.write_text("1")

    activity._add = add_and_write
    activity.so_far()
    assert not activity.so_far()[name].may_be_a_clash
