"""What the slots of a pool have in common."""

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.repeats import Repeats
from evoring.evaluate.workers.jobs import JobQueue
from evoring.evaluate.workers.spool import Spool
from evoring.peer.orders import Output


@dataclass(frozen=True)
class Common:
    identity: Mapping[str, str]
    workers: int
    queue: JobQueue
    spool: Spool
    check: Check | None
    repeats: Repeats
    emit: Callable[[Output], None]
    collect_all: Callable[[], None]
    keep_looking: Callable[[], None]
    cannot_start: Callable[[str], None]
    ask_for_work: Callable[[], None]
    ended_trials: list[bytes]
    kills: Counter[int] = field(default_factory=Counter)  # by job, since it last advanced
    first_disk_faults: dict[bytes, float] = field(default_factory=dict)  # by id, until the structure has an outcome
