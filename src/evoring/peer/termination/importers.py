"""Which peer of a fork imports which old folder, and what nobody can import.

A folder stays with the member that has taken it, through its crashes. The rest are shared out among the members that
can read them. So nothing has to be released when a peer never joins, leaves, or comes back without its old folder.
Peers that disagree import a folder twice, or late, and lose nothing.
"""

from collections.abc import Iterator

from evoring.model import views
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.quorum.imports import Reach
from evoring.peer.quorum.register import Register
from evoring.peer.termination.progress import ProgressTable

NAMED = 20
MIXED_SCORES = views.Obstacle(
    "mixed_scores",
    "Old scores were kept, but a later sample has scored differently. Some results may have a wrong score.",
    [],
    "Let any import end first. Then end the peers, and fork this run with `evoring fork --rescore`.",
)
GIVE_FROM = "Launch a machine that has them with --from, or mend what the event `import_waits` names."


class Importers:
    """As this peer knows it at one moment."""

    def __init__(self, ctx: Context, register: Register, progress: ProgressTable, own: Reach | None) -> None:
        self._ctx = ctx
        self._register = register
        told = {peer: row.reach for peer, row in progress.rows.items()} | {ctx.me: own}
        self._reaches = {peer: reach for peer in register.unretired if (reach := told.get(peer)) is not None}
        self.have_looked = all(peer in self._reaches for peer in register.unretired & ctx.members.up)
        self.in_reach = peerset.unpack(peerset.union(reach.folders for reach in self._reaches.values()))

    def share(self, folders: PeerSet) -> Iterator[int]:
        """Those that fall to this peer, of some that it can read."""
        members = self._ctx.members
        taken = peerset.unpack(peerset.union(reach.taken for reach in self._reaches.values()))
        for folder in folders - taken if self.have_looked else ():
            able = [peer for peer, reach in self._reaches.items() if folder in peerset.unpack(reach.folders)]
            able = [peer for peer in able if members.is_alive(peer) and members.stays(peer)] or able
            if able and able[folder % len(able)] == self._ctx.me:
                yield folder

    @property
    def unsampled(self) -> PeerSet:
        """The owed folders that a live peer can read, and of which no sample has been scored again."""
        imports, is_alive = self._register.run_state.imports, self._ctx.members.is_alive
        in_reach = peerset.union(reach.folders for peer, reach in self._reaches.items() if is_alive(peer))
        return (peerset.unpack(in_reach) & imports.owed(self._ctx.run.fork)) - peerset.unpack(imports.sampled)

    def obstacles(self) -> Iterator[views.Obstacle]:
        """While the import is open."""
        fork, run_state = self._ctx.run.fork, self._register.run_state
        owed = run_state.imports.owed(fork)
        missing = owed - self.in_reach
        if run_state.stop_asked:
            message = f"The import was cut short, without {_folders(owed)}."
            yield views.Obstacle("not_imported", message, [], "Keep the old folders. `evoring continue` takes it up.")
        elif needs_mb := max((reach.needs_disk_mb for reach in self._reaches.values()), default=0):
            message = "The import waits, since the old run's archive does not fit in `archive.disk_mb`."
            remedy = f"Add machines, or allow more with `evoring configure archive.disk_mb={needs_mb}`."
            yield views.Obstacle("not_imported", message, [], remedy)
        elif failing := [peer for peer, reach in self._reaches.items() if reach.is_failing]:
            message = "The import waits, since nothing can be evaluated."
            remedy = "Mend what `evoring failures` shows, or give up the rest with `evoring stop`."
            yield views.Obstacle("not_imported", message, failing, remedy)
        elif self.have_looked and not owed:
            message = "No peer has found an old folder to import, and the run cannot finish without them."
            give_up = "If all are gone, giving up any one ends the wait: `evoring configure 'fork.without=[0]'`"
            yield views.Obstacle("not_imported", message, [], f"{GIVE_FROM} {give_up}.")
        elif self.have_looked and missing:
            message = f"No peer can import {_folders(missing)}, and the run cannot finish until then."
            if moved := missing & peerset.of(run_state.imports.versions.awaited):
                message += f" For {_listed(moved)} a folder was read, but the peer had moved from it to another."
            without = _listed(missing | peerset.of(fork.without))
            give_up = f"If they are gone for good, their copies must do: `evoring configure 'fork.without=[{without}]'`"
            yield views.Obstacle("not_imported", message, [], f"{GIVE_FROM} {give_up}.")
        else:
            busy = [peer for peer, reach in self._reaches.items() if peerset.unpack(reach.taken) & owed]
            message = f"The run has yet to import {_folders(owed)}."
            yield views.Obstacle("importing", message, busy, "Wait, and keep the old folders.")


def _folders(ids: PeerSet) -> str:
    if not 0 < len(ids) <= NAMED:
        return f"{len(ids) or 'the'} old folders"
    return f"the folder of old peer {next(iter(ids))}" if len(ids) == 1 else f"the folders of old peers {_listed(ids)}"


def _listed(ids: PeerSet) -> str:
    return ",".join(map(str, ids))
