"""A noisy function that starts a program must say what data it has.

No score of it repeats, and nothing shows all that a program reads. So an edit of its data could mix scores unseen.
"""

from pathlib import Path

from evoring.evaluate.watch import audit, starts
from evoring.evaluate.watch.audit import Use
from evoring.model.errors import InvalidInput
from evoring.optimize.resuming import logs

_STARTED = "started-a-program"  # a log


def hold_at_a_program(scratch: Path) -> None:
    """In an evaluator. It never starts, so no score, checkpoint or kill can come first."""

    def note(use: Use, folder: str) -> None:
        if use is Use.RUN and starts.is_own():
            logs.hold(scratch / _STARTED, [folder])

    audit.listen(note)


def refuse_any(scratch: Path) -> None:
    """In the caller."""
    if logs.texts_in(scratch / _STARTED):
        raise InvalidInput(
            "the function is noisy and starts a program, so a change to that program's data could mix scores unseen. "
            "List the files and folders that it reads in `inputs=[...]`, or pass `inputs=[]` if there are none. The "
            "call then resumes"
        )
