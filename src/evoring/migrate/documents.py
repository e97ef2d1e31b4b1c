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
