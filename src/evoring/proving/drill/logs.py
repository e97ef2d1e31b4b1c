"""The logs of one machine, and how those of all machines become one history.

    LOGS/machine-K/drill.json    which drill, and which machine of how many
                   raw/          history files, and each process's event log and output, while the drill runs
                   history.pack  all of that, once a drill across machines has ended

They lie apart from the peers' data, so a fault of that disk does not take the evidence with it.
"""

import fcntl
import math
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from evoring.model.errors import InvalidInput
from evoring.model.files import write_private
from evoring.proving import history
from evoring.proving.check.epochs import decided_in, version_in
from evoring.proving.check.facts import MOST_SKEW_S
from evoring.proving.drill import packing
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.outside import OutsideFaults, end_stranded_processes
from evoring.proving.drill.plan import Plan
from evoring.proving.workload import Shape

FORMAT = 1
MANIFEST = "drill.json"
PACK = "history.pack"
_JUST_BEFORE_S = 1e-6


class Manifest(msgspec.Struct, frozen=True):
    format: int
    run_id: str
    layout: Layout
    shape: Shape


class MachineLog:
    def __init__(self, plan: Plan, logs: Path) -> None:
        """Begin this machine's log, or go on with the one that an earlier try of the same drill has left."""
        self.folder = logs.absolute() / f"machine-{plan.layout.machine}"
        self.raw = self.folder / "raw"
        self._manifest = Manifest(FORMAT, plan.run_id, plan.layout, plan.scenario.shape)
        self.folder.mkdir(parents=True, exist_ok=True)
        path = self.folder / MANIFEST
        if not path.exists():
            path.write_bytes(msgspec.json.encode(self._manifest))
        if _read_manifest(path) != self._manifest:
            raise InvalidInput(f"{self.folder} holds the logs of another drill; remove it or give other --logs")
        self._lock = path.open("rb")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"this drill is already running here, and writing to {self.folder}") from None
        if (self.folder / PACK).exists():
            raise InvalidInput(f"this drill has ended; `evoring drill check {logs}` judges it")
        begun = any(path.stat().st_size for path in self.raw.glob("drill-*"))
        earlier = history.load(self.raw) if begun else history.History()
        self.earlier_launches = sorted(earlier.all(history.Launch), key=lambda launch: launch.time)
        self._writer = history.Writer(self.raw, f"drill-{time.time_ns()}")  # the last one may end in half a line
        self.add = self._writer.add
        for item in end_stranded_processes(earlier):
            self.add(item)

    def pack(self) -> Path:
        """Replace the raw files by one small one. What peers printed is kept as it is: it is rare, and matters."""
        write_private(self.folder / PACK, packing.pack(history.load(self.raw), self._manifest.shape), overwrite=True)
        (self.folder / PACK).chmod(0o644)
        for output in self.raw.glob("*.output"):
            if output.stat().st_size:
                output.rename(self.folder / output.name)
        shutil.rmtree(self.raw)
        return self.folder / PACK

    def close(self) -> None:
        self._writer.close()
        self._lock.close()


def collect(folders: Sequence[Path], outside: OutsideFaults) -> history.History:
    """The history of the drill whose machines' logs lie anywhere under these folders."""
    found = {path.parent.resolve(): _read_manifest(path) for folder in folders for path in folder.rglob(MANIFEST)}
    if not found:
        raise InvalidInput(f"found no logs of a drill under {', '.join(map(str, folders))}")
    (first_folder, first), *_ = found.items()
    parts: dict[int, history.History] = {}
    for folder, manifest in found.items():
        if manifest.run_id != first.run_id:
            raise InvalidInput(f"{first_folder} and {folder} hold different drills; check one at a time")
        if manifest.layout.machine in parts:
            raise InvalidInput(f"the logs of machine {manifest.layout.machine} are there twice, once in {folder}")
        parts[manifest.layout.machine] = _read_part(folder, manifest)
    whole = history.History(outside.conditions(first.layout))
    for machine in range(first.layout.machines):
        part, what = parts.get(machine, history.History()), f"the part of machine {machine}"
        if not any(mark.name == "audit" for mark in part.all(history.Mark)):
            why = "its drill did not run to the end" if machine in parts else "its logs are missing"
            whole.add(history.NotApplied(0.0, what, why))
            part.extend(end_stranded_processes(part))
        whole.extend(outside.unseen_power_losses(part, machine, first.layout))
        whole.extend(part)
    whole.extend(unwritten_decisions(whole))
    return whole


def unwritten_decisions(whole: history.History) -> list[history.Event]:
    """A thread writes a peer's events, so a kill can take the line of a decision that others have already followed.

    A witness has that config, and the first to follow it stands for the decider. Only a kill explains such a gap.
    """
    events = whole.all(history.Event)
    decided = {decided_in(event).version for event in events if event.event == "decided"}
    followed = sorted((event for event in events if event.event == "epoch"), key=lambda event: -event.time)
    first = {version_in(event): event for event in followed}
    witnessed = {version_in(event): event.fields["config"] for event in followed if "config" in event.fields}
    missing = [
        history.Event(event.time - _JUST_BEFORE_S, event.peer, event.pid, "decided", {"config": witnessed[version]})
        for version, event in first.items()
        if version not in decided and version in witnessed
    ]

    def is_explained(decision: history.Event) -> bool:
        config = decided_in(decision)
        before = next((event for version, event in first.items() if version[1] == config.ancestors[-1]), None)
        return _has_lost_lines(whole, before.time if before else -math.inf, decision.time)

    return list(filter(is_explained, missing))


def _has_lost_lines(whole: history.History, since: float, until: float) -> bool:
    """Whether a process that was killed may have logged something in this span after its last written line.

    A power cut may have come later than the logs say, since it takes their ends.
    """
    since, until = since - MOST_SKEW_S, until + MOST_SKEW_S
    launched = {(each.peer, each.pid) for each in whole.all(history.Launch) if each.time < until}
    silent = launched - {(each.peer, each.pid) for each in whole.all(history.Event) if each.time > until}
    ends = (end for end in whole.all(history.Exit) if (end.peer, end.pid) in silent)
    return any(end.how == "power_loss" or (end.how == "kill" and end.time > since) for end in ends)


def _read_part(folder: Path, manifest: Manifest) -> history.History:
    if not (folder / PACK).exists():
        return history.load(folder / "raw")
    try:
        return history.History(packing.unpack((folder / PACK).read_bytes(), manifest.shape))
    except ValueError as error:
        raise InvalidInput(f"cannot read {folder / PACK}: {error}") from None


def _read_manifest(path: Path) -> Manifest:
    try:
        manifest = msgspec.json.decode(path.read_bytes(), type=Manifest)
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path} does not describe a drill: {error}") from None
    if manifest.format != FORMAT:
        raise InvalidInput(f"{path} has format {manifest.format}, and this evoring reads format {FORMAT}")
    return manifest
