"""Brings a run file or a search file of an earlier release up to date, as it is read. The file stays as it is.

These functions work on parsed TOML that has not been checked yet, so any value may have any type.
"""

import os
from typing import Any

Document = dict[str, Any]


def upgrade_search(document: Document) -> None:
    """A search file names no format."""
    if isinstance(islands := document.get("islands"), dict):
        islands.pop("exchange_every", None)  # only 0.2.0 used it


def upgrade_run(document: Document) -> None:
    """A run file that is written again gets the present `format`, and keeps its `format_at_init`."""
    upgrade_search(document)
    _keep_private_folders(document)
    if isinstance(reference := document.get("reference"), dict):
        for guess in ("unread", "all_files", "nearby"):  # 0.3.0 guessed these from the problem's source
            reference.pop(guess, None)
    match document:
        case {"problem": {"factory": factory, "options": dict(options)}}:
            upgrade_options(factory, options, document.get("format", 1))


def upgrade_options(factory: object, options: Document, format: object) -> None:
    """A problem's options, as a run file or an export of this format has them."""
    if factory == "evoring.pitch:PitchProblem" and options.get("data") and format in (1, 2, 3, 4):
        # Its scores rest on logs that were read by those rules. Runs that began after 0.4.0 name theirs.
        options["reader"] = options.get("reader", 2) if format == 4 else 1


def advice_for_a_subclass_of_pitch(format_at_init: int) -> str:
    """The end of a refusal. `upgrade_options` leaves a subclass alone, as its constructor may not take the option."""
    reader, when = (1, "before") if format_at_init < 4 else (2, "in")
    step = f". If the logs are unchanged, have the subclass pass reader={reader}, which reads them as {when} 0.4.0"
    return step if format_at_init <= 4 else ""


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


def names_what_it_imports(format_at_init: int) -> bool:
    """A fork's run file of 0.4.0 does not say whether it imports a backup or folders."""
    return format_at_init != 4


def upgrade_function(document: Document) -> None:
    """The `function.json` of a search by `minimize` once listed files by their full paths, with sizes and times.

    It hashed Python source by its syntax tree. Such a file, like a hint, gets the digest that stands for "unsure".
    """
    home, read = document.get("home", ""), document.setdefault("read", {})
    for path, seen in (dict.fromkeys(document.pop("hints", ()), None) | document.pop("files", {})).items():
        name = os.path.relpath(path, home) if home else path
        read[name] = "00" if seen is None or path.endswith(".py") else seen.get("sha256") or "ff"
        if seen and seen["size"] < 0:
            document["mixture"] = f"the file {path} changed during the search, so its scores are of two functions"


def could_be_isolated(format_at_init: int) -> bool:
    """A run of 0.5.0 or before had no such setting, so its user has left nothing open."""
    return format_at_init > 5


def _keep_private_folders(document: Document) -> None:
    """Only 0.4.0 gave each evaluator a private copy of a run's snapshot, and undid what it did there.

    The caller of `minimize` has always had its function work in the real folder.
    """
    match document:
        case {"problem": {"factory": str(factory)} as problem} if not factory.startswith("evoring.optimize."):
            began = (each.get("format_at_init") for each in (document, document.get("fork")) if isinstance(each, dict))
            if 4 in began and document.get("snapshot") and factory != "evoring.pitch:PitchProblem":
                problem.setdefault("isolated", "tidied")
