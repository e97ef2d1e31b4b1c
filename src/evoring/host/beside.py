"""What a backup needs of the files beside a peer's database."""

from contextlib import suppress
from pathlib import Path

from evoring.evaluate.checks.memory import SHIFTS, recall
from evoring.evaluate.checks.state import Passes
from evoring.evaluate.project.contents import digest
from evoring.evaluate.watch.fingerprints import fingerprint
from evoring.evaluate.watch.inputs import DECLARED, FOREIGN, NOTHING_FOREIGN
from evoring.host.folder import FUNCTION
from evoring.model.record import SETUP
from evoring.model.search import Run

PASSES = "check.passes"
OF_A_CALL = FUNCTION, "reevaluated.json", "mixed", "doubted"  # the small files that `minimize` keeps beside its peers


def has_read_undeclared(run: Run, data: Path) -> bool:
    """Whether this peer has seen an input that `init` did not, since only a few structures read it. Raises OSError."""
    known = (SETUP, NOTHING_FOREIGN, fingerprint(FOREIGN, []), *map(digest, (DECLARED, *run.reference.files)))
    if not (seen := recall(data, Passes).fingerprints):
        files_in(data, PASSES)  # `recall` passes over an error
        seen = recall(data, Passes).fingerprints
    return run.problem.has_project and not all(each.startswith(known) for each in seen)


def files_of_the_call(run: Run, data: Path) -> dict[str, bytes]:
    """With this peer's notes of the files that the function has read, and in any run its baseline. Raises OSError."""
    found = files_in(data.parent, *OF_A_CALL) if run.problem.is_a_call and (data.parent / FUNCTION).exists() else {}
    return (found and found | files_in(data, PASSES)) | files_in(data, SHIFTS)


def files_in(folder: Path, *names: str) -> dict[str, bytes]:
    """Those that exist. Raises OSError."""
    found = {}
    for name in names:
        with suppress(FileNotFoundError):
            found[name] = (folder / name).read_bytes()
    return found
