"""The real peers in virtual time. The clock runs from the first evaluation's start until a client reads the target."""

import json
import math
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from random import Random
from typing import Any
from unittest import mock

from msgspec.structs import asdict

from evoring.host.footprint import MOST_LEADERS
from evoring.model.candidate import Candidate, Result, Structure, structure_id
from evoring.model.search import ArchiveSettings, IslandSettings, ProblemSettings, Search
from evoring.optimize.api import ISLANDS
from evoring.optimize.spaces.encoding import SMALL_ARRAYS
from evoring.peer.rpc.calls import Rpc
from evoring.proving import history
from evoring.proving.faults import Choice, Churn, Fault, Partition
from evoring.proving.scenario import Load, Machines, RingSettings, Scenario
from evoring.proving.sim import evaluator, simulate
from evoring.proving.sim.stage import Stage
from evoring.proving.workload import Shape
from studies.answer.functions import Function, Searched
from studies.answer.race import Race

READS_PER_S = 5


class Adapted:
    def __init__(self, race: Race) -> None:
        self.true_losses: dict[str, float] = {}  # by id, if there is noise
        self._race, self._weights = race, Random(0).randbytes(race.conditions.weights_bytes)

    def random(self, rng: Random) -> Structure:
        return self._race.problem.random(rng)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return self._race.problem.breed(parents[0].structure, parents[1].structure, rng)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        loss = self._race.problem.loss(structure)
        if self._race.conditions.noise:
            self.true_losses[structure_id(structure).hex()] = loss
        return Result(self._race.score(loss), self._weights)


def scenario_of(race: Race) -> Scenario:
    given, width = race.conditions, min(race.conditions.width, race.cores)
    peers, has_zones = race.cores // width, bool(given.zones_round_trip_s)
    function = race.problem if isinstance(race.problem, Function) else None
    is_noisy, islands = bool(given.noise or (function and function.is_noisy)), json.loads(given.islands)
    leaders = ArchiveSettings().size
    if function and function.space.size > SMALL_ARRAYS:  # as `init` would fit them
        islands, leaders = {"count": 1, "population": MOST_LEADERS, "wide": False} | islands, MOST_LEADERS
    elif function:
        islands = asdict(ISLANDS) | islands
    faults: list[Fault] = [Churn(per_minute=given.churn, down_s=60)] if given.churn and peers > 1 else []
    if given.cut[1]:
        faults.append(Partition(at_s=given.cut[0], for_s=given.cut[1], victims=Choice(choose="random", share=0.4)))
    return Scenario(
        seed=race.seed,
        duration_s=given.limit_s + 30,
        ring=RingSettings(peers=peers, evaluators=width, sites=3 if has_zones else 1, zones=has_zones),
        machines=Machines(site_round_trip_s=given.zones_round_trip_s),
        search=Search(
            problem=ProblemSettings(direction="minimize", noisy=is_noisy),
            islands=IslandSettings(**islands),
            archive=ArchiveSettings(size=leaders),
        ),
        workload=Shape(cost_s=given.cost_s),
        clients=Load(per_second=READS_PER_S, best=not is_noisy, status=is_noisy, get=0, top=0, submit=0),
        faults=tuple(faults),
    )


def simulated(race: Race) -> None:
    scenario, given = scenario_of(race), race.problem
    problem = Searched(given, scenario.problem, race.score) if isinstance(given, Function) else Adapted(race)
    began_s, call, costed, send = math.inf, history.call, Stage.costed, Rpc._send
    outcome, worked_s, sent = race.outcome, 0.0, dict[str, int]()

    def with_uneven_costs(stage: Stage, place: int, pid: int, *log: Callable[[history.Item], None]) -> Any:
        def cost_s(structure: Structure) -> float:
            nonlocal began_s, worked_s
            seconds = race.cost_s()
            if log:
                began_s, worked_s = min(began_s, stage.now()), worked_s + seconds
            return seconds

        logged: Any = costed(stage, place, pid)  # no checker reads its log
        logged.cost_s = cost_s
        return logged

    def counted(rpc: Rpc, address: str, payload: bytes, traffic: Any) -> bool:
        sent[traffic] = sent.get(traffic, 0) + len(payload)
        return send(rpc, address, payload, traffic)

    def read(*details: Any) -> history.Call:
        made = call(*details)
        if made.candidates:
            winner = getattr(made, "winner", None)
            id, score = made.candidates[0][:2]
            unknown = math.inf if scenario.problem.noisy else score
            race.answer(problem.true_losses.get(winner.id if winner else id, unknown), made.end - began_s)
        return made

    patches = (Stage, "costed", with_uneven_costs), (history, "call", read), (Rpc, "_send", counted)
    with ExitStack() as stack:
        for patch in (*patches, (evaluator, "BREED_S", race.conditions.breed_s)):
            stack.enter_context(mock.patch.object(*patch))
        try:
            raise RuntimeError(simulate(scenario, problem).failure or "the ring stopped early")
        finally:
            if outcome.ended_s:
                under_way_s = race.cores * race.conditions.cost_s * 13 / 24  # the mean rest of a running evaluation
                outcome.notes["busy"] = (worked_s - under_way_s) / race.cores / outcome.ended_s
                per_peer_s = scenario.ring.peers * outcome.ended_s * 1000
                outcome.notes["pushes KB/s"] = sent.pop("pushes", 0) / per_peer_s
                outcome.notes["other KB/s"] = sum(sent.values()) / per_peer_s
