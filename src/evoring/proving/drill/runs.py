"""The two ways to run a drill, and the folders that each makes and clears away."""

import contextlib
import tempfile
import time
from collections.abc import Iterator
from math import inf
from pathlib import Path

from evoring.model.errors import InvalidInput
from evoring.proving.drill import bare, disks, session
from evoring.proving.drill.logs import MachineLog, collect
from evoring.proving.drill.outside import OutsideFaults
from evoring.proving.drill.plan import Plan
from evoring.proving.history import History


def run_here(plan: Plan, parent: Path, logs: Path, progress: session.Progress) -> History:
    """Run a whole drill on this machine. The peers' data lie in a folder under `parent`, and only while it runs."""
    with _folders(plan, parent, logs) as log, tempfile.TemporaryDirectory(prefix="evoring-drill-", dir=parent) as data:
        disks.require_space(parent, plan.scenario, len(plan.layout.own_peers))
        _run_bare(plan, log, progress)
        session.run(plan, Path(data).absolute(), log, progress)
    return collect([log.folder], OutsideFaults())


def run_part(plan: Plan, parent: Path, logs: Path, progress: session.Progress) -> Path:
    """Run this machine's part of a drill, or rejoin it, and give the packed history.

    The peers' data stay if it is cut short, so that it can be run again.
    """
    data = parent.absolute() / f"evoring-drill-{plan.run_id[:8]}-{plan.layout.machine}"
    if not data.exists() and time.time() > session.Timetable.of(plan).end_at:
        raise InvalidInput("--start-at is so long ago that the drill is over; it is a Unix time in seconds")
    with _folders(plan, parent, logs) as log:
        if not log.earlier_launches:
            disks.require_space(parent, plan.scenario, len(plan.layout.own_peers))
            _run_bare(plan, log, progress)
        data.mkdir(exist_ok=True)
        session.run(plan, data, log, progress)
        progress("packing the logs")
        packed = log.pack()
    disks.wipe(data)
    return packed


def _run_bare(plan: Plan, log: MachineLog, progress: session.Progress) -> None:
    """A machine that comes late cuts its loop short, as the others will not wait."""
    if (for_s := min(plan.bare_s, (plan.start_at or inf) - time.time())) > 0:
        progress(f"a bare loop for {for_s:.0f} s")
        for loop in bare.run(plan, for_s):
            log.add(loop)


@contextlib.contextmanager
def _folders(plan: Plan, parent: Path, logs: Path) -> Iterator[MachineLog]:
    plan.cores()  # refuses before anything is written
    try:
        parent.mkdir(parents=True, exist_ok=True)
        log = MachineLog(plan, logs)
    except OSError as error:
        raise InvalidInput(f"cannot use {error.filename}: {error.strerror}") from None
    with contextlib.closing(log):
        yield log
