"""Every peer keeps a copy of the best entry, so that it outlives all of its usual holders."""

import asyncio
import contextlib
import itertools

from evoring.model.errors import NotFound, Unsure
from evoring.model.record import Record
from evoring.peer.archive.lookup import Lookup
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.stock import at_hand
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.store import until_readable

KEY = "best"


async def keep_the_best(ctx: Context, register: Register, lookup: Lookup, archive: ArchiveStore) -> None:
    kept = lookup.best_record = await until_readable(lambda: ctx.store.get(KEY, Record))
    lookup.knows_its_best.set()
    while True:
        # Spread out, so that in a large ring records in quick succession cost one fetch and no holder is swamped.
        await asyncio.sleep(ctx.tick_in(ctx.rng.uniform(1.0, 2.0 + ctx.members.size / 20)))
        if kept and (bundle := kept.bundle) and not ctx.bundles.may_have(bundle.name):
            kept = lookup.best_record = None
        best = register.run_state.best
        if best is None:
            continue
        if kept is None or (kept.fitness * ctx.sign, kept.id) < (best.score, best.id):
            with contextlib.suppress(NotFound, Unsure):
                # Any peer may have it by now. If not, a usual holder is tried before all of them are asked who has it.
                usual = itertools.islice(ctx.members.holders(ctx.members.position_of(best.id)), register.copies)
                fetched = await lookup.fetch(
                    best.id, list(dict.fromkeys(ctx.members.others(1) + ctx.members.others(1, usual)))
                )
                fetched = fetched or await lookup.fetch_found(best.id, await lookup.find(best.id))
                if fetched.fitness * ctx.sign > register.run_state.best_rank[0]:
                    continue  # another result of that structure, which may have had no repeat
                async with at_hand(ctx, fetched, Priority.BEST):
                    if not (kept and kept.bundle):  # which must stay for as long as the disk names it
                        kept = lookup.best_record = fetched
                    if await ctx.store.put(KEY, fetched, commit_delay_s=2.0):
                        kept = lookup.best_record = fetched
        if (
            kept
            and kept.id == best.id
            and ctx.members.owner_of(kept.id) == ctx.me
            and ctx.members.stays(ctx.me)
            and archive.score(kept.id) is None
        ):
            await archive.put([kept], {kept.id: Retention.LEADER})  # repair takes it from here
