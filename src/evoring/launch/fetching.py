"""Brings the run's snapshot to this machine from any members, none of which is trusted.

`snapshot.store` keeps a file only if it has the digest that the invitation gives it, or that an update does which the
operator has signed. Names come from those two alone, and nothing that is fetched is an archive.
"""

import os
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.evaluate.project import bans, snapshot, updates
from evoring.evaluate.project.contents import differing
from evoring.evaluate.project.packages import require_packages
from evoring.evaluate.project.withholding import require_unbanned
from evoring.evaluate.project.workspace import require_variables
from evoring.evaluate.seeding import without_seeds
from evoring.evaluate.workers.probe import problem_identity
from evoring.model.errors import EvoringError, InvalidInput, NotFound, Unsure
from evoring.model.search import Run
from evoring.web.link import Request
from evoring.web.project import PART_BYTES, Wanted, key_of


def require_what_is_not_sent(run: Run) -> None:
    """Says all that is missing at once. The peer itself compares the inputs' contents, before it applies."""
    paths = (run.problem.path_of(name) for name in run.problem.inputs)
    faults = [f"the declared input {path} is missing; copy it there" for path in paths if not os.path.exists(path)]
    for require in (require_variables, require_packages):
        try:
            require(updates.latest(run))
        except InvalidInput as error:
            faults.append(str(error))
    if faults:
        raise InvalidInput("\n".join(faults))


def changed_inputs(run: Run) -> list[str]:
    """The declared inputs, and the built-in problem's flight logs, that are not the run's on this machine."""
    names = differing(run.project.inputs, snapshot.input_digests(run.problem))
    if run.problem.is_pitch and run.problem.options.get("data"):
        names += differing(without_seeds(run.identity), without_seeds(problem_identity(run.problem)))
    return names


def fetch_project(run: Run, addresses: Sequence[str], only_news: bool = False) -> None:
    """Completes the latest snapshot in `run.folder`. The first address is asked which that is. Raises Unsure."""
    with ExitStack() as held:
        draft = Path(held.enter_context(tempfile.TemporaryDirectory(prefix=".evoring-")), "download")
        members = [held.enter_context(_Member(run, address)) for address in addresses]
        learn_bans = cache(partial(bans.exchange, run, addresses))  # the one that sends may have been away

        def downloads(of: str, name: str) -> Iterator[Path]:
            learn_bans()
            try:
                require_unbanned(run, [name])
            except InvalidInput as error:
                raise Unsure(f"this machine would be sent {error}") from None
            reason = "none answers"
            for member in list(members):
                try:
                    yield member.download(of, name, draft)
                    reason = f"the copy at {member.address} is not the run's"
                except EvoringError as error:
                    reason = str(error)
                members.append(members.pop(0))
            raise Unsure(f"no member has sent the project's {name}: {reason}")

        def store(wanted: Run) -> None:
            snapshot.store(wanted, Path(run.folder), partial(downloads, wanted.snapshot))

        if members and run.operator:
            with suppress(NotFound):
                updates.accept(run, members[0].download("", "", draft).read_bytes(), store)
        if not only_news:
            store(updates.latest(run))


def fetch_word(run: Run, address: str, timeout_s: float) -> bytes:
    """That on the run's successor, unchecked. Empty if that peer has none, or does not answer."""
    with suppress(EvoringError), _Member(run, address, timeout_s=timeout_s) as member:
        return b"".join(member.parts("", run.run_id))
    return b""


class _Member(Client):
    def download(self, of: str, name: str, path: Path) -> Path:
        with path.open("wb") as file:
            file.writelines(self.parts(of, name))
        return path

    def parts(self, of: str, name: str) -> Iterator[bytes]:
        offset = 0
        while offset <= snapshot.MOST_BYTES:
            wanted = msgspec.json.encode(Wanted(key_of(self.run), of, name, offset))
            yield (part := self._call(Request("POST", "/v1/project", wanted)))
            if len(part) < PART_BYTES:
                return
            offset += len(part)
        raise Unsure(f"{self.address} sends more than a snapshot can hold")
