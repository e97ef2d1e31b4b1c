"""Every evaluator of a machine watches the project, so what others do there must cost each of them little."""

import os
import random
import shutil
from contextlib import closing
from unittest.mock import Mock, call

import pytest

from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.activity import Activity
from evoring.evaluate.watch.inotify import CLOSED_AFTER_WRITING, MODIFIED, READ, Watch
from evoring.evaluate.watch.tree import Tree
from evoring.model.search import ProblemSettings


@pytest.fixture
def watching(request):
    def watch(folder, *files):
        plan = Plan(project=os.fsencode(folder), files=dict.fromkeys(files, ""))
        activity = Activity(Tree(ProblemSettings(directory=str(folder)), plan))
        request.addfinalizer(activity._watch.close)
        if activity.own._descriptor >= 0:
            request.addfinalizer(lambda: os.close(activity.own._descriptor))
        activity._watch_all()
        activity.begin()
        return activity

    return watch


@pytest.mark.parametrize("comes", ["before", "after", "in two steps"])
def test_the_data_folder_of_another_peer_makes_no_events(tmp_path, watching, comes):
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


def use(path, mode):
    with open(path, mode) as file:
        if mode in ("r", "r+"):
            file.read()
        elif mode != "a+":
            file.write("1")


def test_the_work_of_a_watch_does_not_grow_with_the_evaluators_that_read_the_data_and_write_a_log(tmp_path, watching):
    for name in ("data.csv", "fitness.log"):
        use(tmp_path / name, "w")
    noted = []
    for evaluators in (4, 192):
        activity = watching(tmp_path, "data.csv")
        activity._note = Mock(wraps=activity._note)
        for _ in range(evaluators):
            use(tmp_path / "data.csv", "r")
            use(tmp_path / "fitness.log", "a")
        use(tmp_path / "data.csv", "w")
        use(tmp_path / "data.csv", "r")
        traffic = activity.end()
        assert traffic["data.csv"].is_read_first and traffic["data.csv"].is_read_after
        assert traffic["fitness.log"].is_written and not traffic["fitness.log"].is_read
        noted.append(activity._note.call_count)
    assert noted[0] == noted[1]


def test_skipping_repeated_events_changes_no_finding(tmp_path, watching):
    rng, names = random.Random(0), ("data.csv", "fitness.log", "runs/data.csv")
    use(tmp_path / "data.csv", "w")
    skipping, plain = (watching(tmp_path, "data.csv") for _ in range(2))
    plain._watch.events = lambda _: Watch.events(plain._watch)
    for _ in range(300):
        plain.began_ns = skipping.began_ns
        for _ in range(rng.randrange(40)):
            path = tmp_path / rng.choice(names)
            path.parent.mkdir(exist_ok=True)
            use(path, rng.choice(("r", "r", "r", "r+", "a", "a+", "w")) if path.exists() else "w")
            if rng.random() < 0.05:
                shutil.rmtree(path.parent) if path.parent != tmp_path else path.unlink()
        step = rng.choice((Activity.begin, Activity.so_far, Activity.end))
        assert step(skipping) == step(plain)
        assert skipping.between == plain.between


def test_many_reads_of_a_declared_input_are_decoded_once_and_hide_no_edit(tmp_path, monkeypatch):
    use(data := tmp_path / "data.csv", "w")
    with closing(Watch()) as watch:
        watch.add_all([str(tmp_path)])
        for mode in 96 * "r" + "a" + 96 * "r":
            use(data, mode)
        monkeypatch.setattr(os, "fsdecode", decode := Mock(wraps=os.fsdecode))
        assert watch.changes() == {str(data): READ | MODIFIED | CLOSED_AFTER_WRITING}
        assert decode.call_args_list.count(call(b"data.csv")) == 4
