"""Applies the actions of a schedule to simulated machines, and records them."""

import asyncio
from collections.abc import Sequence

from evoring.proving import describe, faults, history
from evoring.proving.check.epochs import Ids
from evoring.proving.schedule import Action, Cast, Peers, severed
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.machine import Machine
from evoring.proving.sim.operator import Operator
from evoring.proving.sim.stage import Stage
from evoring.proving.sim.strangers import Stranger, wave

JOIN_SEEDS = 3


class Nemesis:
    def __init__(self, stage: Stage, machines: Sequence[Machine], operator: Operator) -> None:
        self.cast = Cast(stage.scenario.ring.peers, stage.scenario.ring.spare)
        self.heal_at = float("inf")
        self.strangers: list[Stranger] = []
        self._stage = stage
        self._machines = machines
        self._operator = operator
        self._clients = operator.clients
        self._rng = stage.rng("nemesis")
        self._starvers: dict[int, asyncio.Task[None]] = {}  # by episode

    def join_list(self) -> list[str]:
        """What an operator would pass: the first few peers, and two that are up."""
        up = [machine for machine in self._machines if machine.processes]
        chosen = [
            *self._machines[: min(JOIN_SEEDS, self._stage.scenario.ring.peers)],
            *self._rng.sample(up, min(2, len(up))),
        ]
        return list(dict.fromkeys(machine.address for machine in chosen))

    def rescue_the_stranded(self) -> None:
        """Peers that have moved can end up with no address of the others, nor the others of them. No protocol
        joins those, so the operator starts them again with one. If every machine is gone, it gets a new one."""
        if not any(machine.processes for machine in self._machines):
            machine = self._machines[0]
            machine.address, machine.medium = machine.new_address(), Medium()
            machine.launch([machine.address], "empty")
            self._stage.history.add(history.Mark(self._stage.now(), "calm"))
        unreached = {machine.address: machine for machine in self._machines if machine.processes}
        links: dict[str, list[str]] = {address: [] for address in unreached}
        for address, machine in unreached.items():
            for known in filter(links.__contains__, machine.processes[0].known_addresses()):
                links[address].append(known)
                links[known].append(address)
        groups = []
        while unreached:
            group = [unreached.popitem()[1]]
            for machine in group:
                group += [unreached.pop(other) for other in links[machine.address] if other in unreached]
            groups.append(group)
        groups.sort(key=len, reverse=True)
        for machine in (machine for group in groups[1:] for machine in group):
            machine.take_down("kill")
            machine.launch([groups[0][0].address], "intact")
            self._stage.history.add(history.Mark(self._stage.now(), "calm"))

    def apply(self, action: Action) -> None:
        stage = self._stage
        victims = self.cast.hit(action, self._answer(action))
        if action.phase == "prepare":
            for peer in victims:
                medium = self._machines[peer].medium
                self._machines[peer].backups[action.episode] = stage.now(), medium.image(), medium.files.backup()
            return
        if item := describe.condition(action, victims, len(self._machines), stage.now()):
            stage.history.add(item)
        if isinstance(action.fault, faults.Leave) and isinstance(action.victims, tuple):
            victims = action.victims  # also those that are still seeing a SIGTERM through
        match action.fault:
            case faults.Start() | faults.Stop() | faults.Retire() | faults.Drain() | faults.Recover() | faults.Change():
                self._operator.command(action.fault, victims)
            case faults.Join():
                for peer in victims:
                    self._join(self._machines[peer], action.fault)
            case faults.WrongMachines():
                self.strangers += wave(stage, victims * action.fault.count, action.fault.by, self.join_list())
            case faults.Flood() if action.phase == "begin":
                stage.loop.create_task(self._clients.flood(action.fault, victims))
            case faults.Partition():
                self._partition(action.fault, victims, action.phase == "begin")
            case faults.SlowPeer() if action.phase == "begin":
                self._starvers[action.episode] = asyncio.create_task(self._starve(action.fault, victims))
            case faults.SlowPeer():
                self._starvers.pop(action.episode).cancel()
            case faults.Crash() if action.launches:
                self._relaunch(action.fault, action.episode, victims)
            case _:
                for peer in victims:
                    self._afflict(self._machines[peer], action.fault, action.phase == "begin")

    def _join(self, machine: Machine, join: faults.Join) -> None:
        was_away, machine.has_left = machine.has_left or machine.is_spare, False
        if was_away and not self.cast.is_down(machine.id):
            if join.disk == "empty":
                machine.medium = Medium()
            machine.launch(self.join_list(), "empty" if machine.is_spare else join.disk)

    def _answer(self, action: Action) -> Sequence[int]:
        question = self.cast.question(action)
        if question is None:
            return ()
        found = self._token_holder() if question == "token_holder" else self._best_holders()
        if not found:
            why = "no peer has had the token yet"
            self._stage.history.add(history.NotApplied(self._stage.now(), f"{action.fault.kind} of {question}", why))
        return found

    def _token_holder(self) -> Sequence[int]:
        """Between two holders, or while the token is lost, the one that last pulsed."""
        peers = ((machine.id, process.peer) for machine in self._machines for process in machine.processes)
        holders = [id for id, peer in peers if peer and peer.node.token.held]
        pulses = [event.peer for event in self._stage.history.all(history.Event) if event.event == "token_pulse"]
        if not holders:
            return pulses[-1:]
        holder, now = self._rng.choice(holders), self._stage.now()
        self._stage.history.add(history.Call(now, now, holder, "peer", "", history.OK, holds_token=True))
        return [holder]

    def _best_holders(self) -> Sequence[int]:
        """Until a result has its copies, only its finder holds it. Before there is one, any peer may be about to."""
        sign = self._stage.run.problem.sign
        events = self._stage.history.all(history.Event)
        copied = [event.fields for event in events if event.event in ("replicated", "archived")]
        if not copied:
            made = self._stage.history.all(history.Evaluation)
            return [max(((sign * e.fitness, e.peer) for e in made if e.fitness is not None), default=(0, 0))[1]]
        holders = max(copied, key=lambda fields: sign * fields["fitness"])["holders"]
        ids = Ids(self._stage.history, self._stage.run.peers)
        return [ids.place_of(id, self._stage.now()) for id in holders]

    def _partition(self, partition: faults.Partition, side: Peers, begins: bool) -> None:
        cuts = self._stage.network.cuts
        for senders, receivers in severed(partition, side, len(self._machines)):
            for sender in senders:
                (cuts[sender].append if begins else cuts[sender].remove)(receivers)

    async def _starve(self, fault: faults.SlowPeer, victims: Peers) -> None:
        while True:
            for peer in victims:
                self._machines[peer].pause()
            try:
                await asyncio.sleep(fault.period_s * (1 - 1 / fault.factor))
            finally:
                for peer in victims:
                    self._machines[peer].resume()
            await asyncio.sleep(fault.period_s / fault.factor)

    def _relaunch(self, crash: faults.Crash, episode: int, victims: Peers) -> None:
        machines = [self._machines[peer] for peer in victims if not self._machines[peer].has_left]
        for machine in machines:
            machine.take_down("kill")  # one that got SIGTERM has had its time
            if crash.new_address:
                machine.address = machine.new_address()
        for machine in machines:
            machine.relaunch(crash, episode, self.join_list())
            self._stage.loop.create_task(self._clients.look_at_restart(machine.id))

    def _afflict(self, machine: Machine, fault: faults.Fault, begins: bool) -> None:
        match fault:
            case faults.Kill():
                machine.take_down("kill")
            case faults.PowerLoss() | faults.Leave():
                machine.take_down("power_loss")
            case faults.Terminate():
                if fault.leave_within_s and machine.processes:
                    self._stage.history.add(history.Notice(self._stage.now(), machine.id, fault.leave_within_s))
                machine.terminate(fault.leave_within_s)
            case faults.KillEvaluators():
                machine.kill_evaluators(fault.count)
            case faults.Twin():
                machine.start_twin(self.join_list(), next(iter(self._operator.ids([machine.id])), None))
            case faults.Pause():
                (machine.pause if begins else machine.resume)()
            case faults.SlowDisk() | faults.StalledDisk() | faults.FullDisk() | faults.UnreadableDisk():
                (machine.health.faults.append if begins else machine.health.faults.remove)(fault)
            case faults.ClockJump():
                machine.clock_error_s += fault.by_s if begins else -fault.by_s
            case faults.BadNetwork() if begins:
                self._stage.network.conditions[machine.id].append(fault)
            case faults.BadNetwork():
                self._stage.network.mend(machine.id, fault)
