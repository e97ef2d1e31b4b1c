"""Random scenarios in which the members and the rules change. One seed always gives the same one.

Each is a scenario of `generate`, in which some places begin spare. A change takes well under a second on a good
network, so most are put just before one of its faults, or just after another change, and some get a fault of their own.
Others are a preemptible fleet, whose machines are replaced in waves under a standing order.
"""

from collections.abc import Callable, Sequence
from random import Random

from msgspec.structs import replace

from evoring.model.search import MemberSettings
from evoring.proving import faults
from evoring.proving.faults import Choice, Fault
from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.scenario import ForkSettings, Scenario

FLEET_SHARE = 0.15
FLEET_S = 90.0
FORK_SHARE = 0.08


def generate_elastic(
    seed: int, fewest_peers: int = 4, most_peers: int = 24, churn_per_minute: float = LAB_CHURN
) -> Scenario:
    """The sizes are of the places."""
    base, rng = generate(seed, fewest_peers, most_peers, churn_per_minute), Random(f"elastic/{seed}")
    scenario = _fleet(base, most_peers, rng) if rng.random() < FLEET_SHARE else _Changes(base, rng).scenario()
    if rng.random() < FORK_SHARE:
        fork = ForkSettings(peers=rng.randint(1, 4), fitness=rng.choice(("same", "declared", "undeclared")))
        kept = tuple(fault for fault in scenario.faults if not _needs_a_run(fault))  # the import comes first
        workload = replace(scenario.workload, noise=0.0, bundle_bytes=0)  # an old run is only its databases
        scenario = replace(scenario, fork=fork, workload=workload, faults=kept)
    return replace(scenario, name=f"elastic-{seed}")


def _fleet(base: Scenario, places: int, rng: Random) -> Scenario:
    """Waves of up to 60% with notice and 20% without, each replaced by new machines, until the places run out."""
    peers = rng.randint(min(3, places), max(min(3, places), places // 2))
    there, spare = list(range(peers)), list(range(peers, places))
    waves: list[Fault] = []
    at_s, gap_s = 0.0, rng.choice((3.0, 8.0, 16.0))
    while spare and (at_s := round(at_s + gap_s * rng.uniform(0.3, 1.7), 3)) < FLEET_S - 2 * faults.GRACE_S:
        has_notice = rng.random() < 0.5
        count = min(len(spare), rng.randint(1, max(1, int(len(there) * (0.6 if has_notice else 0.2)))))
        victims, newcomers, spare = tuple(sorted(rng.sample(there, count))), tuple(spare[:count]), spare[count:]
        there = [*(place for place in there if place not in victims), *newcomers]
        waves += _taken_away(at_s, victims, rng.choice((8.0, 14.0)) * has_notice, rng.choice((0.0, 1.0)), FLEET_S)
        waves.append(faults.Join(at_s=max(0.0, round(at_s + rng.uniform(-3, 6), 3)), victims=newcomers))
    ring = replace(base.ring, peers=peers, spare=places - peers, roster=rng.choice((0, peers)), hosts=0)
    search = replace(base.search, members=MemberSettings(rng.choice((3.0, 12.0, 25.0))))
    kept = [fault for fault in base.faults if not _needs_a_run(fault) and base.ring.peers <= places]
    everything = (*kept[: rng.choice((0, 0, 1, 2))], *waves)
    return replace(base, duration_s=max(FLEET_S, base.duration_s), ring=ring, search=search, faults=everything)


def _taken_away(at_s: float, victims: tuple[int, ...], notice_s: float, spread_s: float, until_s: float) -> list[Fault]:
    """For good."""
    if not notice_s:
        return [faults.Leave(at_s=at_s, victims=victims)]
    gone_s = round(min(at_s + spread_s + notice_s + faults.GRACE_S, until_s - 0.1), 3)
    return [
        faults.Terminate(at_s=at_s, victims=victims, spread_s=min(spread_s, gone_s - at_s), leave_within_s=notice_s),
        faults.Leave(at_s=gone_s, victims=victims),
    ]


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
        makers += [self._wave, self._wave, self._requeue, self._recover_by_mistake]
        chosen = rng.sample(makers, rng.randint(1, 4)) + [self._join] * 2 * bool(ring.spare)
        changes = [*(() if ring.started else self._first_start()), *(self._join() if ring.spare else ())]
        changes += [fault for _ in range(rng.randint(1, 6)) for fault in rng.choice(chosen)()]
        trouble = [self._trouble_at(change.at_s) for change in changes if rng.random() < 0.3]
        # These victims exist only in a run that has been going for a while.
        kept = [fault for fault in self._kept if (ring.started and roster == peers > 2) or not _needs_a_run(fault)]
        search = replace(base.search, members=MemberSettings(rng.choice((0.0, 0.0, 0.0, 3.0, 12.0))))
        everything = (*kept, *changes, *trouble)
        warm_up = base.warm_up if ring.started else rng.choice((0.0, base.warm_up))
        return replace(base, warm_up=warm_up, ring=ring, search=search, faults=everything)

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

    def _first_start(self) -> list[Fault]:
        """Often as a batch job does it: on every node, here on a poor network, and content with half of the peers."""
        rng = self._rng
        if rng.random() < 0.4:
            return self._start()
        least, at_s = rng.randint(1, self._peers // 2 + 1), round(rng.uniform(0, 3), 3)
        poor: Fault = faults.BadNetwork(for_s=8.0, loss=0.1, delay_s=0.3, jitter_s=0.3)
        if rng.random() < 0.4:
            poor = faults.Partition(for_s=8.0, victims=self._some(range(self._peers)))
        return [poor, faults.Start(at_s=at_s, victims=tuple(range(self._peers)), min_peers=least)]

    def _wave(self) -> list[Fault]:
        """Any share of the machines goes for good, with notice or without. An operator may not wait for the heal."""
        rng, at_s = self._rng, self._at_s()
        staying = rng.randrange(self._peers)
        others = [place for place in range(self._places) if place != staying]
        victims = tuple(sorted(rng.sample(others, rng.choice((rng.randint(0, len(others)), len(others))))))
        notice_s, spread_s = rng.choice((0.0, 0.0, 8.0, 14.0, 14.0)), rng.choice((0.0, 0.4, 1.0, 5.0))
        wave = _taken_away(at_s, victims, notice_s, spread_s, self._base.duration_s)
        if not notice_s and rng.random() < 0.5:
            wave.append(faults.Recover(at_s=self._within(at_s + rng.uniform(0, 12)), victims=(staying,)))
        return wave

    def _requeue(self) -> list[Fault]:
        """The whole job ends and is run again, script and all. Tasks come late or never, and scratch may be new."""
        rng, at_s = self._rng, self._at_s()
        for_s, notice_s = round(rng.uniform(3, 15), 3), rng.choice((0.0, 8.0))
        absent = tuple(rng.sample(range(self._places), min(rng.choice((0, 1, 1, 2)), self._places - 1)))
        ending = faults.Terminate(
            at_s=at_s,
            for_s=for_s,
            victims="everyone",
            spread_s=rng.choice((0.0, 0.4)),
            disk=rng.choice(("intact", "intact", "intact", "empty")),
            new_address=rng.random() < 0.5,
            leave_within_s=notice_s,
        )
        back_s = self._within(at_s + for_s - 0.01)
        away: Fault = faults.Leave(at_s=back_s, victims=absent)
        if rng.random() < 0.4:
            away = faults.PowerLoss(at_s=back_s, for_s=round(rng.uniform(5, 30), 3), victims=absent)
        start = faults.Start(at_s=self._within(back_s + rng.uniform(0, 3)), victims=self._some(), min_peers=1)
        return [ending, away, start]

    def _recover_by_mistake(self) -> list[Fault]:
        """The machines that the operator gives up are only cut off, or only switched off."""
        rng, at_s = self._rng, self._at_s()
        side, for_s = self._some(range(self._peers)), round(rng.uniform(8, 25), 3)
        away: Fault = faults.Partition(at_s=at_s, for_s=for_s, victims=side)
        if rng.random() < 0.3:
            away = faults.PowerLoss(at_s=at_s, for_s=for_s, victims=tuple(set(range(self._places)) - set(side)))
        return [away, faults.Recover(at_s=self._within(at_s + for_s * rng.random()), victims=(rng.choice(side),))]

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
        rules["evaluations_without_improvement"] = each * self._peers // 4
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
