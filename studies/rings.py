"""Runs a problem on simulated peers, and keeps every evaluation."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from evoring.model.candidate import Candidate, Problem, Result, Structure, structure_id
from evoring.model.search import ArchiveSettings, IslandSettings, Search, StopRules
from evoring.proving.faults import Churn
from evoring.proving.scenario import Load, RingSettings, Scenario
from evoring.proving.sim import Simulation, simulate
from evoring.proving.workload import Shape

DEFAULTS = IslandSettings()
CRASHES_A_PEER = 3
DOWN_SHARE = 0.03  # of the time: 3% of the peers crash a minute and stay down for a minute
SPARE_TIME = 1.15


class Setting(NamedTuple):
    peers: int
    evaluations: int  # of all peers together
    islands: IslandSettings
    archive_size: int = ArchiveSettings().size
    cost_s: float = 0.8  # virtual
    evaluators: int = 1  # of each peer

    @property
    def seconds(self) -> float:
        return self.evaluations / self.peers / self.evaluators * self.cost_s


class Recorder:
    """A problem that notes what another one evaluates, in order."""

    def __init__(self, problem: Problem) -> None:
        self.evaluated: list[Candidate] = []
        self.random = problem.random
        self.breed = problem.breed
        self._problem = problem

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        result = self._problem.evaluate(structure, parents)
        self.evaluated.append(Candidate(structure_id(structure).hex(), structure, result.fitness, result.weights))
        return result


def run_ring(problem: Problem, setting: Setting, seed: int, churn: bool = False) -> tuple[list[Candidate], Simulation]:
    recorder = Recorder(problem)
    scenario = Scenario(
        seed=seed,
        duration_s=SPARE_TIME * setting.seconds + 5,
        settle_s=10,
        ring=RingSettings(peers=setting.peers, evaluators=setting.evaluators),
        search=Search(
            islands=setting.islands,
            archive=ArchiveSettings(size=setting.archive_size),
            stop=StopRules(evaluations=setting.evaluations),
        ),
        workload=Shape(cost_s=setting.cost_s),
        clients=Load(per_second=0),
        faults=_churn(setting.seconds) if churn else (),
    )
    run = simulate(scenario, recorder)
    if not run.passed or len(recorder.evaluated) < setting.evaluations:
        raise RuntimeError(f"seed {seed} made {len(recorder.evaluated)} evaluations: {run.failure}")
    return recorder.evaluated[: setting.evaluations], run


def run_at_random(problem: Problem, evaluations: int, seed: int) -> list[Candidate]:
    recorder, rng = Recorder(problem), Random(seed)
    for _ in range(evaluations):
        recorder.evaluate(problem.random(rng), ())
    return recorder.evaluated


def _churn(seconds: float) -> tuple[Churn, ...]:
    """That of `kestrel`, sped up: a third of the crashes end with an empty disk, and a tenth with an old one."""
    per_minute, down_s = CRASHES_A_PEER * 60 / seconds, DOWN_SHARE * seconds / CRASHES_A_PEER
    return (
        Churn(per_minute=per_minute / 3, down_s=down_s, power_loss=1, empty=1),
        Churn(per_minute=per_minute * 2 / 3, down_s=down_s, old=0.15),
    )
