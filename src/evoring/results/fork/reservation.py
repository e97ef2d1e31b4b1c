"""Keeps from the search the part of `stop.evaluations` that the import may need, since that is never refused.

A share of the budget that has been given out cannot be taken back. So at first the whole budget is reserved. Once a
seal has shown how large the parts are, the ring reserves enough for each part that it still owes, however late that
turns up. Every peer scores its share of the results, and so reserves its share.
"""

import math

from evoring.results.fork.intake import Intake
from evoring.results.fork.part import PROBES

UNKNOWN_S = 20.0  # the longest that the search waits for a part to open: its file server may hang


def reservation(intake: Intake, waited_s: float) -> int:
    run, imports = intake.ctx.run, intake.imports
    if not intake.is_open or run.fork.restores:
        return 0
    if not imports.largest and waited_s < UNKNOWN_S:
        return run.stop.evaluations or 0
    parts = len(intake.owed) or run.fork.peers or len(intake.members)
    if run.fork.rescore or imports.differs or (imports.largest and not imports.keeps):
        usual = run.islands.count * run.fork.population + run.archive.size // parts
        each = 2 * ((imports.largest or usual) + PROBES)  # a result that fails is tried twice
    else:
        each = PROBES
    return math.ceil(parts * each / max(1, len(intake.members)))
