"""Which peers of a ring run on this machine."""

import re
from collections.abc import Sequence
from pathlib import Path

from evoring.evaluate.isolation.copies import require_room
from evoring.evaluate.workers.devices import environment_of, within_gpus
from evoring.host.footprint import check_room
from evoring.host.resources import allowed_cores
from evoring.launch.folder import PeerName, RingFolder
from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.files import STORE
from evoring.model.search import Run, Search


def local_peers(search: Search) -> int:
    """How many peers a ring on this machine has, unless the user says."""
    return within_gpus(max(3, allowed_cores() // search.problem.threads), search.problem.gpus)


def evaluators_here(search: Search) -> int:
    """As many as this machine has cores and GPUs for."""
    return within_gpus(max(1, allowed_cores() // search.problem.threads), search.problem.gpus)


def room_for(run: Run, folder: RingFolder, peers: Sequence[PeerName], evaluators: int) -> list[str]:
    """As `check_room`, for those of these peers that are not yet taking their share. Too few GPUs are refused."""
    environment_of(len(peers) * evaluators - 1, run.problem.gpus)
    starting = [folder.data(peer) for peer in peers if not folder.is_running(peer)]
    if run.problem.isolated:  # each peer checks only for its own copies, and they start together
        require_room(run, Path(run.folder, STORE, run.snapshot, "files"), folder.path, len(starting) * evaluators)
    return check_room(run, starting, evaluators)


def even_share(machine: int, machines: int, peers: int) -> list[int]:
    """Every id falls to exactly one machine, whatever their cores."""
    if not peers:
        raise InvalidInput("this run file sets no ids aside, so leave out --machines")
    if not 1 <= machines <= peers:
        raise InvalidInput(f"--machines is from 1 to the run's {peers} peers, not {machines}")
    if not 0 <= machine < machines:
        raise InvalidInput(f"--machine is from 0 to {machines - 1}, not {machine}")
    return list(range(machine * peers // machines, (machine + 1) * peers // machines))


def parse_ids(text: str, peers: int, open_length: int) -> list[int]:
    """Read a list such as `0-3,8`. The open range `16-` gives up to `open_length` ids."""
    ids: set[int] = set()
    for part in text.split(","):
        match = re.fullmatch(r"\s*([0-9]{1,9})(-([0-9]{0,9}))?\s*", part)
        if not match:
            raise InvalidInput(f"peer ids are a list such as 0-3,8, not {text!r}")
        first = int(match[1])
        last = first if not match[2] else int(match[3]) if match[3] else min(first + open_length, peers) - 1
        if not first <= last < peers:
            raise InvalidInput(f"{part.strip()} names no peer of this run, whose ids go from 0 to {peers - 1}")
        ids.update(range(first, last + 1))
        if len(ids) > limits.PEERS:
            raise InvalidInput(f"{text[:80]} names more than the {limits.PEERS} peers that a ring can have")
    return sorted(ids)


def spell_ids(ids: list[int]) -> str:
    """The shortest text that `parse_ids` reads as these ids."""
    spans: list[list[int]] = []
    for peer in sorted(ids):
        if spans and spans[-1][1] == peer - 1:
            spans[-1][1] = peer
        else:
            spans.append([peer, peer])
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in spans)
