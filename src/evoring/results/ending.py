"""Learns of the finish from the disks, for those who missed it and whom no peer is left to tell."""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from evoring.host.folder import DATABASE, id_in, run_in
from evoring.launch.folder import PeerName, RingFolder
from evoring.model.search import Run
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase

LOOK_AGAIN_S = 300.0  # in case a disk could not be read


def has_finished(run: Run, folders: Sequence[Path], on_a_majority: bool = False) -> bool:
    """Whether the latest config on these disks says so. Disks of a majority also show that nobody has continued it."""
    latest, has_majority = _latest(run, folders)
    return latest is not None and latest.phase == Phase.FINISHED and (has_majority or not on_a_majority)


def has_exited(run: Run, folder: RingFolder) -> bool:
    """Whether most peers have, after the finish."""
    stopped = [folder.data(peer) for peer in folder.all_whereabouts() if not folder.is_running(peer)]
    return has_finished(run, stopped, on_a_majority=True)


def may_run_without(run: Run, folders: Sequence[Path]) -> bool:
    latest, has_majority = _latest(run, folders)
    return latest is not None and not has_majority


def _latest(run: Run, folders: Sequence[Path]) -> tuple[Config | None, bool]:
    """The latest config on these disks, and whether they are those of a majority."""
    from evoring.results.collect import agreed_on  # slow to import, and a launcher should stay small

    configs: dict[int, Config] = {}
    for data in folders:
        with suppress(OSError):
            id = id_in(data) if run_in(data) == run.run_id else None
            if id is not None and (config := agreed_on(run, data / DATABASE)[1]):
                configs[id] = max(config, configs.get(id, config), key=lambda each: each.epoch)
    latest = max(configs.values(), key=lambda each: each.epoch, default=None)
    return latest, latest is not None and peerset.is_majority(peerset.of(configs), [latest.voters])


class Ending:
    """For a launcher that is to exit at the finish. Hundreds may share the folder, so it waits for a hint."""

    def __init__(self, run: Run, folder: RingFolder, peers: Sequence[PeerName], linger_s: float) -> None:
        self._run, self._folder, self._peers, self._linger_s = run, folder, peers, linger_s
        self._hint: int | None = None
        self._look_at = 0.0
        self._lingers = False

    def was_missed(self) -> bool:
        """Whether most peers have exited after the finish. It lingers too, as they may be started for a `continue`."""
        try:
            hint = self._folder.finished.stat().st_mtime_ns
        except OSError:
            return False
        if time.monotonic() < self._look_at and (hint == self._hint or self._lingers):
            return False
        self._hint, is_over = hint, has_exited(self._run, self._folder)
        was_missed, self._lingers = is_over and self._lingers, is_over
        self._look_at = time.monotonic() + (self._linger_s if is_over else LOOK_AGAIN_S)
        return was_missed

    def tell_the_others(self) -> None:
        """Once this launcher's peers have stopped."""
        if has_finished(self._run, [self._folder.data(peer) for peer in self._peers]):
            with suppress(OSError):
                self._folder.finished.touch()
