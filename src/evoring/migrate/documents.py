"""Brings a run file or a search file of an earlier release up to date, as it is read. The file stays as it is.

These functions work on parsed TOML that has not been checked yet, so any value may have any type.
"""

from typing import Any

Document = dict[str, Any]


def upgrade_search(document: Document) -> None:
    """A search file names no format."""
    if isinstance(islands := document.get("islands"), dict):
        islands.pop("exchange_every", None)  # only 0.2.0 used it


def upgrade_run(document: Document) -> None:
    """A run file that is written again gets the present `format`, and keeps its `format_at_init`."""
    upgrade_search(document)
    match document:
        case {"problem": {"factory": "evoring.pitch:PitchProblem", "options": dict(options)}} if options.get("data"):
            if document.get("format", 1) in (1, 2, 3):
                options["reader"] = 1  # its scores rest on logs that were read by those rules


def clamp_settings(document: Document) -> None:
    """For a checked run with a config's settings laid over it. Format 2 let those exceed today's bounds.

    The config itself cannot be mended, since its digest names it on every disk.
    """
    document["archive"]["disk_mb"] = max(document["archive"]["disk_mb"], 0.001)
    for key in ("draw_every", "lookahead"):
        document["islands"][key] = min(document["islands"][key], 2**63 - 1)


def history_never_kept(format_at_init: int) -> str:
    """One more reason why the first rows of a run's history may be missing, as the end of a sentence about them."""
    return ", or date from evoring 0.2.0, which kept none" if format_at_init == 1 else ""


def recorded_hashes_at_init(format_at_init: int) -> bool:
    """Formats 1 and 2 recorded none, and any that were added later say nothing of the results before."""
    return format_at_init > 2
