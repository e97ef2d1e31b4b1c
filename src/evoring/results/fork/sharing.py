"""Shares out the parts of the old run among the peers that can read them, and says what holds the import up.

While parts are owed, every peer reports to one hub. A part stays with the member that has taken it, through its
crashes. The hub gives each of the rest to a live member that can read it. It has no authority and stores nothing: a new
hub learns everything from the next reports, and two hubs at once only have a part imported twice.
"""

import asyncio
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from evoring.model.views import Obstacle
from evoring.peer.consensus.owed import Earlier
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.waiting import now
from evoring.results.fork.intake import Intake

HUB_KEY = b"\xee" * 16
REPORT_S = 0.25
REPORTS_PER_S = 200  # at most, to the hub of a large ring
ANSWER_S = 1.0
NAMED = 20
HUNG_S = 300.0


class Share(Message, frozen=True):
    parts: bytes = b""  # that fall to the peer which has asked
    have_looked: bool = False  # every live member has reported
    in_reach: bytes = b""  # the owed parts that some member can read
    in_live_reach: bytes = b""
    busy: tuple[int, ...] = ()  # the members that are importing
    failing: tuple[int, ...] = ()
    needs_disk_mb: int = 0
    hung: tuple[int, ...] = ()


class ReportParts(Request[Share], frozen=True):
    in_reach: bytes  # the owed parts that this peer can read, and has not imported
    taken: bytes  # its own, and those that it has begun
    done: bytes  # those that it knows to be imported, which the hub may not have heard yet
    needs_disk_mb: int  # while it waits for room for the old archive
    is_failing: bool  # while it waits for evaluations to work
    is_hung: bool = False  # its import has made no progress for HUNG_S


class Sharing:
    def __init__(self, intake: Intake) -> None:
        self.share = Share()
        self._intake, self._ctx = intake, intake.ctx
        self._looked_at = now()  # when every live member was last known to have reported
        self._reports: dict[int, ReportParts] = {}  # the rest is the hub's
        self._readers: dict[int, int] = {}  # by part
        self._summary = Share()
        self._summary_of: object = None
        intake.ctx.rpc.serve(ReportParts, self._on_report)

    async def run(self, report: Callable[[], ReportParts]) -> None:
        ctx = self._ctx
        while True:
            if not self._intake.is_open:
                self.share = Share(have_looked=True)
                await self._intake.until_it_opens_or_ends()
            hub = ctx.members.owner_of(HUB_KEY)
            self.share = await ctx.rpc.call(hub, report(), ANSWER_S, tries=3) or self.share
            self._looked_at = now() if self.share.have_looked else self._looked_at
            await asyncio.sleep(REPORT_S + ctx.members.size / REPORTS_PER_S)

    def more_will_come(self) -> bool:
        """Not if the rest of the import has to wait for an operator."""
        share = self.share
        has_paused = share.have_looked and (share.hung or not peerset.unpack(share.in_live_reach))
        return self._intake.is_open and not (has_paused and peerset.unpack(self._intake.imports.read))

    def obstacle(self) -> Obstacle:
        """While the import is open."""
        intake, share, fork = self._intake, self.share, self._ctx.run.fork
        owed = intake.owed
        missing = owed - peerset.unpack(share.in_reach)
        give_up = f"`evoring configure 'fork.without=[{_listed(missing | peerset.of(fork.without)) or 0}]'`"
        how = "as before" if self._ctx.run.rescorings else "with --from"
        bring = f"Launch a machine that has them {how}, or mend what the event `import_waits` names."
        if fork.restores and share.have_looked and (missing or not share.in_reach):
            message = "No peer can read the backup that is being restored."
            remedy = "Launch the folder that `evoring restore` wrote, or mend what the event `import_waits` names."
            return Obstacle("not_imported", message, [], remedy)
        if not (intake.is_stopped or share.needs_disk_mb or share.failing) and (
            share.hung or (not share.have_looked and now() - self._looked_at > HUNG_S)
        ):
            message = f"The import has made no progress on some peers for over {HUNG_S / 60:.0f} minutes."
            remedy = (
                "A very large folder can take so long to open. Otherwise see whether its disk or file server hangs."
            )
            return Obstacle("not_imported", message, list(share.hung), remedy)
        if fork.restores:
            return Obstacle("importing", "The run is being restored from its backup.", list(share.busy), "Wait.")
        if intake.is_stopped:
            message = f"The import was cut short, without {_folders(owed)}."
            return Obstacle("not_imported", message, [], "Keep the old folders. `evoring continue` takes it up.")
        if share.needs_disk_mb:
            message = "The import waits, since the old run's archive does not fit in `archive.disk_mb`."
            remedy = f"Add machines, or allow more with `evoring configure archive.disk_mb={share.needs_disk_mb}`."
            return Obstacle("not_imported", message, [], remedy)
        if share.failing:
            message = "The import waits, since nothing can be evaluated."
            remedy = "Mend what `evoring failures` shows, or give up the rest with `evoring stop`."
            return Obstacle("not_imported", message, list(share.failing), remedy)
        if not owed and intake.imports.earlier == Earlier.HALF:
            message = "The old run is a fork that has not imported all of its own old run, so this one lacks the rest."
            remedy = f"Let the old run end its import, and fork it anew. Or go on without the rest: {give_up}."
            return Obstacle("not_imported", message, [], remedy)
        if share.have_looked and not owed and not share.in_reach:
            message = "No peer has found an old folder to import, and the run cannot finish without them."
            remedy = f"{bring} If all are gone, giving up any one ends the wait: {give_up}."
            return Obstacle("not_imported", message, [], remedy)
        if share.have_looked and missing:
            message = f"No peer can import {_folders(missing)}, and the run cannot finish until then."
            if moved := missing & intake.imports.moved:
                message += f" For {_listed(moved)} a folder was read, but the peer had moved from it to another."
            remedy = f"{bring} If they are gone, do with the copies in the other folders: {give_up}."
            return Obstacle("not_imported", message, [], remedy)
        message = f"The run has yet to import {_folders(owed)}."
        return Obstacle("importing", message, list(share.busy), "Wait, and keep the old folders.")

    def _on_report(self, report: ReportParts, sender: int) -> Share:
        ring = self._intake.members, self._ctx.members.up, self._ctx.config.version
        if self._reports.get(sender) != report or ring != self._summary_of:
            self._reports[sender], self._summary_of = report, ring
            self._summary = self._share_out()
        mine = peerset.of(part for part, reader in self._readers.items() if reader == sender)
        return replace(self._summary, parts=peerset.pack(mine))

    def _share_out(self) -> Share:
        members, view = self._intake.members, self._ctx.members
        reports = self._reports = {peer: each for peer, each in sorted(self._reports.items()) if peer in members}
        reach = {peer: peerset.unpack(each.in_reach) for peer, each in reports.items() if view.is_alive(peer)}
        have_looked = all(peer in reports for peer in members & view.up)
        done = peerset.union(each.done for each in reports.values())
        in_live_reach = peerset.union(reports[peer].in_reach for peer in reach)
        taken = peerset.union([done, *(each.taken for each in reports.values())])
        free = peerset.unpack(in_live_reach) - peerset.unpack(taken)
        self._readers = {
            part: peer for part, peer in self._readers.items() if peer in reach and part in reach[peer] & free
        }
        load = Counter(self._readers.values()) + Counter(peer for peer, each in reports.items() if each.taken)
        for part in free - peerset.of(self._readers) if have_looked else ():
            able = (peer for peer, parts in reach.items() if part in parts)
            self._readers[part] = min(able, key=lambda peer: (not view.stays(peer), load[peer]))
            load[self._readers[part]] += 1
        return Share(
            b"",
            have_looked,
            peerset.union([done, *(each.in_reach for each in reports.values())]),
            in_live_reach,
            tuple(peer for peer, each in reports.items() if each.taken)[:NAMED],
            tuple(peer for peer, each in reports.items() if each.is_failing)[:NAMED],
            max((each.needs_disk_mb for each in reports.values()), default=0),
            tuple(peer for peer in reach if reports[peer].is_hung)[:NAMED],
        )


def _folders(ids: PeerSet) -> str:
    if not 0 < len(ids) <= NAMED:
        return f"{len(ids) or 'the'} old folders"
    return f"the folder of old peer {next(iter(ids))}" if len(ids) == 1 else f"the folders of old peers {_listed(ids)}"


def _listed(ids: PeerSet) -> str:
    return ",".join(map(str, ids))
