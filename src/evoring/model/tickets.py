"""The files that make `start` succeed once.

A ticket names the one process that may found the ring. The first to be written is the one that everybody uses. To start
anew is to write the next, so that those who do so at the same time agree on that one too.
"""

import itertools
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from evoring.model.errors import InvalidInput
from evoring.model.files import read_text, write_private


class Tickets:
    def __init__(self, folder: Path, run_id: str) -> None:
        self._folder, self._run = folder, quote(run_id, safe="")[:200]

    def count(self) -> int:
        return next(number for number in itertools.count() if not self._path(number).exists())

    def read(self, number: int) -> str:
        return read_text(self._path(number)).strip()

    def keep(self, number: int, ticket: str) -> str:
        """Gives the ticket that is kept under this number, which is another's if that came first."""
        try:
            with suppress(FileExistsError):
                write_private(self._path(number), f"{ticket}\n".encode(), overwrite=False)
        except OSError as error:
            raise InvalidInput(
                f"cannot record the start in {self._folder}: {error.strerror}. Use a copy of the run file in a folder "
                "that you can write, and that outlasts the peers' disks"
            ) from None
        return self.read(number)

    def _path(self, number: int) -> Path:
        return self._folder / f"started-{self._run}{f'.{number}' * bool(number)}.ticket"
