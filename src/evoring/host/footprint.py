"""How much disk and memory a peer will need, and whether this machine has them.

The size of a candidate and of an evaluator come from a trial evaluation, made when the run was created.
studies/footprint.py compares these estimates with real rings.
"""

import bisect
import math
import shutil
import zlib
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from evoring.host.history.files import FREE_BYTES
from evoring.host.resources import allowed_memory
from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.search import Run, configured
from evoring.peer.archive.budget import Budget, expected_elites
from evoring.peer.island_replication.replica import CACHED_OWNERS
from evoring.peer.island_replication.replicator import COPIES
from evoring.peer.replication.history import COPIES as HISTORY_COPIES
from evoring.peer.search.islands import LINEAGES
from evoring.peer.search.known import REMEMBERED

PEER_BYTES = 45e6  # the interpreter and its libraries
TABLES_BYTES = 70e6  # known ids, the index of entries and connections' buffers, as they grow
MEMBER_BYTES = 1000  # in memory, beside a candidate's own bytes
BUFFERED_CANDIDATES = 30  # in messages, in the disk's queue and as parents
LOGS_BYTES = 130e6  # the write-ahead log, the event log and the printed output, each at its limit
SPOOL_BYTES = 67e6  # an evaluator's latest results, at their limit
SPOOLED_CANDIDATES = 1000
BUNDLES_IN_HAND = 6  # for each evaluator, as parents, copies of them and results; and as many for the check
LEAST_HISTORY_MB, HISTORY_MB_EACH, MOST_HISTORY_MB = 200, 300, 4000  # the second is for each evaluator
PAGE_SLACK = 1.1
KNOWN_ID_BYTES = 10  # on disk, with the unused room in its page
ELITE_BYTES = 3000  # in the index and the store
NOTABLE_SHARE = 0.25
ISLANDS_BYTES = 1e9  # on one peer, unless that would hold fewer than the next
LEADERS_NUMBERS, FEWEST_LEADERS, MOST_LEADERS = 500_000, 8, 64  # with large arrays; see journal/arrays.md
FEWEST_MEMBERS, FEWEST_ENTRIES = 4, 12  # on a peer, and in a segment
SMALL_ISLAND = 8
OPEN_RING_PEERS = 10  # for a run file that gives no count


@dataclass(frozen=True)
class Need:
    least: float  # bytes, once the islands are full
    most: float  # after churn and a long search
    outbox: float  # more, at worst, in a long partition

    def __str__(self) -> str:
        return f"{spell_bytes(self.least)} to {spell_bytes(self.most)}"


def fitted(run: Run, chosen: Collection[str]) -> dict[str, float]:
    """Other defaults, by their dotted names, where candidates are large. What the user has `chosen` stays."""
    size, islands, archive = run.candidate_bytes, run.islands, run.archive
    if numbers := int(run.identity.get(limits.LARGE_ARRAYS, 0)):
        return {name: value for name, value in _for_arrays(run, numbers).items() if name not in chosen}
    if size <= limits.INLINE_BYTES:
        return {}
    changes: dict[str, float] = {}

    def fit(name: str, default: float, fitting: int) -> float:
        return default if name in chosen or fitting == default else changes.setdefault(name, fitting)

    members = max(FEWEST_MEMBERS, int(ISLANDS_BYTES // size))
    each = islands.population if "islands.population" in chosen else SMALL_ISLAND
    count = fit("islands.count", islands.count, max(1, min(islands.count, members // each)))
    fit("islands.population", islands.population, min(islands.population, max(FEWEST_MEMBERS, int(members // count))))
    needed = archive.copies * FEWEST_ENTRIES * size
    disk_mb = fit("archive.disk_mb", archive.disk_mb, math.ceil(max(archive.disk_mb, needed / 1e6)))

    def crowds_out_submits(leaders: int) -> bool:
        budget = Budget(replace(archive, size=leaders, disk_mb=disk_mb), _peers(run))
        return budget.for_submits(size) < budget.segment_bytes / 3

    fit("archive.size", archive.size, 1 + bisect.bisect(range(2, archive.size + 1), False, key=crowds_out_submits))
    return changes


def _for_arrays(run: Run, numbers: int) -> dict[str, float]:
    """While a search improves, most results are among a thousand leaders, and each would store its arrays."""
    size = min(max(LEADERS_NUMBERS // numbers, FEWEST_LEADERS), MOST_LEADERS)
    islands = {} if run.problem.objectives or run.problem.niches else {"islands.population": size}
    if islands and run.problem.method != "islands":  # a distribution breeds from none, so pushes would be wasted
        islands["islands.wide"] = False
    return islands | {
        "islands.count": 1,
        "islands.founders": FEWEST_LEADERS,
        "islands.parents": 2,
        "archive.size": size,
    }


def with_fitted(run: Run, chosen: Collection[str], tell: Callable[[str], None]) -> Run:
    if not (changes := fitted(run, chosen)):
        return run
    settings = ", ".join(f"{name} = {value}" for name, value in changes.items())
    tell(f"For candidates of {spell_bytes(run.candidate_bytes)}, the defaults are {settings}.")
    return configured(run, changes)


def _record_bytes(run: Run) -> int:
    return run.candidate_bytes if run.candidate_bytes <= limits.INLINE_BYTES else MEMBER_BYTES


def _link_need(run: Run, evaluators: int) -> str:
    """For a result that is kept and leads, as most do early in a search."""
    others = _peers(run) - 1
    bits = 8 * run.candidate_bytes * min(others, COPIES + run.archive.copies)
    keeping_up = bits * evaluators / max(run.reference.seconds, 0.001)
    return (
        f"A kept result is sent up to {bits // 8 // run.candidate_bytes} times. With under {keeping_up / 1e6:,.0f} "
        f"Mbit/s a peer, evaluation may wait for those copies. One copy takes over 15 s (P2) below "
        f"{8 * run.candidate_bytes / 15e6:,.1f} Mbit/s, and a full archive's lost disk over 30 s (P1) below "
        f"{8 * run.archive.disk_mb / run.archive.copies / 30:,.0f}."
    )


def history_bytes(run: Run, evaluators: int) -> tuple[float, float]:
    """The limit of a peer's history with its copies of others', and how much of that it takes even of a full disk."""
    most_mb = run.history.disk_mb or min(HISTORY_MB_EACH * max(1, evaluators), MOST_HISTORY_MB)
    return HISTORY_COPIES * 1e6 * most_mb, HISTORY_COPIES * 1e6 * (run.history.disk_mb or LEAST_HISTORY_MB)


def _history_reach(run: Run, evaluators: int, size_bytes: float) -> str:
    """Empty if it has room for the whole run. A row's size is fitted to `studies/history.py` and the pitch problem."""
    structure_bytes = len(zlib.compress(run.reference.structure.encode()))
    rows = size_bytes / min(HISTORY_COPIES, _peers(run)) / max(70 + structure_bytes / 3.5, structure_bytes / 2)
    hours = rows * run.reference.seconds / max(1, evaluators) / 3600
    if _within_the_budget(run, math.ceil(rows * _peers(run))) < rows * _peers(run):
        return ""
    if 3600 * hours > (run.stop.duration_s or math.inf):
        return ""
    time = f"{hours / 24:,.0f} days" if hours >= 48 else f"{hours:.0f} hours" if hours >= 2 else "under two hours"
    return f"about {rows / 1e6:,.1f} million evaluations" + f", or {time} at the trial's speed" * bool(hours)


def disk_need(run: Run, evaluators: int) -> Need:
    islands = _members(run) * run.candidate_bytes
    copies, cached = (1 + min(count, _peers(run) - 1) for count in (COPIES, COPIES + CACHED_OWNERS))
    elites = _elites(run) * run.candidate_bytes * min(1, run.archive.copies / _peers(run))  # whatever the budget
    archive = 2 * max(1e6 * run.archive.disk_mb, elites)  # with its spare copies
    spools = evaluators * min(SPOOL_BYTES, SPOOLED_CANDIDATES * _record_bytes(run))
    spools += BUNDLES_IN_HAND * (evaluators + 1) * (run.candidate_bytes - _record_bytes(run))
    _, history = history_bytes(run, evaluators)
    bests = LINEAGES * run.candidate_bytes  # of lineages, which outlast their members
    known = KNOWN_ID_BYTES * _within_the_budget(run, REMEMBERED)
    most = PAGE_SLACK * (cached * (islands + bests) + archive) + spools + LOGS_BYTES + history + known
    return Need(copies * islands, most, copies * _leaders(run) * run.candidate_bytes)


def memory_need(run: Run, evaluators: int) -> Need:
    each = _record_bytes(run) + MEMBER_BYTES
    shared = 0 if run.problem.gpus else min(run.shared_bytes, run.evaluator_bytes)
    least = PEER_BYTES + shared + evaluators * (run.evaluator_bytes - shared) + _members(run) * each
    # A restart holds the islands twice over for a moment, and a peer keeps the leaders that it found.
    others = _members(run) + _leaders(run) / _peers(run) + evaluators * BUFFERED_CANDIDATES
    return Need(least, least + TABLES_BYTES + _elites(run) * ELITE_BYTES + others * each, _leaders(run) * each)


def _peers(run: Run) -> int:
    return run.peers or OPEN_RING_PEERS


def _members(run: Run) -> int:
    """A short run does not fill its islands."""
    shares = (run.stop.evaluations_per_peer, run.stop.evaluations and math.ceil(run.stop.evaluations / _peers(run)))
    return min([run.islands.count * run.islands.population, *filter(None, shares)])


def _leaders(run: Run) -> int:
    return _within_the_budget(run, Budget(run.archive, _peers(run)).leaders + expected_elites(run))


def _elites(run: Run) -> int:
    return _within_the_budget(run, expected_elites(run))


def _within_the_budget(run: Run, results: int) -> int:
    totals = (run.stop.evaluations, run.stop.evaluations_per_peer and run.stop.evaluations_per_peer * _peers(run))
    return min([results, *filter(None, totals)])


def check_room(run: Run, folders: list[Path], evaluators: int) -> list[str]:
    """Warnings for peers that are about to start in these folders, which are on one file system.

    Raises InvalidInput if they are new and could not even fill their islands. A peer that has a folder is never
    refused, since the ring needs what it holds.
    """
    if not (folders and run.candidate_bytes):
        return []
    memory, source = allowed_memory()
    budgets = [("memory", memory_need(run, evaluators), memory, f"{source} {spell_bytes(memory)}")]
    used, history = 0, []
    with suppress(OSError):  # a disk that fails is the peer's to report
        used = sum(
            file.stat().st_size
            for folder in folders
            for name in ("peer.db*", "bundles/*")
            for file in folder.glob(name)
        )
        places = folders[0] / "bundles", folders[0], *folders[0].absolute().parents  # the first may be a volume
        place = next(path for path in places if path.exists())
        free = shutil.disk_usage(place).free
        budgets.append(("disk", disk_need(run, evaluators), used + free, f"{place} has {spell_bytes(free)} free"))
        most, least = history_bytes(run, evaluators)
        kept = sum(file.stat().st_size for folder in folders for file in folder.glob("history/*"))
        fitting = max(least, (kept + free - FREE_BYTES) / len(folders))
        if fitting < most - least and (reach := _history_reach(run, evaluators, fitting)):
            history = [f"{budgets[-1][-1]}, so a peer's history keeps only the rows of {reach}"]
    warnings = []
    for what, each, room, supply in budgets:
        need = Need(len(folders) * each.least, len(folders) * each.most, 0)
        who = f"{len(folders)} peers need" if len(folders) > 1 else "a peer needs"
        message = f"{who} {need} of {what}, and {supply}"
        if need.least > room and not any(folder.exists() for folder in folders):
            raise InvalidInput(f"{message}. Make room, or use fewer peers here or smaller islands")
        if need.most > room:
            warnings.append(f"{message}, which may run out")
    return warnings or history


def describe(run: Run, evaluators: int) -> str:
    if not run.candidate_bytes:
        return "A peer's need of disk and memory is not known, as no quick trial gave a result. See `evoring try`."
    disk, memory = disk_need(run, evaluators), memory_need(run, evaluators)
    lines = [
        f"A peer will need {disk} of disk and {memory} of memory, "
        f"with candidates of {spell_bytes(run.candidate_bytes)} and {evaluators} evaluator{'s' * (evaluators > 1)}."
    ]
    most, least = history_bytes(run, evaluators)
    if reach := _history_reach(run, evaluators, most):
        more = f" That takes {spell_bytes(most - least)} more, if its disk has room." * (most > least)
        lines.append(f"Its history keeps the rows of {reach}.{more}")
    if disk.outbox > NOTABLE_SHARE * disk.most or memory.outbox > NOTABLE_SHARE * memory.most:
        lines.append(
            f"A long partition can add {spell_bytes(disk.outbox)} of disk and {spell_bytes(memory.outbox)} of memory, "
            "in proportion to archive.size."
        )
    budget = Budget(run.archive, _peers(run))
    if (fitting := budget.leaders_that_fit(run.candidate_bytes)) < _within_the_budget(run, budget.leaders):
        enough_mb = math.ceil(budget.disk_mb_for_all_leaders(run.candidate_bytes))
        lines.append(
            f"Only the best {fitting:,} or so will fit once joins have made the ring uneven, not the "
            f"{budget.leaders:,} of archive.size; archive.disk_mb = {enough_mb} would hold them all."
        )
    if run.candidate_bytes > limits.INLINE_BYTES and _peers(run) > 1:
        lines.append(_link_need(run, evaluators))
    return "\n".join(lines)


def spell_bytes(size: float) -> str:
    unit, scale = next(pair for pair in (("GB", 1e9), ("MB", 1e6), ("KB", 1e3), ("bytes", 0)) if size >= pair[1])
    size /= scale or 1
    return f"{size:,.{1 if scale and size < 10 else 0}f} {unit}"
