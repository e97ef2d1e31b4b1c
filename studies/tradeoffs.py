"""Both sides of the trade-offs in journal/claims.md, third-copy.md and delta-interval.md, and the tests of growth.

    python -m studies.tradeoffs wait-bytes --seeds 3 --jobs 3

To measure another commit, put its `src` folder in PYTHONPATH, and give it a log of its own.
"""

from pathlib import Path

import cyclopts

from studies import trials
from studies.trials import Columns, Side, Study, changed, figure

SENT = "measures.resources.sent_bytes_per_s"
BYTES: Columns = {
    "KB/s": figure(SENT, 1e-3),
    "deltas": figure(f"{SENT}.deltas", 1e-3),
    "repair": figure(f"{SENT}.repair", 1e-3),
    "control": figure(f"{SENT}.control", 1e-3),
    "messages/s": figure("measures.resources.sent_messages_per_s"),
}
GOODPUT: Columns = {"goodput %": figure("measures.goodput.share", 100)}
REPEATS: Columns = {
    "twice %": figure("measures.goodput.twice_share", 100),
    "in the rejoin %": figure("measures.goodput.twice_share_in_mass_rejoin", 100),
    "dropped": figure("measures.goodput.dropped"),
    "forgone": figure("measures.goodput.forgone"),
}
LOSS: Columns = {
    "from a copy": figure("measures.recovery.work_lost_from_copy_s.count"),
    "lost s, p50": figure("measures.recovery.work_lost_from_copy_s.p50"),
    "worst": figure("measures.recovery.work_lost_from_copy_s.worst"),
    "states lost": figure("measures.recovery.states_lost"),
}
COPIES: Columns = {f"{count} copies %": figure(f"copies.{count}", 100) for count in (2, 1, 0)}
NEAR: Columns = {"all near %": figure("copies.near", 100)}
CPU: Columns = {"CPU ms an evaluation": figure("measures.resources.cpu_per_evaluation_s", 1e3)}
MACHINE: Columns = {
    "memory MB": figure("measures.resources.memory_bytes", 1e-6),
    "disk MB": figure("measures.resources.disk_bytes", 1e-6),
    "restart s": figure("measures.recovery.launch_own_disk_s.worst"),
    "from a copy s": figure("measures.recovery.launch_from_copy_s.worst"),
    "get p99 ms": figure("measures.service.get.latency_s.p99", 1e3),
    "top p99 ms": figure("measures.service.top.latency_s.p99", 1e3),
}

Changes = dict[str, object]
LIGHT: Changes = {"workload.weights_bytes": 40, "clients.per_second": 5}
SMALL_ISLANDS: Changes = {"search.islands.count": 2, "search.islands.population": 10}
CHURN_10: Changes = {"faults.0.per_minute": 0.1 / 3, "faults.1.per_minute": 0.2 / 3}


def ring(peers: int, warm_up_s: float = 40.0) -> Changes:
    """With these peers' share of the clients."""
    return {"ring.peers": peers, "warm_up": warm_up_s, "clients.per_second": peers / 6}


def restarts(duration_s: float) -> Changes:
    """A short run, in which one peer comes back with its disk and one without."""
    kill = {"kind": "kill", "at_s": duration_s / 4, "for_s": 5}
    faults = [kill | {"victims": [1]}, kill | {"victims": [2], "at_s": duration_s / 2, "disk": "empty"}]
    return {"duration_s": duration_s, "settle_s": 12, "faults": faults}


def waits(name: str, changes: Changes, waits_s: tuple[int, ...], label: str = "") -> list[Side]:
    """Plain waits, and last the shipped rule. Each is made the same whatever the state's size; `kestrel`'s is 135 s."""
    scenario, fixed = changed(name, changes), {"WAIT_BYTES_PER_S": 1e-3}
    plain = [Side(f"{label}{each} s", scenario, fixed | {"LONGEST_WAIT_S": each, "FAR_PLACES": 0}) for each in waits_s]
    return [*plain, Side(f"{label}135 s, one far", scenario, fixed | {"LONGEST_WAIT_S": 135})]


def intervals(name: str, changes: Changes, label: str = "") -> list[Side]:
    """Of one holder's deltas. Limits on a copy's age have to grow with it."""
    factors = {"DELTA_S": 1 / 3, "LAGGING_S": 2.0, "STALE_S": 5 / 3, "COPY_LAG_S": 5 / 3}
    return [
        Side(f"{label}{every_s} s", changed(name, changes), {key: each * every_s for key, each in factors.items()})
        for every_s in (3, 6, 12)
    ]


def tenfold() -> list[Side]:
    base = {**ring(4, 25.0), **restarts(40.0), "workload.weights_bytes": 2500, "clients.per_second": 20}
    base |= {"ring.aged_archive_mb": 10}
    changes: dict[str, Changes] = {
        "base": {},
        "population": {"search.islands.population": 2000},
        "candidate": {"workload.weights_bytes": 25_000, "ring.aged_archive_mb": 100},
        "archive": {"search.archive.size": 10_000, "ring.aged_archive_mb": 100},
        "clients": {"clients.per_second": 200},
    }
    return [Side(label, changed("kestrel-fast", {**base, **each})) for label, each in changes.items()]


def studies() -> dict[str, Study]:
    durable = {**ring(100, 10.0), **LIGHT, **SMALL_ISLANDS, "duration_s": 600, "clients.per_second": 1}
    tenth = {**ring(600), **LIGHT, "workload.weights_bytes": 2500}
    wiped = {**ring(40, 10.0), **LIGHT, **SMALL_ISLANDS, "faults.0.per_minute": 0.2, "faults.0.down_s": 10}
    calm = {**ring(8, 30.0), "duration_s": 32, "settle_s": 2, "faults": []}
    one_away = {**calm, "faults": [{"kind": "kill", "at_s": 4, "for_s": 15, "victims": [1]}], "settle_s": 12}
    small = [Side("kestrel", changed("kestrel", ring(40))), Side("kestrel-fast", changed("kestrel-fast", ring(16)))]
    return {
        "claims-600": Study([Side("kestrel", changed("kestrel", {**ring(600), **LIGHT}))], GOODPUT | REPEATS | BYTES),
        "claims": Study(small, GOODPUT | REPEATS | BYTES),
        "claims-cpu": Study([Side("kestrel-fast", changed("kestrel-fast", calm))], CPU | REPEATS | BYTES, True),
        "wait-bytes": Study(waits("kestrel", ring(40), (0, 30, 60, 135, 300)), GOODPUT | BYTES | COPIES | LOSS),
        "wait-100": Study(waits("kestrel", ring(100), (0, 135)), GOODPUT | BYTES | COPIES | NEAR),
        "wait-600": Study(waits("kestrel", tenth, (135,)), GOODPUT | BYTES | COPIES | NEAR | LOSS),
        "wait-risk": Study(
            waits("kestrel", durable, (0, 30, 135), "3%, ") + waits("kestrel", durable | CHURN_10, (0, 135), "10%, "),
            COPIES | NEAR | LOSS,
        ),
        "wait-cpu": Study(waits("kestrel", one_away, (0,)), CPU | BYTES, True),
        "delta-bytes": Study(intervals("kestrel", ring(40)), GOODPUT | BYTES | REPEATS | LOSS),
        "delta-loss": Study(intervals("kestrel", wiped), LOSS),
        "delta-cpu": Study(intervals("kestrel-fast", calm), CPU | BYTES, True),
        "tenfold": Study(tenfold(), GOODPUT | CPU | MACHINE | {"KB/s": figure(SENT, 1e-3)}, True),
    }


def main(study: str, seeds: int = 3, jobs: int = 1, log: Path | None = None) -> None:
    """A simulation of 40 peers at real sizes takes 7 GB for each job. Results gather in LOG, STUDY.jsonl by default."""
    chosen, log = studies()[study], log or Path(f"{study}.jsonl")
    trials.run(chosen, seeds, jobs, log)
    print(trials.table(chosen, log))


if __name__ == "__main__":
    cyclopts.run(main)
