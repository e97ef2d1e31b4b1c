"""A fault that passes leaves nothing behind that keeps a peer down."""

import socket
from threading import Event

from evoring.cli.launch import _install
from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import Plan, Supervisor
from evoring.model.files import write_run
from evoring.model.search import ProblemSettings
from tests.host.support import a_run


def test_an_address_that_is_away_is_tried_again(tmp_path, monkeypatch):
    def bind(*_):
        raise OSError("Cannot assign requested address")

    def report(message):
        told.append(message)
        if len(told) == 2:
            has_tried_twice.set()

    monkeypatch.setattr(socket.socket, "bind", bind)
    told, has_tried_twice = [], Event()
    supervisor = Supervisor(Plan(RingFolder(tmp_path), "r1", [0]), report, report)
    with supervisor._watching():
        assert has_tried_twice.wait(60) and not supervisor.idle.is_set()
    assert all("no port can be opened" in each and "trying again" in each for each in told)


def a_run_file(folder, project):
    folder.mkdir()
    write_run(a_run(problem=ProblemSettings(directory=str(project))), folder / "run.toml")
    return folder / "run.toml"


def test_a_launcher_that_lacks_the_project_hides_it_from_nobody(tmp_path):
    project, ring = tmp_path / "project", RingFolder(tmp_path / "ring")
    _install(a_run_file(tmp_path / "etc", project), ring, None)
    assert ring.load_run().problem.directory == str(tmp_path / "etc"), "the project may have been copied there"
    project.mkdir()
    assert ring.load_run().problem.directory == str(project)
