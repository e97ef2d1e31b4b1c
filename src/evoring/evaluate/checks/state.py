"""What the parts of the check share: with what this machine has passed, its samples, and its refusal."""

import asyncio
import enum
import math
from collections.abc import Callable
from typing import NoReturn

import msgspec

from evoring.evaluate.checks.drafts import CheckedBundles
from evoring.evaluate.checks.hashing import (
    which_files,
)
from evoring.evaluate.checks.samples import Samples
from evoring.evaluate.project.contents import Digests
from evoring.evaluate.protocol import Hashed
from evoring.evaluate.watch.fingerprints import Fingerprints, changed, last_states
from evoring.evaluate.watch.inputs import LATE_FILES
from evoring.model.baseline import Baseline, Flagged
from evoring.peer.orders import COMPLAINT, Failed
from evoring.peer.ports import EventLog, PeerStopped

FINGERPRINTS = 64 + LATE_FILES
LONGEST_PAUSE_S = 30.0
LAST_WORDS_S = 2.0  # for the ring to hear why
DIFFERS = "the peer's fitness function differs from the run's"
VARYING_ADVICE = (
    "If evaluations write a file of the same name, give each a temporary folder. If the fitness is meant to vary, "
    "set `noisy = true` under [problem]; if it only rounds differently, raise `tolerance` there"
)
ADVICE = f"Restore the problem's code and data, or mend this machine. {VARYING_ADVICE}"


class Standing(enum.IntEnum):
    PASSED = 0
    IN_DOUBT = 1  # a test was cut short while a record was only in the spool. Only old folders say so
    REFUSED = 2


class Passes(msgspec.Struct, array_like=True, frozen=True):
    """With what this data folder's machine has passed, oldest first."""

    fingerprints: Fingerprints = ()
    hashes: tuple[str, ...] = ()
    standing: Standing = Standing.PASSED
    files: Digests = {}  # that have been noted; see `hashing`


class Tested(msgspec.Struct, array_like=True, frozen=True):
    """What this data folder knows for `shifts`."""

    baseline: Baseline = Baseline()
    unchecked: Flagged | None = None  # what a shift would flag
    draft: Baseline = Baseline()


class Variables(msgspec.Struct, array_like=True, frozen=True):
    """Those that a noisy problem reads, as this data folder's last process had them."""

    digests: Digests = {}


class CheckState:
    def __init__(
        self,
        log: EventLog,
        kept: tuple[Passes, Samples],
        keep: Callable[[Passes | Samples | Tested], None],
        is_applicant: bool,
        bundles: CheckedBundles,
    ) -> None:
        self.log, self.keep, self.is_applicant, self.bundles = log, keep, is_applicant, bundles
        self.has_passed = asyncio.Event()
        self.refusal: str | None = None
        self.pass_on: Callable[[Failed], None] = lambda output: None  # the pool's way to the peer
        self.passes, self.samples = kept
        self.began_as = self.passes.standing
        self.is_doubted = self.passes.standing != Standing.PASSED
        self.turn = asyncio.Lock()  # one test at a time
        self.hashed = Hashed("")  # the last
        self.saved_at, self.is_saved = -math.inf, True
        self._now = asyncio.get_running_loop().time
        self._refused = asyncio.Event()
        bundles.pin(self.samples.bundles())

    def trusts(self, inputs: Fingerprints) -> bool:
        return not self.is_doubted and not changed(inputs, self.passes.fingerprints)

    async def refused(self) -> NoReturn:
        await self._refused.wait()
        await asyncio.sleep(LAST_WORDS_S if not self.is_applicant or self.has_passed.is_set() else 0)
        raise PeerStopped(self.refusal)

    def complain(self, failure: Failed) -> None:
        if not self.has_passed.is_set():  # there may be no member yet
            self.log("evaluation_failed", id=None, error=failure.error, traceback=failure.traceback)
        if self.has_passed.is_set() or not self.is_applicant:
            self.pass_on(msgspec.structs.replace(failure, job=COMPLAINT))

    def save(self) -> None:
        if not self.is_saved:
            self.saved_at, self.is_saved = self._now(), True
            self.keep(msgspec.structs.replace(self.samples))

    async def refuse(self, finding: str, advice: str = ADVICE) -> NoReturn:
        """Never ends, and so keeps the turn from every other worker."""
        message = f"{DIFFERS}: {finding}.{which_files(self.hashed)}".removesuffix(".")
        self.refusal, self.is_doubted, self.is_saved = f"{message}. {advice}", True, True
        self.stand(Standing.REFUSED)
        self.log("fitness_differs", message=message, remedy=advice)
        self.pass_on(Failed(COMPLAINT, message, "", 0.0))
        self._refused.set()
        while True:
            await asyncio.sleep(3600)

    def accept(self, inputs: Fingerprints) -> None:
        known, latest = self.passes.fingerprints, dict.fromkeys(last_states(inputs))
        if latest.keys() - known:
            fingerprints = (*(each for each in known if each not in latest), *latest)[-FINGERPRINTS:]
            self.passes = msgspec.structs.replace(self.passes, fingerprints=fingerprints)
            self.keep(self.passes)

    def stand(self, standing: Standing) -> None:
        self.passes = msgspec.structs.replace(self.passes, standing=standing)
        self.keep(self.passes)
