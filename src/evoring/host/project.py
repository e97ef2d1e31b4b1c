"""Keeps a peer's workers on the run's latest snapshot, and warns of what they use without a declaration."""

import asyncio
import itertools
import threading
import time
from contextlib import suppress
from functools import partial

from evoring.evaluate.breeders.pool import BreederPool
from evoring.evaluate.project import updates
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.pool import WorkerPool
from evoring.host.setup import Setup
from evoring.model.errors import EvoringError
from evoring.model.search import Run
from evoring.peer.ports import EventLog, until_tick
from evoring.web.project import InUse

LOOK_S = 3.0
LOOKS_PER_WARNING = 20


async def follow_project(
    run: Run, setup: Setup, pool: WorkerPool, breeders: BreederPool, log: EventLog, in_use: InUse
) -> None:
    """Never returns. It looks on a thread that nobody waits for, as the run file may lie on a disk that hangs."""
    loop, ended = asyncio.get_running_loop(), threading.Event()

    def tell(event: str, **fields: object) -> None:
        loop.call_soon_threadsafe(partial(log, event, **fields))

    def wait_s() -> float:
        return until_tick(time.time(), LOOK_S, 1.0)

    def note_the_update() -> bool:
        with suppress(OSError, EvoringError):
            updates.note_in_use(run, setup.folder.path)
            return True
        return False

    def follow() -> None:
        workspace, has_told, is_noted = setup.workspace, False, note_the_update()
        for look in itertools.takewhile(lambda _: not ended.wait(wait_s()), itertools.count(1)):
            is_noted = is_noted or note_the_update()
            with suppress(OSError, RuntimeError):  # the peer is exiting, and its folders or its loop are gone
                in_use.takes_turns = bool(files := workspace.taking_turns_for())
                if not has_told and (has_told := in_use.takes_turns):
                    tell("taking_turns", files=files)
                try:
                    if not (update := updates.later(run, in_use.serial)):  # a volume that is away shows none
                        continue
                    if (latest := update[0]).snapshot != workspace.snapshot:
                        old, workspace = workspace, Workspace(latest, setup.folder.path, pool.slots)
                        setup.later_workspaces.callback(workspace.close)
                        loop.call_soon_threadsafe(pool.reload, workspace.environment)
                        loop.call_soon_threadsafe(breeders.reload, workspace.environment)
                        loop.call_soon_threadsafe(old.release)
                        tell("updated", snapshot=latest.snapshot)
                    in_use.snapshot, in_use.serial = latest.snapshot, update[1]
                    is_noted = note_the_update()
                except EvoringError as error:
                    if look % LOOKS_PER_WARNING == 1:
                        tell("not_updated", message=str(error))

    if run.snapshot:
        threading.Thread(target=follow, name="project", daemon=True).start()
    try:
        await asyncio.Event().wait()
    finally:
        ended.set()
