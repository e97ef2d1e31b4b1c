"""What every part of one node shares."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from evoring.model.elites import Elites
from evoring.model.search import Run
from evoring.peer.membership.config import Config
from evoring.peer.membership.members import Members
from evoring.peer.membership.place import Place
from evoring.peer.ports import TICK_S, Ports, until_tick
from evoring.peer.replication.bundles import Fetcher
from evoring.peer.rpc.calls import Rpc
from evoring.peer.rpc.health import Health
from evoring.peer.storage.store import Store

T = TypeVar("T")


class Context:
    def __init__(self, run: Run, me: int, ports: Ports) -> None:
        self.run_file = run
        self.run = run  # with the agreed settings
        self.me = me
        self.is_applicant = True  # until it has a config that gives it its id, and has read its disk
        self.sign = run.problem.sign
        self.elites = Elites(run.problem.signs, run.problem.step_sizes)  # only `archive/index.py` changes them
        self.has_elites = len(run.problem.signs) > 1 or bool(run.problem.niches)
        self.rng = ports.rng
        self.log = ports.log
        self.has_passed = ports.evaluator.has_passed
        self.mark, self.is_local, self.behind_seeds = ports.mark, ports.is_local, ports.behind_seeds
        self.http = ports.http
        self.has_read_undeclared, self.files_of_the_call = ports.has_read_undeclared, ports.files_of_the_call
        self.history = ports.history
        self.in_flight, self.takes_turns, self.timesheet = ports.in_flight, ports.takes_turns, ports.timesheet
        self.on_evolving, self.verify, self.flagged = ports.on_evolving, ports.verify, ports.flagged
        self.wall_clock: Callable[[], float] = ports.wall_clock
        self.evaluators_clock, self.best_withheld = ports.evaluators_clock or ports.wall_clock, ports.best_withheld
        self.session = ports.rng.getrandbits(48)  # names this node for good; its incarnation number may be renumbered
        self.began = int(ports.wall_clock())
        self.tasks = asyncio.TaskGroup()
        self.store = Store(ports.disk, ports.log)
        network = ports.network
        config = Config.unstarted(run.peers)
        self.place = Place.labelled(ports.zone, network.host, ports.evaluator.slots)
        self.members = Members(config, me, network.address, network.host, ports.rng, max(run.archive.copies, 2))
        self.members.config_listeners.append(self._note_revision)
        self.revised_at = (
            -math.inf
        )  # when this peer learnt of its revision (`reconfiguration/command.py`), by `monotonic`
        self.monotonic = ports.monotonic
        self.health = Health()
        self.rpc = Rpc(network, self.members, self.health, self.spawn, ports.rng, ports.monotonic)
        self.bundles = Fetcher(ports.bundles, self.members, self.rpc, self.store, self.tasks, self.session)
        self.ring_time = self.rpc.clock.read
        self.round_s = 1.0  # between two commits; see `island_replication/replicator.py`

    @property
    def config(self) -> Config:
        return self.members.config

    def tick_in(self, about_s: float, tick_s: float = TICK_S) -> float:
        """Work that can wait a second shares the tick of the whole second, and longer waits end with a round."""
        tick_s = self.round_s if about_s >= self.round_s else 1.0 if about_s >= 1.0 else tick_s
        return until_tick(self.wall_clock(), about_s, tick_s)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Every task belongs to the node: it ends with it, and a bug in it stops the peer."""
        return self.tasks.create_task(work)

    def _note_revision(self, last: Config, config: Config) -> None:
        if (config.commands, config.phase) != (last.commands, last.phase):
            self.revised_at = self.monotonic()

    def is_remote(self, peer: int) -> bool:
        """Whether it is in another zone."""
        return self.config.zone_of(peer) != self.config.zone_of(self.me)
