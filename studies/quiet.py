"""Every message and wake-up of a simulated `kestrel`, with light weights, and what the detectors achieve meanwhile.

    python -m studies.quiet PEERS [--seconds 60] [--requests 100] [--loss 0.4] [--cost-s 0.05] [--seed 1]

Messages are counted by the request that they are or answer. To measure another commit, put its `src` in PYTHONPATH.
"""

import statistics
from collections import Counter
from typing import Any

import cyclopts

from evoring.peer.rpc import calls
from evoring.proving.check import measure
from evoring.proving.history import Event, Exit
from evoring.proving.sim import simulate
from evoring.proving.sim.loop import Loop
from studies.trials import changed

WARM_UP_S = 25.0
ASLEEP_S = 0.002  # a loop that has run within this time is still warm


def main(
    peers: int,
    seconds: float = 60,
    requests: float = 100,
    loss: float = 0,
    cost_s: float = 0.8,
    seed: int = 0,
    churn: float = 0.03,
) -> None:
    faults: list[dict[str, object]] = [
        {"kind": "churn", "per_minute": churn / 3, "down_s": 60, "power_loss": 1, "empty": 1},
        {"kind": "churn", "per_minute": churn * 2 / 3, "down_s": 60, "old": 0.15},
    ] * bool(churn) + [{"kind": "bad_network", "loss": loss}] * bool(loss)
    workload = {"workload.weights_bytes": 40, "workload.cost_s": cost_s, "workload.fill_cost_s": cost_s}
    islands = {"search.islands.count": 2, "search.islands.population": 50 if cost_s < 0.2 else 10}
    span = {"warm_up": WARM_UP_S, "duration_s": seconds, "settle_s": 0, "finish_within_s": 20, "seed": seed}
    ring = {"ring.peers": peers, "clients.per_second": requests, "faults": faults, "search.archive.size": 100}
    messages, sent_bytes, largest, kinds = Counter[str](), Counter[str](), Counter[str](), dict[int, str]()
    wakes, last_run, drain = Counter[int](), dict[Loop, float](), Loop.drain
    begin, end = WARM_UP_S + 10, WARM_UP_S + seconds

    def tap(time: float, sender: int, receiver: int | None, payload: bytes, fate: str) -> None:
        envelope = calls._decode_envelope(payload)
        kind = kinds.setdefault(envelope.call, envelope.kind) if envelope.call else envelope.kind
        if begin <= time < end:
            messages[kind] += 1
            sent_bytes[kind] += len(payload)
            largest[kind] = max(largest[kind], len(payload))

    def counting_drain(loop: Loop) -> int:
        time = loop.clock.now
        wakes[0] += begin <= time < end and time - last_run.get(loop, 0) > ASLEEP_S
        last_run[loop] = time
        return drain(loop)

    Loop.drain = counting_drain  # type: ignore[assignment]
    run = simulate(changed("kestrel", workload | islands | span | ring), tap=tap)
    per = peers * (end - begin)
    print(f"{peers} peers, {run.failure or 'passed'}; a peer a second: {messages.total() / per:.2f} messages,", end=" ")
    print(f"{sent_bytes.total() / per / 1e3:.1f} KB, {wakes[0] / per:.1f} wake-ups")
    for kind, count in messages.most_common(14):
        print(f"  {kind:14}{count / per:6.2f}{sent_bytes[kind] / per:8.0f} B/s, at most {largest[kind]:,} B")
    measures = measure(run.history)
    goodput, recovery = measures.goodput, measures.recovery
    print(f"  goodput {goodput.share:.2%}, idle {goodput.idle_share:.2%}, twice {goodput.twice_share:.3%}")
    print(f"  token replaced: {recovery.token_replaced_s}\n  work lost from a copy: {recovery.work_lost_from_copy_s}")
    print(f"  {_detection(run.history)}")


def _detection(history: Any) -> str:
    verdicts = [event for event in history.all(Event) if event.event == "peer_down"]
    times: dict[str, list[float]] = {}
    for exit in history.all(Exit):
        after = [e.time - exit.time for e in verdicts if e.fields["peer"] == exit.peer and 0 <= e.time - exit.time < 30]
        times.setdefault(exit.how, []).extend([min(after)] if after else [])
    found = (f"{how} {statistics.fmean(t):.2f} s, worst {max(t):.2f} of {len(t)}" for how, t in times.items() if t)
    return f"{len(verdicts)} verdicts; found out: {'; '.join(found)}"


if __name__ == "__main__":
    cyclopts.run(main)
