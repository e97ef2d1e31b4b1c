"""No call forks while another is starting its launcher or importing a module, as either could then hang."""

import builtins
import os
import subprocess
import threading

import evoring
from evoring.optimize.shipping import forking


def test_another_call_waits_with_its_fork(monkeypatch):
    fork, others, overtaken = os.fork, [], {}

    def meeting_a_fork(function, name_of):
        def call(*arguments, **options):
            if name := name_of(*arguments):
                others.append(other := threading.Thread(target=forking._fork))
                other.start()
                other.join(0.5)
                overtaken.setdefault(name, not other.is_alive())
            return function(*arguments, **options)

        return call

    def late_import(name, scope=None, *_):
        is_late = (scope or {}).get("__name__") == "evoring.optimize.running" and name.endswith(".outcome")
        return is_late and "import"

    def launcher(command, *_):
        return command[-1] == "evoring.optimize.launcher" and "launcher"

    monkeypatch.setattr(os, "fork", lambda: 1 if threading.current_thread() in others else fork())
    monkeypatch.setattr(subprocess, "Popen", meeting_a_fork(subprocess.Popen, launcher))
    monkeypatch.setattr(builtins, "__import__", meeting_a_fork(builtins.__import__, late_import))
    assert evoring.minimize(abs, evoring.Float(0, 1), evaluations=3, workers=1).evaluations == 3
    for other in others:
        other.join()
    assert overtaken == {"launcher": False, "import": False}
