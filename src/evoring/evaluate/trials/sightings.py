"""What inotify shows, while an evaluation keeps checkpoints, of the undeclared files that are near its data.

- A file that a command names, and that is written before anything has read it, is that program's output.
- A file in a listed folder that Python passes over, and that something reads, may be data of native code.

A kill may come at any time, so it looks before each use of a file by Python, and on a thread.
"""

import os
import threading
import time
from collections.abc import Callable, Container
from typing import NamedTuple

from evoring.evaluate.trials.checkpoints import Checkpoints
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.inotify import ITSELF, MODIFIED, OPENED, READ, Watch
from evoring.evaluate.watch.inputs import Inputs

LOOK_EVERY_S = 0.1


class Evaluation(NamedTuple):
    checkpoints: Checkpoints
    unsure: Container[str]  # its files; see `provenance`
    on_output: Callable[[str], None]
    on_unseen_read: Callable[[], None]


class Sightings:
    def __init__(self, inputs: Inputs) -> None:
        self._inputs, self._pid, self._lock = inputs, os.getpid(), threading.RLock()
        self._evaluation: Evaluation | None = None
        self._watch: Watch | None = None
        self._named: set[str] = set()  # paths, in this evaluation
        self._unread: dict[str, str] = {}  # the names of those that nothing has used since, by path
        self._opened: set[str] = set()
        self._has_a_thread = False

    def follow(self, evaluation: Evaluation) -> None:
        if os.getpid() != self._pid:  # a fork, whose lock another thread may have held
            return
        if not self._evaluation:
            audit.listen(self._note)
        with self._lock:
            self._evaluation, self._has_a_thread = evaluation, False
            self._named, self._unread, self._opened = set(), {}, set()
            self._look(evaluation)

    def _note(self, use: Use, path: str) -> None:
        evaluation = self._evaluation
        if not (evaluation and evaluation.checkpoints.is_open) or use is Use.VARIABLE or os.getpid() != self._pid:
            return
        with self._lock:
            self._look(evaluation)
            name = use in (Use.PASS, Use.MENTION) and path not in self._named and self._inputs.name_of(path)
            if name and name in evaluation.unsure:
                self._watch = self._watch or Watch()
                self._watch.add(path, OPENED | READ | MODIFIED | ITSELF)
                self._named.add(path)
                self._unread[path] = name
                self._look(evaluation)

    def _look(self, evaluation: Evaluation) -> None:
        for name in self._outputs():
            evaluation.on_output(name)
        if self._inputs.may_have_read_others():
            evaluation.on_unseen_read()
        if not self._has_a_thread and (self._unread or self._inputs.has_listed):
            self._has_a_thread = True
            threading.Thread(target=self._keep_looking, args=(evaluation,), daemon=True).start()

    def _outputs(self) -> list[str]:
        """Its writer must be the first to open it, since an earlier one may have mapped it."""
        found = []
        for path, kinds in self._watch.events() if self._watch else ():
            if path is None:
                self._unread.clear()
            elif kinds == OPENED and path in self._unread and path not in self._opened:
                self._opened.add(path)
            elif (name := self._unread.pop(path, None)) and kinds == MODIFIED:
                found.append(name)
        return found

    def _keep_looking(self, evaluation: Evaluation) -> None:
        while evaluation.checkpoints.is_open:
            with self._lock:
                if evaluation is self._evaluation:
                    self._look(evaluation)
            time.sleep(LOOK_EVERY_S)
