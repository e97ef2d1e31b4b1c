"""Another thread of the caller may close its connections at any moment."""

import os
import socket

import evoring
from evoring import Float
from evoring.optimize.shipping import forking


def test_the_search_runs_though_connections_are_closed_just_before_the_fork(monkeypatch):
    connections = [socket.socket() for _ in range(16)]

    class Overtaken(forking.OpenFiles):
        def __init__(self):
            super().__init__()
            for each in connections:
                each.close()

    def part_from_caller(*arguments):
        before = {each: os.fstat(each).st_ino for each in ours}
        part(*arguments)
        assert before == {each: os.fstat(each).st_ino for each in ours}  # or the call would hang

    def bind(self, *arguments):
        ours.append(self.fileno())
        super(socket.socket, self).bind(*arguments)

    ours, part = [], forking._part_from_caller
    monkeypatch.setattr(forking, "_part_from_caller", part_from_caller)
    monkeypatch.setattr(socket.socket, "bind", bind)
    monkeypatch.setattr(forking, "OpenFiles", Overtaken)
    assert evoring.minimize(lambda p: p["x"], {"x": Float(0, 1)}, evaluations=3, workers=1).evaluations == 3
