"""Merges the inventories of any number of disks, in any order, into one seal.

Every version that is found counts. Of two versions of a peer's islands, one is dropped only if the other holds all of
its work. So nothing depends on which folder is the latest, and a folder that is stale, abandoned or was started alone
can add results but never hide any.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterable

from msgspec.structs import replace

from evoring.model import elites
from evoring.model.candidate import ID_BYTES
from evoring.model.generations import best_of
from evoring.model.record import Record, parse_ref
from evoring.model.search import Run, configured
from evoring.model.winner import Measured
from evoring.peer.archive.catalogue import Verdict
from evoring.peer.archive.keyset import key_of
from evoring.peer.archive.store import Label, Rank
from evoring.peer.consensus.owed import Imports
from evoring.peer.consensus.run_state import Floor, RunState
from evoring.peer.inventory import Inventory
from evoring.peer.island_replication.manifest import EMPTY_SLOT, Manifest, Session, SetAside, Stamp, Trace
from evoring.peer.membership import peerset
from evoring.peer.membership.config import KEYS, Config, Phase, Version
from evoring.peer.orders import Answer, Spooled
from evoring.peer.replication.history import COPIES as HISTORY_COPIES
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import Coverage
from evoring.peer.winner.contest import Contest, later
from evoring.results.seal.seal import Board, Islands, Listed, PaidChild, Seal, elites_among


class Merge:
    def __init__(self, run: Run) -> None:
        self.held: dict[bytes, Listed] = {}  # by ref; with the displaced, and with parents that are kept for a child
        self.latest: dict[int, Trace] = {}  # of each peer, the latest start that another peer's disk knows of
        self.acknowledged: set[int] = set()  # keys, beside those that the ring has found to be lost
        self._run = run
        self._disks: dict[str, Inventory] = {}  # by name, without their results
        self._passed_over: set[tuple[str, int, Session]] = set()  # versions, with their disk and their owner
        self._configs: dict[Version, Config] = {}
        self._agreed: dict[Version | None, RunState] = {}  # the floor and the retired members, under each config
        self._coverage, self._imports = Coverage(), Imports()
        self._contest = Contest()
        self._generation: Record | None = None
        self._leaders: set[Label] = set()
        self._spooled: set[bytes] = set()  # refs
        self._ended: set[bytes] = set()  # the ids of all spooled outcomes
        self._losers: list[Rank] = []  # spooled without their weights
        self._answered: dict[int, list[PaidChild]] = defaultdict(list)  # by owner

    @property
    def config(self) -> Config:
        """The latest. If a `recover` has split the history, the side that the live ring would follow: one that has a
        majority on these disks. The other side gives only results."""
        tips = list({each.generation: each for _, each in sorted(self._configs.items())}.values())
        tips = [tip for tip in tips if all(other is tip or other.descends_from(tip) is False for other in tips)]

        def has_a_majority(tip: Config) -> bool:
            disks = (each for each in self._disks.values() if each.config and each.config.generation == tip.generation)
            return peerset.is_majority(peerset.of(each.peer for each in disks if each.peer is not None), [tip.voters])

        return max(tips, key=lambda tip: (has_a_majority(tip), tip.version), default=Config.of_roster(self._run.peers))

    def add(self, name: str, disk: Inventory) -> None:
        """A disk may be added again, as it is later."""
        run_state, config = disk.run_state, disk.config
        config, version = (self._configs.setdefault(config.version, config), config.version) if config else (None, None)
        agreed = RunState(floor=run_state.floor, retired=peerset.pack(run_state.given_up))
        self._agreed[version] = agreed.merge(self._agreed.get(version, agreed))
        self._imports = self._imports.merge(run_state.imports)
        self._contest = later(run_state.contest, self._contest) or self._contest
        self._generation, disk = best_of(self._generation, disk.generation), replace(disk, generation=None)
        self._coverage = self._coverage.merge(disk.index[0])
        self._leaders.update(Label(*each[:2], 0, *each[3:]) for each in disk.index[1])
        self._leaders.update([Label(*run_state.best_rank, 0, Retention.LEADER)] if run_state.best else [])
        for ref, fitness, size_bytes, retention, traits in disk.held:
            if (known := self.held.get(ref)) is None or (retention or 0, traits) > (known.retention or 0, known.traits):
                self.held[ref] = Listed(fitness, size_bytes, retention, traits=traits)
        for owner, manifest in disk.states:
            if owner != disk.peer:
                self.latest[owner] = max(trace := manifest.head.stamp.trace, self.latest.get(owner, trace))
        self._disks[name] = replace(
            disk, run_state=RunState(), config=config, index=(Coverage(), []), held=(), acknowledged=()
        )

    def pass_over(self, silent: Container[int], fetched: Container[bytes]) -> None:
        """Leaves out the islands on these peers' disks that were not fetched whole, if another disk keeps a copy.

        A version may name members that never left its disk. The copy is what would have been read, had that peer been
        down from the start.
        """
        kept = {(owner, d.peer) for d in self._disks.values() if d.peer not in silent for owner, _ in d.states}

        def is_needed(owner: int, manifest: Manifest) -> bool:
            has_a_copy = any((owner, peer) in kept for peer in (owner, *manifest.head.stamp.holders))
            refs = *manifest.members(), *manifest.head.lineage_bests
            return not has_a_copy or all(ref in fetched for ref in refs if ref != EMPTY_SLOT)

        states = ((name, *state) for name, d in self._disks.items() if d.peer in silent for state in d.states)
        self._passed_over = {(name, owner, each.version) for name, owner, each in states if not is_needed(owner, each)}

    def add_doubted(self, record: Record) -> None:
        self.held.setdefault(record.ref, Listed(record.fitness, len(record.body), is_doubted=True))

    def add_unsaved(self, made: Iterable[Spooled]) -> None:
        """Their results count as those of an outbox."""
        for each in made:
            self._ended.add(each.id)
            if isinstance(record := each.outcome, Record):
                known = self.held.get(record.ref) or Listed(record.fitness, len(record.body))
                self.held[record.ref] = replace(known, traits=elites.pack(record.traits))
                self._spooled.update([] if record.violation else [record.ref])
            elif isinstance(record, float):
                self._losers.append((record * self._run.problem.sign + 0.0, each.id))

    def add_answers(self, owner: int, answers: Iterable[Answer]) -> None:
        """Their children count as waiting."""
        for answer, bred in ((each, each.bred) for each in answers if each.bred):
            parents = {each.ref: Listed(each.fitness, len(each.body)) for each in answer.parents}
            self.held.update({ref: each for ref, each in parents.items() if ref not in self.held})
            refs, receipt = tuple([each.ref for each in answer.parents]), bred.receipts[answer.job]
            self._answered[owner].append(PaidChild(bred.ids[0], bred.structures[0], refs, answer.island, receipt))

    def own_stamps(self) -> list[Stamp]:
        """Of the islands of each disk's own peer."""
        return [stamp for disk in self._disks.values() for stamp in _own_stamps(disk)]

    def share_of_keys(self) -> float:
        """Of the segments in which these disks hold entries. Ids are hashes, so those are a fair sample."""
        config = self.config
        spans = {config.span_of(ref) for ref, each in self.held.items() if (each.retention or 0) > Retention.LEADER}
        return sum((end - first - 1) % KEYS + 1 for first, end in spans) / KEYS or 1.0

    def abandoned(self) -> list[str]:
        """The disks whose peer is known to have gone on in another folder."""
        return [
            name
            for name, disk in self._disks.items()
            if disk.peer in self.latest
            and (stamps := _own_stamps(disk))
            and not any(stamp.stands_for(self.latest[disk.peer]) for stamp in stamps)
        ]

    def seal(self) -> Seal:
        config = self.config
        run = configured(self._run, config.settings)
        retired = peerset.unpack(self._agreed.get(config.version, RunState()).retired)
        members = [each.id for each in config.members if each.id not in retired]
        line = (at for at in self._agreed if at is None or config.descends_from(self._configs[at]) is not False)
        floor = max((self._floor_under(version, config, run) for version in line), default=Floor())
        versions = self.versions()
        islands = [_islands(owner, each, self._run.islands.population, self._ended) for owner, each in versions]
        for owner, last in {each.owner: each for each in islands}.items():
            last.paid.extend(self._answered[owner])
        read, unread, may_lack_leaders = self._unread(members, run.archive.copies)
        missing = len(unread) - sum(disk.peer is None and disk.is_sound for disk in self._disks.values())
        unsent = {ref for _, each in versions for ref in each.unsent()}
        doubted = self._spooled_records(unsent).union(ref for _, each in versions for ref, *_ in each.head.unrepeated)
        unsent |= self._spooled - doubted
        held = ((ref, each) for ref, each in self.held.items() if each.traits and (each.retention or ref in unsent))
        labels = [*self._leaders, *(each.label(ref, run.problem.sign) for ref, each in held)]
        kept, _ = elites_among(labels, run.problem.signs, run.problem.step_sizes)
        leaders = sorted(each for each in self._leaders if _leads(each, floor, kept) or each.is_archived)
        results, coverage = self._results(islands, leaders, floor, kept, unsent), self._coverage
        for ref in (ref for ref in sorted(doubted - unsent) if ref in self.held):
            if not (known := results.get(ref, self.held[ref])).retention:
                results[ref] = replace(known, is_doubted=True)
        listable = unsent.union(
            *(each.listable().union(of.lineage_bests) for (_, each), of in zip(versions, islands, strict=True))
        )
        for ref in [ref for ref, each in results.items() if not (each.retention or each.is_doubted or ref in listable)]:
            results[ref] = replace(results[ref], is_listable=False)
        ranks = {each.label(ref, run.problem.sign)[:2] for ref, each in results.items() if each.retention}
        # An index may still name a result by its structure's id, when the holders have made a repeat of it.
        stale = {
            each for each in leaders if not (each.is_archived or each[:2] in ranks or each.leads(floor.rank, kept))
        }
        leaders = sorted({each.as_repeat() if each in stale else each for each in leaders})
        verdict = max((disk.verdict for disk in self._disks.values()), default=Verdict())
        lost = (label for _, each in versions for label in SetAside.unpack(each.head).lost_elites)
        lacks_elites = any(label.is_lacked_by(kept) for label in lost) or coverage.lacks_elites
        board = Board(leaders, floor.rank, floor.indexed, coverage.gap, run.archive.size, lacks_elites)
        seal = Seal(
            run.problem.sign,
            results,
            islands,
            replace(board, most_segments=coverage.most_segments),
            config.epoch,
            members,
            config.stop,
            config.settings,
            read,
            unread,
            may_lack_leaders,
            self._imports.is_open(run.fork),
            len(config.origins),
            may_lack_leaders or (missing > 0 and self._emptied(members, unread) + missing >= run.archive.copies),
            winner=_unless_displaced(self._contest.winner, results, run.problem.sign),
            is_one_draw=self._contest.inherits or bool(self._contest.unvaried and not self._contest.has_varied),
            generation=self._generation,
            repeats=self._contest.repeats,
            signs=run.problem.signs,
            steps=run.problem.step_sizes,
            lost=sorted(self.acknowledged.union(verdict.lost, verdict.unfound) - {key_of(id) for _, id in ranks}),
            unread_history=self.may_hold_the_last_history(members, unread),
            finish=config.continuation if config.phase == Phase.FINISHED else None,
            has_read_undeclared=run.fork.has_read_undeclared
            or any(d.has_read_undeclared for d in self._disks.values()),
        )
        dropped = (each for each in self._losers if each[0] > floor.rank[0])
        gap = max([self._coverage.settled(seal.ranking()).gap, *dropped])
        return replace(seal, board=replace(seal.board, gap=gap))

    def _spooled_records(self, unsent: set[bytes]) -> set[bytes]:
        """The spooled results that a resume would repeat before it lists them."""
        sign = self._run.problem.sign
        scores = [self.held[ref].fitness * sign for ref in unsent if ref in self.held]
        best = max([-math.inf, *scores, *(each.score for each in self._leaders)])
        return {ref for ref in self._spooled if self.held[ref].fitness * sign > best and not self._run.problem.noisy}

    def _floor_under(self, version: Version | None, config: Config, run: Run) -> Floor:
        """A disk from before the leaderboard was given more room has too high a floor."""
        floor = self._agreed[version].floor
        return floor.under(run.archive) if version and self._configs[version].settings != config.settings else floor

    def versions(self) -> list[tuple[int, Manifest]]:
        """The island states that no other state covers, each with its owner."""
        found: dict[int, list[Manifest]] = defaultdict(list)
        for name, disk in self._disks.items():
            for owner, new in disk.states:
                if (name, owner, new.version) in self._passed_over:
                    continue
                if not any(each.dominates(new.version) for each in found[owner]):
                    found[owner] = [*(each for each in found[owner] if not new.dominates(each.version)), new]
        return [(owner, each) for owner in sorted(found) for each in found[owner]]

    def _results(
        self, islands: list[Islands], leaders: list[Label], floor: Floor, kept: elites.Elites, unsent: Iterable[bytes]
    ) -> dict[bytes, Listed]:
        """A leader whose entries are lost or not yet written is taken from an island or an outbox."""
        members = {ref for each in islands for refs in (*each.members, each.lineage_bests) for ref in refs}
        members.update(ref for each in islands for child in each.paid for ref in child.parents)
        indexed, outboxes, results = {each[:2]: each.retention for each in leaders}, set(unsent), {}
        pinned = {ref[:ID_BYTES] for ref, each in self.held.items() if (each.retention or 0) > Retention.LEADER}
        for ref, each in self.held.items():
            rank = each.fitness * self._run.problem.sign + 0.0, ref[:ID_BYTES]
            claims = each.retention, indexed.get(rank), Retention.LEADER if ref in outboxes else None
            retention = max(filter(None, claims), default=None)
            if retention == Retention.LEADER and rank[1] not in pinned:
                retention = retention if _leads(each.label(ref, self._run.problem.sign), floor, kept) else None
            if retention or ref in members or ref in outboxes or each.is_doubted:
                results[ref] = each if retention == each.retention else replace(each, retention=retention)
        for doubted in (each for disk in self._disks.values() for each in disk.doubted):
            results.setdefault(doubted.ref, Listed(doubted.fitness, doubted.size_bytes, is_doubted=True))
        return results

    def may_hold_the_last_history(self, members: list[int], unread: list[int]) -> list[str]:
        """The history has fewer copies than the archive."""
        is_in_doubt = len(unread) + self._emptied(members, unread) >= HISTORY_COPIES
        return [f"peer {id}" for id in unread] if is_in_doubt else []

    def _emptied(self, members: list[int], unread: list[int]) -> int:
        """How many other peers have lost a disk or been retired, and the ring is not known to have made up for it.

        Each may have had a copy of an entry that only the unread hold.
        """
        config, disks = self.config, self._disks.values()
        healed = {disk.peer: disk.healed.losses for disk in disks if _own_stamps(disk)}
        stamps = ((owner, each.head.stamp) for disk in disks for owner, each in disk.states)
        lossy = {id for id, stamp in stamps if id not in healed or healed[id].merge(stamp.losses) != healed[id]}
        notes = (disk.healed.retired for disk in disks if disk.config and disk.config.generation == config.generation)
        retired = len(set(config.retired).difference(*notes)) + len(config.members) - len(members)
        return len(lossy.intersection(members).difference(unread)) + retired

    def _unread(self, members: list[int], copies: int) -> tuple[int, list[int], bool]:
        """How many members' disks were read, which were not read whole, and whether leaders may be missing with those.

        A peer that was started on an empty disk, and never heard from the ring, makes up for nothing.
        """
        abandoned = self.abandoned()
        disks = [disk for name, disk in self._disks.items() if name not in abandoned]
        disks = [disk for disk in disks if disk.config or not self._configs or not disk.is_sound]
        unnamed = [disk for disk in disks if disk.peer is None]  # each stands for some member
        read = len({disk.peer for disk in disks}.intersection(members)) + len(unnamed)
        sound = {disk.peer for disk in disks if disk.is_sound}
        unread = sorted(set(members) - sound)
        count, copies = len(unread) - sum(disk.is_sound for disk in unnamed), min(copies, len(members))
        may_be_old = 2 * read < len(members)  # the others may have gone on
        may_lack = may_be_old or count >= copies  # any peers may hold an entry's copies, as on the small side of a cut
        return read, unread if count > 0 else [], may_lack


def _leads(label: Label, floor: Floor, kept: elites.Elites) -> bool:
    """The holders may not have made a result's repeat yet."""
    return label.leads(floor.rank, kept) or (bool(label.traits) and label.as_repeat().id in kept)


def _own_stamps(disk: Inventory) -> list[Stamp]:
    return [manifest.head.stamp for owner, manifest in disk.states if owner == disk.peer]


def _islands(owner: int, manifest: Manifest, usual_population: int, ended: Container[bytes]) -> Islands:
    refs, population = manifest.members(), manifest.head.population or usual_population
    members = [
        [ref for ref in refs[start : start + population] if ref != EMPTY_SLOT]
        for start in range(0, len(refs), population)
    ]
    aside, present = SetAside.unpack(manifest.head), set(refs)
    for island, ref in aside.waiting:
        members += [[] for _ in range(len(members), island + 1)]
        members[island] += [ref] * (ref not in present)
    bests = [*manifest.head.lineage_bests, *aside.away(aside.bests)]
    waiting = (each for each in manifest.head.waiting if each.id not in ended)
    paid = [
        PaidChild(each.id, each.structure, each.parents, each.island, each.receipt) for each in waiting if each.receipt
    ]
    return Islands(owner, members, bests, [*manifest.head.borrowed, *aside.gone], paid)


def _unless_displaced(winner: Measured | None, results: dict[bytes, Listed], sign: float) -> Measured | None:
    """The ring may have stopped before it could measure the weights that the winner's id now names."""
    for ref, each in results.items() if winner and winner.result else ():
        if winner and ref.startswith(winner.id) and each.retention:
            winner = None if winner.is_displaced_by(each.fitness * sign, parse_ref(ref)[1]) else winner
    return winner
