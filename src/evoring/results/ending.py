"""Learns of the finish from the disks, for those who missed it and whom no peer is left to tell."""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from evoring.host.folder import DATABASE, id_in, run_in
from evoring.launch.folder import PeerName, RingFolder
from evoring.model.search import Run
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase

LOOK_AGAIN_S = 300.0  # in case a disk could not be read


class Finish(NamedTuple):
    epoch: int
    is_on_a_majority: bool


def has_finished(run: Run, folders: Sequence[Path], on_a_majority: bool = False) -> bool:
    """Whether the latest config on these disks says so. Disks of a majority also show that nobody has continued it."""
    finish = finish_on(run, folders)
    return finish is not None and (finish.is_on_a_majority or not on_a_majority)


def finish_on(run: Run, folders: Sequence[Path]) -> Finish | None:
    latest = _latest(configs := _configs(run, folders))
    return Finish(latest.epoch, _is_majority(configs, latest)) if latest and latest.phase == Phase.FINISHED else None


def has_exited(run: Run, folder: RingFolder) -> bool:
    """Whether most peers have, after the finish. The others may have given them up with `recover`, and gone on."""
    peers = {folder.data(peer): folder.is_running(peer) for peer in folder.all_whereabouts()}
    stopped = _configs(run, [data for data, is_running in peers.items() if not is_running])

    def has_ended(config: Config) -> bool:
        return config.phase == Phase.FINISHED and _is_majority(stopped, config)

    if (latest := _latest(stopped)) is None or not has_ended(latest):
        return False
    running = (_latest(_configs(run, [data])) for data, is_running in peers.items() if is_running)
    return all(config is None or config.epoch < latest.epoch or has_ended(config) for config in running)


def may_run_without(run: Run, folders: Sequence[Path]) -> bool:
    latest = _latest(configs := _configs(run, folders))
    return latest is not None and not _is_majority(configs, latest)


def _configs(run: Run, folders: Sequence[Path]) -> dict[int, Config]:
    """The latest of each id on these disks."""
    from evoring.host.stopped import agreed_on  # slow to import, and a launcher should stay small

    configs: dict[int, Config] = {}
    for data in folders:
        with suppress(OSError):
            id = id_in(data) if run_in(data) == run.run_id else None
            if id is not None and (config := agreed_on(run, data / DATABASE)[1]):
                configs[id] = max(config, configs.get(id, config), key=lambda each: each.epoch)
    return configs


def _latest(configs: dict[int, Config]) -> Config | None:
    return max(configs.values(), key=lambda each: each.epoch, default=None)


def _is_majority(configs: dict[int, Config], config: Config) -> bool:
    return peerset.is_majority(peerset.of(configs), [config.voters])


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
