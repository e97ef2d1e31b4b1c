"""Notes on the disk which losses the ring has repaired, so that later backups need not allow for them.

A lost disk or a retired member leaves entries and history with fewer copies, perhaps only on a member that is down.
That doubt ends once every member has been up, and none has lacked a copy of either, for longer than it takes to look
and report. Each peer vouches for its own lost disks alone, so the note goes with the next one.
"""

import asyncio
import functools
import sqlite3
from collections.abc import Callable

from evoring.peer.archive.repair import NEW_ENTRIES_S
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Losses
from evoring.peer.rpc.calls import Message
from evoring.peer.storage import meta
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.waiting import now, until

KEY = "healed"
QUIET_S = 2 * NEW_ENTRIES_S
LOOK_S = 1.0


class Healed(Message, frozen=True):
    losses: Losses = Losses()  # of this disk's peer
    retired: tuple[int, ...] = ()


def read(connection: sqlite3.Connection) -> Healed:
    return meta.get(connection, KEY, Healed) or Healed()


async def note_healing(ctx: Context, register: Register, progress: ProgressTable, losses: Callable[[], Losses]) -> None:
    def harm() -> Healed:
        return Healed(losses(), ctx.config.retired)

    def is_whole() -> bool:
        is_fresh = progress.age_s(progress.sums.as_of) < QUIET_S / 2
        signs = progress.signs()
        return is_fresh and not (ctx.config.everyone - ctx.members.up or signs.missing_copies or signs.missing_files)

    def write(note: Healed, connection: sqlite3.Connection) -> Healed:
        meta.put(connection, KEY, note)
        return note

    noted = Healed()

    def is_due() -> bool:
        return harm() != noted

    while True:
        await until(register.listeners, is_due)
        note, began = harm(), now()
        await asyncio.sleep(LOOK_S)
        while note == harm() and is_whole():
            if now() - began >= QUIET_S:
                noted = await ctx.store.write(functools.partial(write, note)) or noted
                break
            await asyncio.sleep(LOOK_S)
