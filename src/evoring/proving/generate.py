"""Random scenarios. One seed always gives the same one.

Each scenario first draws which kinds of fault, disk and victim it may use at all, and then uses only those. A run
with every kind at once is mostly down, and never reaches the states that two or three kinds reach together (swarm
testing). Faults also tend to land just after one another, since recovery is where the races are.
"""

from collections.abc import Callable, Sequence
from itertools import pairwise
from random import Random
from typing import Any, TypeVar

from evoring.model.search import ArchiveSettings, IslandSettings, ProblemSettings, Search, StopRules
from evoring.proving import faults
from evoring.proving.faults import Choice, DiskState, Fault, Rule, Victims
from evoring.proving.scenario import Load, Machines, RingSettings, Scenario
from evoring.proving.uneven import with_uneven_machines
from evoring.proving.work_shapes import with_bundles, with_other_work
from evoring.proving.workload import Shape

T = TypeVar("T")

LAB_CHURN = 0.03  # the share of the peers that crash in a minute
LARGE_RING = 100  # from here on a scenario is a lab's run with churn, not a storm of faults
DISASTER_RING = 10  # from here on, a ring that has lost power can vote with a peer absent
DISASTER_SHARE = 0.3
STARVED_SHARE = 0.15
KILLED_EVALUATORS_SHARE = 0.15
WRONG_MACHINES_SHARE = 0.1

_RULES: tuple[Rule, ...] = ("random", "neighbours", "host", "token_holder", "best_holders", "everyone")
_DISKS: tuple[DiskState, ...] = ("intact", "empty", "old", "damaged", "full")


def generate(seed: int, fewest_peers: int = 1, most_peers: int = 40, churn_per_minute: float = LAB_CHURN) -> Scenario:
    """`churn_per_minute` is for large rings; small ones draw their own, far higher."""
    rng = Random(f"generate/{seed}")
    # Small rings are drawn more often: they cost less, and a few faults bring them to the edge of a majority.
    peers = fewest_peers + int((most_peers - fewest_peers + 1) * rng.random() ** 2)
    if fewest_peers <= peers <= 2 < most_peers and rng.random() < 0.7:
        peers = rng.randint(3, min(most_peers, 9))
    if peers >= LARGE_RING:
        return _large(seed, peers, churn_per_minute, rng)
    return with_bundles(with_other_work(with_uneven_machines(_Small(seed, peers, rng).scenario())))


def _large(seed: int, peers: int, churn_per_minute: float, rng: Random) -> Scenario:
    duration_s = 90.0
    churn = faults.Churn(
        per_minute=churn_per_minute, power_loss=0.5, empty=0.33, old=0.1, damaged=0.05, new_address=0.2
    )

    def at_s() -> float:
        return round(rng.uniform(5, 55), 2)

    trouble: list[Fault] = [
        churn,
        faults.PowerLoss(at_s=at_s(), for_s=20, victims=Choice(choose="neighbours", count=3), disk=rng.choice(_DISKS)),
        faults.Kill(at_s=at_s(), for_s=25, spread_s=10, victims=Choice(choose="random", count=30)),
        faults.PowerLoss(at_s=at_s(), for_s=20, victims=Choice(choose="token_holder", count=rng.choice((1, 4)))),
    ]
    extras: list[Fault] = [
        faults.Partition(at_s=at_s(), for_s=20, victims=Choice(choose="random", share=rng.choice((0.05, 0.3, 0.5)))),
        faults.PowerLoss(at_s=at_s(), for_s=15, victims="best_holders"),
        faults.Pause(at_s=at_s(), for_s=10, victims=Choice(choose="random", count=10)),
        faults.BadNetwork(at_s=at_s(), for_s=20, loss=0.02, jitter_s=0.02, duplicate=0.01),
        faults.Leave(at_s=at_s(), victims=Choice(choose="random", count=2)),
        faults.StalledDisk(at_s=at_s(), for_s=20, victims=Choice(choose="random", share=rng.choice((0.1, 1.0)))),
        faults.FullDisk(at_s=at_s(), for_s=20, victims="host"),
        faults.UnreadableDisk(at_s=at_s(), for_s=10, victims=Choice(choose="random", share=0.3)),
    ]
    return Scenario(
        name=f"random-{seed}",
        seed=seed,
        warm_up=8.0,
        duration_s=duration_s,
        ring=RingSettings(peers=peers, hosts=rng.choice((0, peers // 8))),
        search=Search(islands=IslandSettings(count=2, population=10)),
        workload=Shape(cost_s=0.8, weights_bytes=1500),
        clients=Load(per_second=20.0),
        faults=(*trouble, *rng.sample(extras, rng.randint(0, 2))),
    )


class _Small:
    def __init__(self, seed: int, peers: int, rng: Random) -> None:
        self._seed = seed
        self._peers = peers
        self._rng = rng
        self._duration_s = float(rng.choice((20, 30, 30, 45, 60)))
        self._rules = self._some(_RULES)
        self._disks = self._some(_DISKS)
        self._moving = rng.choice((0.0, 0.0, 0.3, 1.0))
        self._moments: list[float] = []
        self._may_leave = (peers - 1) // 2  # a majority of the roster has to remain

    def scenario(self) -> Scenario:
        rng = self._rng
        weights_bytes, size = rng.choice((40, 300, 1500, 1500, 6000)), rng.choice((5, 20, 100))
        # Room for so many entries in each segment: from two, through about what the leaders need, to plenty.
        entries = rng.choice((2, 2 + size / self._peers, 8 + 4 * size / self._peers, 10_000, 10_000))
        disk_mb = round(entries * min(3, self._peers) * max(weights_bytes + 200, 4096) / 1e6, 3)
        cost_s = rng.choice((0.1, 0.3, 0.8, 0.8, 2.0)) if self._peers <= 10 else rng.choice((0.5, 0.8, 2.0))
        cores = rng.choice((1, 1 + self._peers // 8)) if rng.random() < STARVED_SHARE else 0
        burnt = cores > 0 and rng.random() < 0.5
        return Scenario(
            name=f"random-{self._seed}",
            seed=self._seed,
            warm_up=rng.choice((4.0, 4.0, 7.0)),
            duration_s=self._duration_s,
            ring=RingSettings(peers=self._peers, hosts=self._hosts()),
            machines=Machines(
                backups="files" if self._seed % 2 else "snapshots",
                latency_s=rng.choice((0.0001, 0.0005, 0.005, 0.02)),
                jitter_s=rng.choice((0.0001, 0.001, 0.01)),
                sync_s=rng.choice((0.0005, 0.004, 0.004, 0.03)),
                launch_s=rng.choice((0.05, 0.5, 1.0)) / (20 if cores else 1),  # on shared cores it is CPU time
                cores=cores,
                burnt=burnt,
            ),
            search=Search(
                problem=ProblemSettings(direction=rng.choice(("maximize", "maximize", "minimize"))),
                islands=IslandSettings(
                    count=rng.randint(1, 3), population=rng.randint(3, 6), draw_every=rng.choice((5, 50))
                ),
                archive=ArchiveSettings(size=size, disk_mb=disk_mb),
                stop=self._stop_rules(cost_s),
            ),
            workload=Shape(
                cost_s=round(cost_s * cores / self._peers, 4) if burnt else cost_s,  # so that it takes about as long
                weights_bytes=weights_bytes,
                rediscover_share=rng.choice((0.0, 0.3, 0.6)),
                pool_size=rng.choice((30, 10_000)),
                failure_share=rng.choice((0.0, 0.0, 0.05)),
                noise=rng.choice((0.0, 0.0, 0.0, 0.3)),
                trend=rng.choice((0.0, 1.0, 1.0, 10.0)),
                step=rng.choice((0.0, 0.0, 0.0, 2.0)),
            ),
            clients=Load(
                per_second=rng.choice((1.0, 3.0, 8.0)),
                top=rng.choice((0.1, 0.4)),
                submit=rng.choice((0.02, 0.15)),
                zipf=rng.choice((0.0, 1.0)),
                top_k=rng.choice((3, 10, size, 2 * size)),
            ),
            faults=(*self._faults(), *self._killed_evaluators(), *self._wrong_machines()),
        )

    def _hosts(self) -> int | tuple[int, ...]:
        rng, peers = self._rng, self._peers
        if peers < 3 or rng.random() < 0.75:
            return rng.choice((0, 0, 1, 2, 3, max(1, peers // 3)))
        cuts = {0, peers - 1, peers, *rng.sample(range(1, peers), rng.randint(0, 2))}  # the last has a lone peer
        return tuple(end - begin for begin, end in pairwise(sorted(cuts)))

    def _stop_rules(self, cost_s: float) -> StopRules:
        """Often the run ends by itself while the faults still rage."""
        after_s = round(self._duration_s * self._rng.uniform(0.4, 1.1), 1)
        each = int(after_s / cost_s) + 20
        rules = (
            StopRules(duration_s=after_s),
            StopRules(evaluations_per_peer=each),
            StopRules(evaluations=each * self._peers),
        )
        return self._rng.choice(rules) if self._rng.random() < 0.3 else StopRules()

    def _faults(self) -> tuple[Fault, ...]:
        rng = self._rng
        makers: list[Callable[[], Sequence[Fault]]] = [
            *(self._crash, self._crash, self._crash, self._partition, self._partition, self._churn, self._leave),
            *(self._stall, self._bad_disk, self._bad_network, self._clock_jump, self._operator),
            *(self._bad_disk, self._bad_disk_and_crash, self._flood),
        ]
        chosen = rng.sample(makers, rng.randint(1, 5))
        drawn = [fault for _ in range(rng.randint(2, 8)) for fault in rng.choice(chosen)()]
        if self._peers >= DISASTER_RING and rng.random() < DISASTER_SHARE:
            return (*drawn[: rng.choice((0, 1, 3))], *self._disaster())
        return tuple(drawn)

    def _disaster(self) -> list[Fault]:
        """The whole ring goes down, and many disks come back old or empty while the few that know most are away."""
        rng, peers = self._rng, self._peers
        order = rng.sample(range(peers), peers)
        away = rng.choice((1, 1, peers // 10, peers // 10 + 1))
        majority = peers // 2 + 1
        lost = rng.choice((majority - 1, majority, majority, peers, peers))  # counted with those that are away
        at_s = round(self._duration_s * rng.uniform(0.3, 0.55), 3)
        before_s, down_s = round(at_s * rng.uniform(0.6, 0.95), 3), round(rng.uniform(0.3, 3), 3)
        late, blank, intact = tuple(order[:away]), tuple(order[away:lost]), tuple(order[lost:])
        disk: DiskState = rng.choice(("old", "empty"))
        trouble: list[Fault] = [
            faults.PowerLoss(at_s=at_s, for_s=down_s, victims=blank, disk=disk, old_by_s=before_s),
            faults.PowerLoss(at_s=at_s, for_s=down_s, victims=intact),
            faults.PowerLoss(at_s=at_s, for_s=round(down_s + rng.uniform(3, 20), 3), victims=late),
        ]
        if away <= self._may_leave and rng.random() < 0.3:
            trouble[-1] = faults.Leave(at_s=at_s, victims=late)
        if rng.random() < 0.3:
            trouble.append(faults.Retire(at_s=round(at_s + down_s + rng.uniform(0, 5), 3), victims=late))
        if rng.random() < 0.7:  # so that the latest best is on a bare majority
            since_s = round(at_s - before_s, 3)
            trouble.append(faults.Partition(at_s=since_s, for_s=before_s + 0.1, victims=tuple(order[majority:])))
        return [fault for fault in trouble if isinstance(fault, faults.Aimed) and fault.victims]

    def _some(self, items: Sequence[T]) -> list[T]:
        return self._rng.sample(items, self._rng.randint(1, len(items)))

    def _at_s(self) -> float:
        rng = self._rng
        at_s = rng.uniform(0, self._duration_s)
        if self._moments and rng.random() < 0.6:
            at_s = rng.choice(self._moments) + rng.choice((0.01, 0.3, 1.0, 4.0)) * rng.random()
        return round(min(at_s, self._duration_s - 0.5), 3)

    def _timed(self) -> dict[str, Any]:
        at_s, for_s = self._at_s(), round(self._rng.choice((0.5, 3, 8, 15, 30)) * self._rng.uniform(0.3, 1.3), 3)
        self._moments += [moment for moment in (at_s, at_s + for_s) if moment < self._duration_s]
        return {"at_s": at_s, "for_s": for_s}

    def _aimed(self) -> dict[str, Any]:
        return {**self._timed(), "victims": self._victims()}

    def _victims(self) -> Victims:
        rng, peers = self._rng, self._peers
        rule = rng.choice(self._rules)
        if rule == "everyone" and rng.random() < 0.6:
            rule = "random"
        if rule in ("everyone", "host", "best_holders"):
            return rule
        sizes = (1, 1, 1, 2, 3, 4, peers // 3, (peers - 1) // 2, peers // 2, peers // 2 + 1)
        return Choice(choose=rule, count=max(1, rng.choice(sizes)))

    def _crash(self) -> list[Fault]:
        rng = self._rng
        kind = rng.choice((faults.Kill, faults.Kill, faults.PowerLoss, faults.PowerLoss, faults.Terminate))
        aimed = self._aimed()
        every_s = round(aimed["for_s"] + rng.choice((0.3, 1.5, 5.0)), 3)
        fits = 1 + int((self._duration_s - 0.1 - aimed["at_s"]) / every_s)
        crash = kind(
            **aimed,
            repeat=min(fits, rng.choice((1, 1, 1, 2, 5))),
            every_s=every_s,
            spread_s=rng.choice((0.0, 0.0, round(aimed["for_s"] / 2, 3))),
            disk=rng.choice(self._disks),
            old_by_s=rng.choice((1.0, 5.0, 30.0)),
            new_address=rng.random() < self._moving,
        )
        return [crash]

    def _churn(self) -> list[Fault]:
        rng = self._rng
        shares: dict[str, Any] = {disk: 0.2 for disk in self._disks if disk != "intact"}
        churn = faults.Churn(
            at_s=round(rng.uniform(0, self._duration_s / 2), 3),
            per_minute=rng.choice((0.3, 1.0, 2.0)),
            down_s=rng.choice((1.0, 4.0, 12.0)),
            power_loss=rng.choice((0.0, 0.5, 1.0)),
            new_address=self._moving,
            old_by_s=rng.choice((5.0, 30.0)),
            **shares,
        )
        return [churn]

    def _leave(self) -> list[Fault]:
        rng = self._rng
        if not self._may_leave:
            return self._crash()
        count = rng.randint(1, min(self._may_leave, 3))
        self._may_leave -= count
        victims, at_s = tuple(rng.sample(range(self._peers), count)), self._at_s()
        retire = faults.Retire(at_s=round(rng.uniform(at_s, self._duration_s - 0.1), 3), victims=victims)
        leave = faults.Leave(at_s=at_s, victims=victims)
        return [leave, retire] if rng.random() < 0.5 else [leave]

    def _partition(self) -> list[Fault]:
        rng = self._rng
        aimed = self._aimed()
        if aimed["victims"] == "everyone" or rng.random() < 0.2:
            aimed["victims"] = Choice(choose=rng.choice(("random", "neighbours")), share=0.5)
        partition = faults.Partition(
            **aimed,
            lose=rng.choice(("both", "both", "both", "sent", "received")),
            against=Choice(choose="random", count=rng.randint(1, 3)) if rng.random() < 0.15 else None,
            bridges="random" if rng.random() < 0.15 else None,
        )
        return [partition]

    def _stall(self) -> list[Fault]:
        rng = self._rng
        if rng.random() < 0.6:
            return [faults.Pause(**self._aimed())]
        return [faults.SlowPeer(**self._aimed(), factor=rng.choice((3, 20)), period_s=rng.choice((0.3, 1.0, 4.0)))]

    def _bad_disk(self) -> list[Fault]:
        return [self._disk_fault(self._aimed())]

    def _disk_fault(self, aimed: dict[str, Any]) -> Fault:
        rng = self._rng
        kinds: tuple[Fault, ...] = (
            faults.FullDisk(**aimed),
            faults.SlowDisk(**aimed, sync_s=rng.choice((0.1, 0.5, 3.0))),
            faults.StalledDisk(**aimed),
            faults.UnreadableDisk(**aimed, share=rng.choice((1.0, 1.0, 0.5, 0.1)), writes_fail=rng.random() < 0.6),
        )
        return rng.choice(kinds)

    def _bad_disk_and_crash(self) -> list[Fault]:
        """The same peers, often all, go down and come back early or late in a long spell of bad disks."""
        rng, peers = self._rng, self._peers
        victims = tuple(rng.sample(range(peers), min(peers, rng.choice((1, 3, peers // 2 + 1, peers, peers)))))
        at_s = round(rng.uniform(0, self._duration_s / 3), 3)
        for_s = round((self._duration_s - at_s) * rng.uniform(0.3, 1.0), 3)
        crash_s = round(at_s + for_s * rng.choice((0.0, 0.5, 0.9)), 3)
        kind = rng.choice((faults.Kill, faults.PowerLoss, faults.Terminate))
        crash = kind(at_s=crash_s, for_s=rng.choice((0.5, 3.0, 12.0)), victims=victims)
        return [self._disk_fault({"at_s": at_s, "for_s": for_s, "victims": victims}), crash]

    def _killed_evaluators(self) -> list[Fault]:
        rng = self._rng
        times = rng.choice((1, 1, 3)) if rng.random() < KILLED_EVALUATORS_SHARE else 0
        return [
            faults.KillEvaluators(at_s=self._at_s(), victims=self._victims(), count=rng.choice((1, 64)))
            for _ in range(times)
        ]

    def _wrong_machines(self) -> list[Fault]:
        """Often more than the ring has peers, or beside a peer that has just been cut off."""
        rng = self._rng
        if rng.random() >= WRONG_MACHINES_SHARE:
            return []
        victims, count = Choice(choose="random", count=rng.choice((1, 3))), rng.choice((1, 2, 8))
        return [
            faults.WrongMachines(at_s=self._at_s(), victims=victims, count=count, by=rng.choice((-100.0, 1.0, 100.0)))
        ]

    def _flood(self) -> list[Fault]:
        rng = self._rng
        return [faults.Flood(**self._aimed(), per_second=rng.choice((3.0, 15.0)), timeout_s=rng.choice((0.3, 10.0)))]

    def _bad_network(self) -> list[Fault]:
        rng = self._rng
        bad = faults.BadNetwork(
            **self._timed(),
            victims=rng.choice(("everyone", self._victims())),
            loss=rng.choice((0.0, 0.02, 0.1, 0.4)),
            duplicate=rng.choice((0.0, 0.05, 0.5)),
            reorder=rng.choice((0.0, 0.1, 0.5)),
            reorder_s=rng.choice((0.02, 0.3, 5.0)),
            delay_s=rng.choice((0.0, 0.0, 0.05, 0.5)),
            jitter_s=rng.choice((0.0, 0.02, 0.3)),
        )
        return [bad]

    def _clock_jump(self) -> list[Fault]:
        return [faults.ClockJump(**self._aimed(), by_s=self._rng.choice((-86_400, -20, 20, 86_400)))]

    def _operator(self) -> list[Fault]:
        at_s, draw = self._at_s(), self._rng.random()
        if draw < 0.4:
            return [faults.Stop(at_s=max(at_s, self._duration_s / 3))]
        if draw < 0.8 and self._peers > 1:
            full = faults.FullDisk(**{**self._timed(), "at_s": at_s}, victims="everyone", twins_only=True)
            return [faults.Twin(at_s=at_s), *([full] if self._rng.random() < 0.3 else [])]
        return [faults.Retire(at_s=at_s)]  # of a peer that is most likely up, or else will be back
