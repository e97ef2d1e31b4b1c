"""The files that some machine has come to withhold, which then no machine of the ring sends.

Only a machine that has the project can see a new `ignore`, or a new mode. It tells every member that is up, and the
others hear it by gossip. For each file the later word wins, so a ban can be lifted again.
See journal/bugs/file-ignored-later-is-sent.md.
"""

import fcntl
import socket
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.model.errors import EvoringError
from evoring.model.files import STORE, write_private
from evoring.model.search import Run
from evoring.web.link import Request
from evoring.web.project import Ban, Bans

ANSWER_S = 3.0
THREADS = 64

_unsaved: dict[Path, Bans] = {}  # a full disk must not lift a ban


def known(run: Run) -> Bans:
    """Lifted ones too."""
    found: Bans = {}
    for path in (_path(run, folder) for folder in (run.folder, *run.copied_from) if folder):
        found |= _later(_unsaved.get(path, {}), found)
        with suppress(OSError, msgspec.DecodeError):
            found |= _later(msgspec.json.decode(path.read_bytes(), type=Bans), found)
    return found


def decide(run: Run, reasons: Mapping[str, str]) -> bool:
    """Records this machine's word on these files, and says if that is news. An empty reason lifts its own ban."""
    bans, me, news = known(run), f"{socket.gethostname()}:{run.problem.directory}", Bans()
    for name, reason in reasons.items():
        last = bans.get(name, Ban(0, "", ""))
        if (reason and not last.reason) or (last.reason != reason and last.by == me):
            news[name] = Ban(max(time.time_ns() // 1_000_000, last.serial + 1), reason, me)
    hear(run, news)
    return bool(news)


def hear(run: Run, offered: Bans) -> None:
    if not (run.folder and (news := _later(offered, known(run)))):
        return
    _unsaved.setdefault(path := _path(run, run.folder), {}).update(news)
    with suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.with_suffix(".lock").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # the peers of one folder hear it together
            write_private(path, msgspec.json.encode(known(run)), overwrite=True)
            _unsaved.pop(path, None)


def exchange(run: Run, addresses: Iterable[str]) -> None:
    """Both sides end up knowing what either knew. Those that do not answer are passed over."""

    def ask(address: str) -> Bans:
        with suppress(EvoringError, msgspec.DecodeError), _Member(run, address, timeout_s=ANSWER_S) as member:
            return member.trade(ours)
        return {}

    ours = known(run)
    with ThreadPoolExecutor(THREADS) as threads:
        for theirs in threads.map(ask, dict.fromkeys(addresses)):
            hear(run, theirs)


def tell_the_ring(run: Run, addresses: Sequence[str]) -> None:
    exchange(run, [*addresses, *members_up(run, addresses)])


def members_up(run: Run, addresses: Sequence[str]) -> list[str]:
    with suppress(EvoringError), Client(run, addresses, timeout_s=ANSWER_S) as client:
        return [each.http for each in client.ring().members if each.http and each.up]
    return []


class _Member(Client):
    def trade(self, bans: Bans) -> Bans:
        return msgspec.json.decode(
            self._call(Request("POST", "/v1/project/bans", msgspec.json.encode(bans))), type=Bans
        )


def _later(offered: Bans, held: Bans) -> Bans:
    return {name: ban for name, ban in offered.items() if name not in held or ban > held[name]}


def _path(run: Run, folder: str) -> Path:
    return Path(folder, STORE, f"bans-{run.run_id}.json")
