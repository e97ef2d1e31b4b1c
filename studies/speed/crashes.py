"""Accounts for the core-seconds that a burnt, pinned drill lost, from the logs that `evoring drill --logs` kept.

python -m studies.speed.crashes LOGS
"""

import gc
from pathlib import Path

import cyclopts

from evoring.proving.check.facts import Facts
from evoring.proving.check.goodput import Window, evaluator_s, goodput
from evoring.proving.drill.logs import collect
from evoring.proving.drill.outside import OutsideFaults

SETTLES_S = 4  # after its first evaluation, a process counts among the others


def main(logs: Path) -> None:
    gc.disable()
    facts = Facts(collect([logs], OutsideFaults()))
    window = Window(facts.mark("measure_from"), facts.mark("measure_until"))
    all_s, shares = evaluator_s(facts, window), goodput(facts, window)
    seconds = [Window(window.begin + at, window.begin + at + 1) for at in range(int(window.end - window.begin))]
    lost_s, up_s = dict.fromkeys(seconds, 0.0), dict.fromkeys(seconds, 0.0)
    parts_s = {"launches": 0.0, "settling": 0.0}
    for process in facts.machines.processes:
        slots, settled = facts.setup.slots_of(process.peer), process.begin
        made = [each for each in process.evaluations if each.end > window.begin]

        def idle_s(begin: float, end: float) -> float:
            span = Window(max(begin, window.begin), min(end, window.end, process.end))  # noqa: B023
            return max(0.0, slots * (span.end - span.begin) - sum(map(span.work_s, made)))  # noqa: B023

        if window.begin < process.begin < window.end:
            first = min((each.begin for each in made), default=window.end)
            settled, launch_s = first + SETTLES_S, idle_s(process.begin, first)
            parts_s["launches"] += launch_s
            parts_s["settling"] += idle_s(first, settled)
            when = f"at {process.begin - window.begin:.1f} s, {process.launch.disk}"
            print(f"{when}: {launch_s:.2f} s until it evaluated, and {idle_s(first, settled):.2f} while it settled")
        for second in seconds:
            if settled <= second.begin and second.end <= process.end:
                lost_s[second] += idle_s(*second)
                up_s[second] += slots
    print("others, points by second:", *(f"{100 * lost_s[each] / (up_s[each] or 1):.1f}" for each in seconds))
    points = {name: part_s / all_s for name, part_s in parts_s.items()}
    points |= {"others": shares.idle_share - sum(points.values()), "rolled back": shares.rolled_back_share}
    points |= {"repeated": shares.repeated_share, "records": shares.records_share, "all": 1 - shares.share}
    print(f"points of {all_s:.0f} core-seconds:", ", ".join(f"{k} {100 * v:.2f}" for k, v in points.items()))


if __name__ == "__main__":
    cyclopts.run(main)
