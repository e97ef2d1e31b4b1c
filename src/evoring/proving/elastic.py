"""Random scenarios in which the members and the rules change. One seed always gives the same one.

Each is a scenario of `generate`, in which some places begin spare. A change takes well under a second on a good
network, so most are put just before one of its faults, or just after another change, and some get a fault of their own.
"""

from collections.abc import Callable, Sequence
from random import Random

from msgspec.structs import replace

from evoring.model.search import MemberSettings
from evoring.proving import faults
from evoring.proving.faults import Choice, Fault
from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.scenario import Scenario


def generate_elastic(
    seed: int, fewest_peers: int = 4, most_peers: int = 24, churn_per_minute: float = LAB_CHURN
) -> Scenario:
    """The sizes are of the places."""
    return _Changes(generate(seed, fewest_peers, most_peers, churn_per_minute), Random(f"elastic/{seed}")).scenario()


class _Changes:
    def __init__(self, base: Scenario, rng: Random) -> None:
        self._base = base
        self._rng = rng
        self._places = base.ring.peers
        self._peers = rng.choice(
            (self._places, rng.randint(1, self._places), rng.randint(min(3, self._places), self._places))
        )
        self._kept = list(base.faults[: rng.choice((0, 1, 2, 4, 20))])
        self._moments = [fault.at_s for fault in self._kept]

    def scenario(self) -> Scenario:
        base, rng, peers = self._base, self._rng, self._peers
        roster = rng.choice((peers, peers, 0, 0, rng.randint(1, self._places)))
        ring = replace(base.ring, peers=peers, spare=self._places - peers, roster=roster, started=rng.random() < 0.9)
        if roster != peers:
            ring = replace(ring, min_peers=rng.randint(peers // 2 + 1, peers))
        makers: list[Callable[[], Sequence[Fault]]] = [self._join, self._drain, self._drain, self._leave_on_exit]
        makers += [self._retire, self._rules, self._configure, self._continue, self._start]
        chosen = rng.sample(makers, rng.randint(1, 4)) + [self._join] * 2 * bool(ring.spare)
        changes = [*(() if ring.started else self._start()), *(self._join() if ring.spare else ())]
        changes += [fault for _ in range(rng.randint(1, 6)) for fault in rng.choice(chosen)()]
        trouble = [self._trouble_at(change.at_s) for change in changes if rng.random() < 0.3]
        # These victims exist only in a run that has been going for a while.
        kept = [fault for fault in self._kept if (ring.started and roster == peers > 2) or not _needs_a_run(fault)]
        search = replace(base.search, members=MemberSettings(rng.choice((0.0, 0.0, 0.0, 3.0, 12.0))))
        everything = (*kept, *changes, *trouble)
        return replace(base, name=f"elastic-{base.seed}", ring=ring, search=search, faults=everything)

    def _at_s(self) -> float:
        rng = self._rng
        at_s = rng.uniform(0, self._base.duration_s)
        if self._moments and rng.random() < 0.6:
            at_s = rng.choice(self._moments) + rng.choice((-4.5, -1.0, -0.3, -0.03, 0.0, 0.1, 2.0, 6.0)) * rng.random()
        self._moments.append(at_s := self._within(at_s))
        return at_s

    def _within(self, at_s: float) -> float:
        return round(min(max(at_s, 0.0), self._base.duration_s - 0.5), 3)

    def _some(self, among: Sequence[int] = ()) -> tuple[int, ...]:
        among = among or range(self._places)
        count = self._rng.choice((1, 1, 2, 3, len(among) // 3, len(among) // 2, len(among) - 3, len(among)))
        return tuple(sorted(self._rng.sample(among, min(max(count, 1), len(among)))))

    def _trouble_at(self, at_s: float) -> Fault:
        """A newcomer becomes a voter some 4 s after its launch."""
        rng = self._rng
        at_s = self._within(at_s + rng.choice((0.02, 0.1, 0.3, 1.0, 6.0)) * rng.random())
        for_s, victims = round(rng.choice((0.5, 4.0, 15.0)) * rng.uniform(0.3, 1.3), 3), self._some()
        if rng.random() < 0.35:
            return faults.Partition(at_s=at_s, for_s=for_s, victims=victims)
        kind, disk = rng.choice((faults.Kill, faults.PowerLoss)), rng.choice(_DISKS)
        return kind(at_s=at_s, for_s=for_s, victims=victims, disk=disk, old_by_s=rng.choice((1.0, 8.0, 30.0)))

    def _start(self) -> list[Fault]:
        at_s = self._at_s() if self._rng.random() < 0.5 else self._within(self._rng.uniform(0, 3))
        return [faults.Start(at_s=at_s, victims=self._some(range(self._peers) if self._rng.random() < 0.8 else ()))]

    def _join(self) -> list[Fault]:
        spare = range(self._peers, self._places) if self._rng.random() < 0.8 else ()
        join = faults.Join(at_s=self._at_s(), victims=self._some(spare), disk=self._rng.choice(("empty", "intact")))
        if len(join.victims if isinstance(join.victims, tuple) else ()) < self._peers or self._rng.random() < 0.6:
            return [join]
        # The old voters are the smaller side, and the newcomers do not vote yet.
        at_s = self._within(join.at_s + self._rng.uniform(1, 5))
        return [
            join,
            faults.Partition(at_s=at_s, for_s=20.0, victims=tuple(range(self._peers))),
            faults.Retire(at_s=self._within(at_s + 12), victims=join.victims),
        ]

    def _drain(self) -> list[Fault]:
        return [faults.Drain(at_s=self._at_s(), victims=self._some())]

    def _leave_on_exit(self) -> list[Fault]:
        rng = self._rng
        for_s, within_s = round(rng.choice((3.0, 12.0, 40.0)) * rng.uniform(0.5, 1.2), 3), rng.choice((1.0, 8.0, 20.0))
        spread_s, disk = rng.choice((0.0, 0.0, 0.4, for_s / 2)), rng.choice(_DISKS)
        return [
            faults.Terminate(
                at_s=self._at_s(),
                for_s=for_s,
                victims=self._some(),
                spread_s=spread_s,
                disk=disk,
                leave_within_s=within_s,
            )
        ]

    def _retire(self) -> list[Fault]:
        """Of peers that come back."""
        rng, at_s = self._rng, self._at_s()
        victims, for_s = self._some()[: max(1, self._places // 3)], round(rng.uniform(4, 20), 3)
        away: Fault = faults.Partition(at_s=at_s, for_s=for_s, victims=victims)
        if rng.random() < 0.6:
            away = faults.PowerLoss(at_s=at_s, for_s=for_s, victims=victims, disk=rng.choice(_DISKS))
        return [away, faults.Retire(at_s=self._within(at_s + for_s * rng.random()), victims=victims)]

    def _patch(self) -> dict[str, int | float]:
        rng = self._rng
        after_s = round(self._base.duration_s * rng.choice((0.3, 0.8, 1.5, 100)) * rng.uniform(0.7, 1.3), 1)
        each = int(after_s / max(self._base.workload.cost_s, 0.1)) + 20
        rules = {"duration_s": after_s, "evaluations_per_peer": each, "evaluations": each * self._peers}
        return dict(rng.sample(sorted(rules.items()), rng.choice((1, 1, 2))))

    def _rules(self) -> list[Fault]:
        rng, at_s = self._rng, self._at_s()
        times = (
            self._within(at_s + rng.choice((0.0, 0.0, 0.02, 3.0)) * rng.random()) for _ in range(rng.randint(1, 3))
        )
        return [faults.ChangeRules(at_s=time, to=self._patch(), confirmed=rng.random() < 0.3) for time in times]

    def _configure(self) -> list[Fault]:
        rng, at_s = self._rng, self._at_s()
        settings: dict[str, int | float] = {
            "archive.size": rng.choice((5, 20, 100)),
            "archive.disk_mb": round(self._base.search.archive.disk_mb * rng.choice((0.7, 2, 10)), 3),
            "islands.count": rng.randint(1, 4),
            "islands.population": rng.randint(2, 8),
            "problem.timeout_s": rng.randint(100, 1000),
            "members.retire_after_s": rng.choice((0, 12)),
        }
        return [
            faults.Configure(at_s=at_s, to=dict([each]))
            for each in rng.sample(sorted(settings.items()), rng.randint(1, 3))
        ]

    def _continue(self) -> list[Fault]:
        rng, at_s = self._rng, self._at_s()
        times = (
            self._within(at_s + rng.choice((0.5, 4.0, 12.0)) * rng.uniform(0.5, 1)) for _ in range(rng.randint(1, 3))
        )
        return [faults.Stop(at_s=at_s), *(faults.Continue(at_s=time, to=self._patch()) for time in times)]


_DISKS: tuple[faults.DiskState, ...] = ("intact", "intact", "intact", "empty", "old")


def _needs_a_run(fault: Fault) -> bool:
    victims = getattr(fault, "victims", ())
    return (victims.choose if isinstance(victims, Choice) else victims) in ("token_holder", "best_holders")
