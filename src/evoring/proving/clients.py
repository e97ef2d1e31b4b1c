"""The clients and the operator of a scenario, and its final audit. All that they send and get is recorded.

They know the ring only through `Request`, which the simulator serves from each peer's API and the drill over HTTP.
"""

import asyncio
import json
from bisect import bisect
from collections.abc import Awaitable, Callable, Iterable, Sequence, Sized
from functools import partial
from itertools import accumulate, cycle
from math import inf
from random import Random
from typing import Any, TypeAlias, cast

from evoring.model import limits, views
from evoring.model.candidate import structure_id
from evoring.model.errors import Conflict, EvoringError, InvalidInput
from evoring.proving import history
from evoring.proving.faults import Change, ChangeRules, Flood
from evoring.proving.history import Item, Listing, Operation
from evoring.proving.scenario import Scenario
from evoring.proving.workload import submission

Request: TypeAlias = Callable[[int, Operation, Any], Awaitable[object]]
"""One request to one peer, with no retry. It returns what the method of `PeerApi` does (`peer` is `this_peer`).

The argument is k for `top`, an id or None for `page`, an id for `get` and `weights`, a structure for `submit`, a
tuple of ids for `retire` and `drain`, `min_peers` for `start`, a dict for `continue` and `configure`, a dict and
`confirmed` for `stop_rules`, and otherwise None. It raises the errors of `model.errors`, or OSError if no answer came.
"""

RETRY_S = 0.5
RESTART_LOOKS_S = (3.0, 7.0)
KEYS_REMEMBERED = 1000
AUDIT_WEIGHTS = 2000
AUDIT_WIDTH = 16
RESUBMIT_SHARE = 0.15
RECORD_SHARE = 0.3
POOR_BONUS = -1000.0


def is_undecided(answer: object) -> bool:
    return isinstance(answer, Exception) and not isinstance(answer, Conflict | InvalidInput)


class Clients:
    def __init__(
        self,
        scenario: Scenario,
        request: Request,
        record: Callable[[Item], None],
        clock: Callable[[], float],
        machine: int = 0,
        machines: int = 1,
    ) -> None:
        """`clock` gives the history's time. Each of several machines makes its share of the load."""
        self._scenario = scenario
        self._request = request
        self._record = record
        self._clock = clock
        self._machine, self._machines = machine, machines
        self._rng = Random(f"{scenario.seed}/clients/{machine}")
        self._peers = list(range(scenario.ring.places))
        Random(f"{scenario.seed}/busy peers").shuffle(self._peers)
        ranks = range(1, max(KEYS_REMEMBERED, len(self._peers)) + 1)
        self._zipf = list(accumulate(rank**-scenario.clients.zipf for rank in ranks))
        self._keys: list[str] = []  # newest first, which is also busiest first
        self._known: set[str] = set()
        self._submitted: list[object] = []
        self._best_score = 0.0
        has: dict[Operation, object] = {"front": scenario.shape.signs, "niches": scenario.shape.niches}
        self._reads_of_elites = list(filter(has.get, has))

    async def call(self, peer: int, operation: Operation, argument: Any = None, timeout_s: float = 0.0) -> object:
        """Make and record one request. Returns the answer, or the error."""
        begin = self._clock()
        try:
            async with asyncio.timeout(timeout_s or self._scenario.clients.timeout_s):
                answer = await self._request(peer, operation, argument)
        except (EvoringError, OSError) as error:
            answer = error
        self._record(history.call(begin, self._clock(), peer, operation, _named(operation, argument), answer))
        return answer

    async def load(self, for_s: float) -> None:
        """Send requests for this long, without waiting for earlier answers, and then wait for the last ones."""
        load = self._scenario.clients
        operations: tuple[Operation, ...] = ("best", "get", "top", "submit", "status")
        weights = list(accumulate((load.best, load.get, load.top, load.submit, load.status)))
        loop = asyncio.get_running_loop()
        next_at = loop.time()
        until = next_at + for_s
        async with asyncio.TaskGroup() as requests:
            if load.per_second and self._reads_of_elites:
                requests.create_task(self._read_elites(until))
            while load.per_second and (next_at := next_at + self._gap_s()) < until:
                await asyncio.sleep(next_at - loop.time())
                operation = self._rng.choices(operations, cum_weights=weights)[0]
                requests.create_task(self._use(self._popular(self._peers), operation))

    async def _read_elites(self, until: float) -> None:
        """They have their own random stream, so the other requests of a seed stay as they are."""
        rng, loop = Random(f"{self._scenario.seed}/elites/{self._machine}"), asyncio.get_running_loop()
        per_second = self._scenario.clients.elites_per_second / self._machines
        async with asyncio.TaskGroup() as requests:
            while loop.time() + (gap_s := rng.expovariate(per_second)) < until:
                await asyncio.sleep(gap_s)
                requests.create_task(self.call(rng.choice(self._peers), rng.choice(self._reads_of_elites)))

    async def flood(self, flood: Flood, victims: Sequence[int]) -> None:
        """Submit poor structures for as long as the flood lasts. Each machine makes its share."""
        ends_s = min(flood.at_s + (flood.for_s or inf), self._scenario.duration_s)
        async with asyncio.TaskGroup() as requests:
            for _ in range(round((ends_s - flood.at_s) * flood.per_second / self._machines) if victims else 0):
                structure = submission(self._rng.getrandbits(48), POOR_BONUS)
                requests.create_task(self.call(self._rng.choice(victims), "submit", structure, flood.timeout_s))
                await asyncio.sleep(self._machines / flood.per_second)

    def _gap_s(self) -> float:
        return self._rng.expovariate(self._scenario.clients.per_second / self._machines)

    def _popular(self, items: Sequence[Any]) -> Any:
        return items[bisect(self._zipf, self._rng.random() * self._zipf[len(items) - 1], 0, len(items) - 1)]

    async def _use(self, peer: int, operation: Operation) -> None:
        argument: object = None
        if operation == "get" and not self._keys:
            operation = "top"
        if operation == "get":
            argument = self._popular(self._keys)
        elif operation == "top":
            argument = self._scenario.clients.top_k
        elif operation == "submit":
            argument = self._submission()
        answer = await self.call(peer, operation, argument)
        for seen in reversed(answer.candidates) if isinstance(answer, views.Top) else [answer]:
            if isinstance(seen, views.Ranked):
                self._remember(seen)

    def _submission(self) -> object:
        """Some repeat an earlier one, as a retry would, and some set a record."""
        if self._submitted and self._rng.random() < RESUBMIT_SHARE:
            return self._rng.choice(self._submitted)
        bonus = round(self._best_score, 3) if self._rng.random() < RECORD_SHARE else 0.0
        self._submitted.append(submission(len(self._submitted) * self._machines + self._machine, bonus))
        return self._submitted[-1]

    def _remember(self, candidate: views.Ranked) -> None:
        self._best_score = max(self._best_score, candidate.fitness * self._scenario.search.problem.sign)
        if candidate.id not in self._known:
            self._known.add(candidate.id)
            self._keys.insert(0, candidate.id)
            if len(self._keys) > KEYS_REMEMBERED:
                self._known.remove(self._keys.pop())

    async def insist(self, operation: Operation, argument: Any, within_s: float, at: Sequence[int] = ()) -> object:
        """Do as an operator does: try one peer after another until one agrees or plainly refuses."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + within_s
        peers = cycle(self._rng.sample(at or self._peers, len(at or self._peers)))
        while True:
            answer = await self.call(next(peers), operation, argument)
            if not is_undecided(answer) or loop.time() >= deadline:
                return answer
            await asyncio.sleep(RETRY_S / 10 if isinstance(answer, OSError) else RETRY_S)

    async def change(self, change: Change, within_s: float, at: Sequence[int] = ()) -> object:
        argument = (change.to, change.confirmed) if isinstance(change, ChangeRules) else change.to
        return await self.insist(cast(Operation, change.kind), argument, within_s, at)

    async def best_holders(self, within_s: float, at: Sequence[int] = ()) -> list[int]:
        """Who holds the best candidate, as the ring tells it. Empty if it does not."""
        best = await self.insist("best", None, within_s, at)
        entry = await self.insist("get", best.id, within_s, at) if isinstance(best, views.Best) else None
        return entry.holders if isinstance(entry, views.Entry) else []

    async def look_at_restart(self, peer: int) -> None:
        """Read the islands of a peer that was just launched, before new results hide what its report overstated."""
        for wait_s in RESTART_LOOKS_S:
            await asyncio.sleep(wait_s)
            await self.call(peer, "islands")

    async def wait_until_finished(self, peers: Sequence[int], within_s: float) -> bool:
        """Ask one peer until it says that the run has finished, and then all the others.

        Those are asked at once, so that their reads of the best share ballots.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + within_s

        async def has_finished(peer: int) -> bool:
            while getattr(await self.call(peer, "status"), "state", "") != "finished":
                if loop.time() >= deadline:
                    return False
                await asyncio.sleep(2 * RETRY_S)
            return True

        if peers and not await has_finished(peers[0]):
            return False
        return all(await asyncio.gather(*map(has_finished, peers[1:])))

    async def audit_peers(self, live: Sequence[int]) -> None:
        """Ask each of these peers for the best, and about itself."""
        own: tuple[Operation, ...] = ("best", "status", "peer", "islands")
        await _all(partial(self.call, peer, operation) for peer in live for operation in own)

    async def audit_archive(self, live: Sequence[int], most_weights: int = AUDIT_WEIGHTS) -> None:
        """Read the leaderboard and list the archive through these peers, and read the weights back through any."""
        asked = self._rng.sample(live, min(3, len(live)))
        for peer in asked:
            await self.call(peer, "top", min(self._scenario.search.archive.size, limits.TOP_K))
            for operation in self._reads_of_elites:
                await self.call(peer, operation)
        for peer in asked:
            if (listing := await self._list(peer)) is not None:
                self._record(listing)
                ids = [id for id, _ in listing.candidates]
                sample = self._rng.sample(ids, min(len(ids), most_weights))
                await _all(partial(self.call, self._rng.choice(live), "weights", id) for id in sample)
                return

    async def _list(self, peer: int) -> Listing | None:
        candidates: list[history.Scored] = []
        unreachable, after = 0, None
        while isinstance(page := await self.call(peer, "page", after), views.Page):
            candidates += history.scored(page.candidates)
            unreachable = max(unreachable, page.unreachable)
            if (after := page.next) is None:
                return Listing(self._clock(), peer, tuple(candidates), unreachable)
        return None


def _named(operation: Operation, argument: Any) -> str:
    if operation == "submit":
        return structure_id(argument).hex()
    if operation in ("stop_rules", "continue", "configure"):
        return json.dumps(argument[0] if operation == "stop_rules" else argument)
    return ",".join(map(str, argument)) if isinstance(argument, tuple) else "" if argument is None else str(argument)


async def stop_the_run(insist: Callable[[Operation], Awaitable[object]], lost_disks: Sized, peers: int) -> None:
    """A ring that has lost most of its disks may rightly wait to be started again. No other gets that favour."""
    if isinstance(await insist("stop"), EvoringError) and 2 * len(lost_disks) > peers:
        await insist("start")
        await insist("stop")


async def _all(calls: Iterable[Callable[[], Awaitable[object]]]) -> None:
    waiting = iter(calls)

    async def work() -> None:
        for call in waiting:
            await call()

    async with asyncio.TaskGroup() as workers:
        for _ in range(AUDIT_WIDTH):
            workers.create_task(work())
