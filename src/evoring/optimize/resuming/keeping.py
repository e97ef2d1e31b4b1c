"""The files beside its ring that a restored search needs, to behave as its own folder would.

They are read after the results, so that they name every file on which those depend.
"""

import tempfile
from pathlib import Path

import msgspec

from evoring.host.beside import OF_A_CALL, PASSES, files_in
from evoring.host.folder import FUNCTION, GIVEN
from evoring.launch.folder import RingFolder
from evoring.optimize.outcome import saved_function


def of_folder(folder: RingFolder) -> dict[str, bytes]:
    """Raises OSError."""
    found = files_in(folder.path, GIVEN, *OF_A_CALL)
    return found | {FUNCTION: msgspec.json.encode(saved_function(folder))} if FUNCTION in found else {}


def of_peers(answers: list[dict[str, bytes]]) -> dict[str, bytes]:
    """The same from what the peers in that folder have sent, which leaves out `points` and `start_from`."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = RingFolder(Path(scratch))
        for peer, files in enumerate(answers):
            (data := folder.data(peer)).mkdir()
            for name in files.keys() & {PASSES, *OF_A_CALL}:
                ((data if name == PASSES else folder.path) / name).write_bytes(files[name])
        return of_folder(folder)
