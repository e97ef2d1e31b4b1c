"""What all the parts of one simulation share."""

import traceback
from collections.abc import Callable
from random import Random

from evoring.model.candidate import Problem
from evoring.model.search import Run
from evoring.proving.history import History, Item
from evoring.proving.scenario import Scenario
from evoring.proving.sim.baseline import with_baseline
from evoring.proving.sim.cpu import Cores
from evoring.proving.sim.evaluator import Costed, Logged, reference_of
from evoring.proving.sim.files import Files
from evoring.proving.sim.loop import Clock
from evoring.proving.sim.network import Network, Socket, Tap
from evoring.proving.sim.old_run import OldRun, fork_of
from evoring.proving.workload import Landscape


class Stage:
    def __init__(self, scenario: Scenario, problem: Problem | None, tap: Tap | None, old: OldRun | None = None) -> None:
        self.old = old
        self.scenario = scenario
        self.problem = problem
        self.clock = Clock()
        self.loop = self.clock.new_loop(lambda error: self.fail("the simulator", error))  # of clients and operator
        self.history = History()
        self.errors: list[str] = []
        self.network = Network(self.clock, scenario.machines, scenario.ring, self.rng("network"), tap)
        self.pids = 0
        self.folders: dict[Socket, Files] = {}  # of each process
        self.harmed: set[bytes] = set()  # bundles of which a fault has spoilt some copy
        self.places: dict[str, int] = {}  # by address
        cores = scenario.machines.cores
        self.cores = Cores(cores, self.clock.new_loop(lambda error: self.fail("the cores", error))) if cores else None
        search = scenario.search
        self.run = Run(
            problem=scenario.problem,
            islands=search.islands,
            archive=search.archive,
            members=search.members,
            stop=search.stop,
            run_id=self.rng("run").randbytes(16).hex(),
            peers=scenario.ring.named,
            api_token="simulated",
            secret=self.rng("secret").randbytes(32).hex(),
            fork=fork_of(scenario),
            reference=with_baseline(
                reference_of(at_init := self.costed(-1, 0), scenario.problem), at_init, scenario.problem
            ),
        )

    def costed(self, place: int, pid: int, log: Callable[[Item], None] = lambda item: None) -> Costed:
        """The problem for one process."""
        if self.problem is None:
            return Landscape(self.scenario.shape, place, pid, log, self.now)
        return Logged(self.problem, self.scenario.workload.cost_s, place, pid, log, self.now)

    def now(self) -> float:
        return self.clock.now

    def rng(self, purpose: str) -> Random:
        return Random(f"{self.scenario.seed}/{purpose}")

    def fail(self, who: str, error: BaseException) -> None:
        """An exception that nothing handled is a bug, and ends the simulation."""
        cause = error
        while isinstance(cause, BaseExceptionGroup):
            cause = cause.exceptions[0]
        frames = traceback.extract_tb(cause.__traceback__)
        where = (
            f" in {frames[-1].name} ({frames[-1].filename.rpartition('/')[2]}:{frames[-1].lineno})" if frames else ""
        )
        headline = " ".join(f"{type(cause).__name__}: {cause}".split())[:200]
        details = "".join(traceback.format_exception(cause))
        self.errors.append(f"{headline}{where}, on {who} at {self.clock.now:.3f} s\n{details}")
        self.clock.halted = True
