"""Writes `falcon` for a drill across machines whose number is a multiple of three. The last third is the lost zone.

    python -m studies.speed.falcon > falcon.toml

Cut those machines off, and cut their power, a second before the time that this prints on standard error.
Two minutes later, delete their data, connect them and run the drill's command on them again. It launches no peer,
and packs their logs for `evoring drill check`.
"""

import sys

from msgspec.structs import replace

from evoring.proving.drill.layout import Layout
from evoring.proving.drill.plan import Plan
from evoring.proving.drill.session import Timetable
from evoring.proving.faults import Choice, Leave
from evoring.proving.scenario import Scenario, as_toml, load

WARM_UP_S = 45.0  # ten thousand evaluators start on far fewer cores


def in_blocks(scenario: Scenario) -> Scenario:
    """A machine runs consecutive places, so zones must be consecutive too. The widths keep their random order."""
    ring = replace(scenario.ring, shuffle=0, evaluators=tuple((1, width) for width in scenario.ring.widths))
    last_zone = Choice(choose="site", first=ring.places - 1)
    faults = tuple(replace(each, victims=last_zone) if isinstance(each, Leave) else each for each in scenario.faults)
    return replace(scenario, ring=ring, faults=faults, warm_up=WARM_UP_S)


def main() -> None:
    scenario = in_blocks(load("falcon"))
    zero = Timetable.of(Plan(scenario=scenario, layout=Layout(scenario.ring, 1024))).zero
    loss = next(fault for fault in scenario.faults if isinstance(fault, Leave))
    print(as_toml(scenario))
    print(f"The zone is lost {zero + loss.at_s:.1f} s after --start-at.", file=sys.stderr)


if __name__ == "__main__":
    main()
