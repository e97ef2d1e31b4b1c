"""The state of a run that all peers share. It is a join-semilattice: it only grows, and merges in any order.

A peer that has missed a change of the stop rules may conclude from the old ones that the run should stop, or that it is
done. So such conclusions count only under the version of the rules that they were drawn from, and a stop only until the
run is continued. An earlier epoch may be of a fork's losing side, whose rules and settings are dropped. So what was
concluded in it is taken from nobody: each peer carries its own over, if it finds that the later config follows its own.
"""

import hashlib
import math

import msgspec

from evoring.model import limits
from evoring.model.search import ArchiveSettings
from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.owed import Imports
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import Message
from evoring.peer.storage.leaders import Edition
from evoring.peer.winner.contest import Contest, later

STOPS_KEPT = 16
NO_ORDER = 0.0, b""


class Best(Message, frozen=True, order=True):
    """The best entry that is known to have all its copies."""

    score: float
    id: bytes
    structure: bytes  # so that the best can be named even when its holders are gone


class Floor(Message, frozen=True, order=True):
    """The rank of the last leader. A result below it is not kept, since enough better ones have all their copies."""

    score: float = -math.inf
    id: bytes = b""
    leaders: int = 0  # at least so many entries are at or above it
    disk_mb: float = 0.0  # the budget that had room for no more, if that is why it was raised
    by_a_majority: bool = True  # or else the rest of the ring may never hear of all those entries

    @property
    def indexed(self) -> int:
        """An index with fewer has forgotten some."""
        return self.leaders * self.by_a_majority

    @property
    def rank(self) -> tuple[float, bytes]:
        return self.score, self.id

    def under(self, settings: ArchiveSettings) -> "Floor":
        """None, unless these settings would have raised it too."""
        return self if self.leaders >= min(settings.size, limits.TOP_K) or self.disk_mb >= settings.disk_mb else Floor()


class RunState(Message, frozen=True):
    agreement: Agreement = Agreement()
    best: Best | None = None
    floor: Floor = Floor()
    retired: bytes = b""  # members that an operator has given up on, until a config has removed them
    rules_version: int = 0
    rule_met: str = ""
    done: bytes = b""
    continuation: int = 0
    stop_asked: bool = False
    exhausted: bool = False  # no peer could find a new structure
    imports: Imports = Imports()
    ran_out: bytes = b""  # members that are about to be done for that reason, which they would forget in a crash
    stop_ids: tuple[int, ...] = ()  # of the commands that asked for the stop
    # The standing order's retirements in this epoch, with their ring time. Two sides' could add up to two zones, so the
    # later replaces the earlier.
    overdue: tuple[float, bytes] = NO_ORDER
    edition: Edition = Edition()
    contest: Contest | None = None  # of a noisy run

    @property
    def given_up(self) -> PeerSet:
        return peerset.unpack(self.retired) | peerset.unpack(self.overdue[1])

    @property
    def best_rank(self) -> tuple[float, bytes]:
        return (self.best.score, self.best.id) if self.best else Floor().rank

    @property
    def stop_reason(self) -> str:
        return self.rule_met or ("an operator asked for the stop" if self.stop_asked else "")

    @property
    def _results(self) -> "RunState":
        return RunState(self.agreement, self.best, imports=self.imports, edition=self.edition, contest=self.contest)

    def merge(self, other: "RunState") -> "RunState":
        if other == self:
            return self
        rules_version, continuation = (
            max(self.rules_version, other.rules_version),
            max(self.continuation, other.continuation),
        )
        same_rules = [run_state for run_state in (self, other) if run_state.rules_version == rules_version]
        same_continuation = [run_state for run_state in (self, other) if run_state.continuation == continuation]
        return RunState(
            self.agreement.merge(other.agreement),
            max(filter(None, (self.best, other.best)), default=None),
            max(self.floor, other.floor),
            peerset.union((self.retired, other.retired)),
            rules_version,
            max(run_state.rule_met for run_state in same_rules),
            peerset.union(run_state.done for run_state in same_rules),
            continuation,
            any(run_state.stop_asked for run_state in same_continuation),
            any(run_state.exhausted for run_state in same_continuation),
            self.imports.merge(other.imports),
            peerset.union(run_state.ran_out for run_state in same_rules),
            tuple(sorted({id for run_state in same_continuation for id in run_state.stop_ids})[-STOPS_KEPT:]),
            max(self.overdue, other.overdue),
            self.edition.merge(other.edition),
            later(self.contest, other.contest),
        )

    def merge_across_epochs(self, other: "RunState") -> "RunState":
        earlier, later = sorted((self, other), key=lambda each: each.agreement.version)
        if (0, 0) < earlier.agreement.version < later.agreement.version:
            earlier = earlier.without_conclusions(later.continuation)
        return later.merge(earlier)

    def without_conclusions(self, continuation: int) -> "RunState":
        """What holds under any rules, settings and ids."""
        kept = msgspec.structs.replace(self._results, continuation=continuation)
        if self.continuation != continuation:
            return kept
        return msgspec.structs.replace(kept, stop_asked=self.stop_asked, stop_ids=self.stop_ids)

    def carried_over(
        self, before: Config, config: Config, settings: ArchiveSettings, takes_part: bool = True
    ) -> "RunState":
        """To a later config. The other branch of a fork may have other rules, other results and other peers under an
        id, so only an operator's orders are kept. A verdict that still holds is soon reached again.

        Into another generation a peer brings only its results, unless it `takes_part` in the `recover` that began it.
        The standing order's retirements lapse unless that config has carried them out.
        """
        if self.overdue != NO_ORDER:
            retired = peerset.unpack(self.retired) | peerset.of(filter(config.is_retired, self.given_up))
            lapsed = msgspec.structs.replace(self, retired=peerset.pack(retired), overdue=NO_ORDER)
            return lapsed.carried_over(before, config, settings, takes_part)
        if before.is_started and config.generation != before.generation and not takes_part:
            return msgspec.structs.replace(self._results, floor=self.floor.under(settings))
        if config.everyone and not config.everyone - peerset.unpack(self.retired):  # `recover` has left only them
            return self.among(NOBODY).carried_over(before, config, settings)
        floor = self.floor.under(settings)  # or else this peer has missed more room, and the ring's floor is lower
        if config.descends_from(before):
            return self if config.settings == before.settings else msgspec.structs.replace(self, floor=floor)
        grants = {(member.id, member.nonce) for member in before.members}
        kept = self.among(peerset.of(each.id for each in config.members if (each.id, each.nonce) in grants))
        if not before.is_started:  # damage has taken it, so nothing is known of the branch
            return kept
        orders = kept.without_conclusions(config.continuation)
        return msgspec.structs.replace(orders, retired=kept.retired, floor=floor)

    def among(self, peers: PeerSet) -> "RunState":
        """Without what it says of other peers."""
        if not any(sets := (self.retired, self.done, self.ran_out)):
            return self
        retired, done, ran_out = (peerset.pack(peerset.unpack(each) & peers) for each in sets)
        return msgspec.structs.replace(self, retired=retired, done=done, ran_out=ran_out)

    def due_without_scores(self, read: "RunState", config: Config) -> "RunState":
        """What an asker that has no use for the best or the floor must write back, after a round that wrote this.

        New voters get them together with *transferred*, as they do an early promise. A sole voter's are due all the
        same, as its disk may be lost from then on.
        """
        if not self.agreement.transferred and len(peerset.unpack(config.previous_voters)) == 1:
            return read
        if not self.agreement.transferred and read.agreement.version == self.agreement.version:
            agreement = msgspec.structs.replace(read.agreement, promised=self.agreement.promised)
            read = msgspec.structs.replace(read, agreement=agreement)
        return msgspec.structs.replace(read, best=self.best, floor=self.floor)

    def dominates(self, other: "RunState") -> bool:
        return self.merge(other) == self

    def digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=12).digest()

    def required_voters(self, config: Config) -> PeerSet:
        """The voters that keep the best. A retired one is not waited for after a restart, so it never counts."""
        electorates = self.agreement.electorates(config)
        voters = electorates[0] | electorates[-1]
        unretired = voters - self.given_up
        return unretired if peerset.is_majority(unretired, electorates) else voters

    def must_answer(self, config: Config) -> PeerSet:
        """Who must answer a recovery that has no quorum. The disk of a sole voter may be from before the others
        got their votes, and must not pass for the whole ring."""
        voters = self.required_voters(config)
        return voters if len(config.voters) > 1 else voters | config.everyone - self.given_up

    def awaited(self, config: Config) -> PeerSet:
        """The members that are neither done nor retired."""
        is_over = config.phase == Phase.FINISHED
        return NOBODY if is_over else config.everyone - self.given_up - peerset.unpack(self.done)
