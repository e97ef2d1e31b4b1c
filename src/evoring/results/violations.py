"""What to tell of a search that has found nothing feasible."""

from evoring.model.history import History

STRUCTURE_SHOWN = 300


def nothing_feasible(history: History) -> str | None:
    """For a run whose archive is empty. None unless some result had a violation."""
    violating = (row for row in history if row.violation)
    if (least := min(violating, key=lambda row: row.violation, default=None)) is None:
        return None
    structure = bytes(least.structure_json).decode()
    shown = structure[:STRUCTURE_SHOWN] + "..." * (len(structure) > STRUCTURE_SHOWN)
    return f"no result was feasible. The least violation was {least.violation:.6g}, by {shown}"
