"""All that one machine needs to know to run its part of a drill."""

import hmac
import os
import secrets
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from evoring.evaluate.watch.inputs import BUILT_IN_HASH
from evoring.host.resources import allowed_cores
from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.search import Reference, Run
from evoring.proving import workload
from evoring.proving.drill import observed
from evoring.proving.drill.layout import Layout
from evoring.proving.scenario import Scenario
from evoring.proving.sim.baseline import with_baseline
from evoring.proving.sim.evaluator import reference_of
from evoring.web.tls import certificate_for

CLOCK_SKEW_S = 0.1  # across machines: how well their clocks must agree
_KEY_BYTES = 16


@dataclass(frozen=True, kw_only=True)
class Plan:
    scenario: Scenario
    layout: Layout
    cost: Literal["slept", "burnt"] = "slept"
    pin: bool = False
    bare_s: float = 0.0  # of a bare loop before the launch
    start_at: float | None = None  # Unix time of the launch; None: now, and on this machine alone
    key: bytes = field(default_factory=lambda: secrets.token_bytes(32), repr=False)

    def __post_init__(self) -> None:
        if not 0 <= self.bare_s <= 3600:
            raise InvalidInput(f"--bare-s is a number of seconds from 0 to 3600, not {self.bare_s:g}")

    @property
    def run_id(self) -> str:
        return self._derive("run id")[:32]

    @property
    def launch_s(self) -> float:
        """Across machines: from the start time until the ring is taken to have started."""
        return 5.0 + self.scenario.ring.peers / 40

    @property
    def audit_s(self) -> float:
        """Across machines: how long peers stay up while the first machine reads the archive."""
        ring = self.scenario.ring
        return max(5.0, min(15.0, ring.places / 4)) + ring.places / 40 + ring.peers * ring.aged_archive_mb / 600

    def cores(self) -> dict[int, set[int]]:
        """The cores of each peer that is pinned."""
        allowed, peers = sorted(os.sched_getaffinity(0))[-allowed_cores() :], self.layout.own_peers
        widths = self.scenario.ring.widths
        if self.pin and (needed := sum(widths[peer] for peer in peers)) > len(allowed):
            raise InvalidInput(
                f"--pin needs a core for each of this machine's {needed} evaluators; it has {len(allowed)}"
            )
        return {peer: {allowed.pop() for _ in range(widths[peer])} for peer in peers if self.pin}

    def run(self, logs: Path) -> Run:
        """The same on every machine, but for the folder in which the fitness function keeps its log."""
        search = self.scenario.search
        options = {"cost": self.cost, "log": ".", **msgspec.structs.asdict(self.scenario.shape)}
        problem = replace(self.scenario.problem, factory=workload.FACTORY, options=options, directory=str(logs))
        landscape = workload.Landscape(self.scenario.shape, -1, 0, lambda item: None, float)
        reference, secret = reference_of(landscape, problem, BUILT_IN_HASH), self._derive("secret")
        reference = with_baseline(reference, landscape, problem)
        if self.scenario.real_problem:
            fields = msgspec.json.decode(msgspec.json.encode(search.problem))
            settings = {name: value for name, value in fields.items() if value is not None}  # which TOML lacks
            options = {"log": ".", "problem": settings}
            problem, reference = replace(problem, factory=observed.FACTORY, options=options), Reference()
        return replace(
            create_run(replace(search, problem=problem), self.scenario.ring.named or None, {}),
            run_id=self.run_id,
            reference=reference,
            secret=secret,
            api_token=self._derive("api token"),
            certificate=certificate_for(secret, self.run_id),
        )

    def _derive(self, purpose: str) -> str:
        """Machines that were given different drills get different keys, and so never form one ring."""
        shared = (purpose, self.scenario, self.layout.hosts, self.layout.base_port, self.cost, self.start_at)
        return hmac.digest(self.key, msgspec.json.encode(shared), "sha256").hex()


def read_key(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            key = file.read(65536)
    except OSError as error:
        raise InvalidInput(f"cannot read {path}: {error.strerror}") from None
    if len(key) < _KEY_BYTES:
        raise InvalidInput(f"{path} is too short for a key; `head -c 32 /dev/urandom > {path}` makes one")
    return key
