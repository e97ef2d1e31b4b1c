"""`evoring peer`."""

import sys
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from evoring.cli.exiting import STILL_A_MEMBER, USUAL_EXIT, Exiting
from evoring.cli.narration import Narrator
from evoring.host.folder import GIVEN, id_in
from evoring.host.process import PeerOptions, run_peer
from evoring.host.zone import zone_label
from evoring.launch.fence import exit_if_taken_over
from evoring.model.errors import EvoringError, NotLeft, Unsure
from evoring.model.files import load_run
from evoring.model.search import Run
from evoring.system.terminal import warn


def peer(
    run_file: Path,
    /,
    *,
    data: Path,
    listen: str,
    http: str,
    id: int | None = None,
    join: tuple[str, ...] = (),
    last_seen: tuple[str, ...] = (),
    advertise: str | None = None,
    events: Path | None = None,
    evaluators: int = 1,
    first_slot: int = 0,
    machine: str | None = None,
    zone: str | None = None,
    old: Annotated[Path | None, Parameter(name="--from")] = None,
    exiting: Exiting = USUAL_EXIT,
    local: Annotated[bool, Parameter(show=False)] = False,  # given by `run` and `minimize`
    gathered: Annotated[Path | None, Parameter(show=False)] = None,  # likewise
    resting: Annotated[Path | None, Parameter(show=False)] = None,  # likewise
    handover: Annotated[str, Parameter(show=False)] = "",  # from the process that `up` has just stopped
    left_status: Annotated[int, Parameter(show=False)] = 0,  # a launcher cannot count on the disk to tell it
) -> None:
    """Run one peer in the foreground.

    SIGTERM saves everything and exits 0, and so does a peer that has left the ring.
    Exit status 2 means that starting again would not help, and 3 that --leave-on-exit could not be done.

    Parameters
    ----------
    run_file
        The run file from `evoring init`.
    id
        Which peer to be, from 0. Default: the one whose folder this is, or else a new member.
    data
        This peer's folder. It is created if it is missing.
    listen
        HOST:PORT for other peers, on both UDP and TCP. The peer also sends from it.
    http
        HOST:PORT for clients.
    join
        HOST:PORT of another peer. Repeat it; any live one is enough.
    last_seen
        HOST:PORT,HOST:PORT... where peers once were. As --join, but another run that answers there is no error.
    advertise
        HOST:PORT that other peers should use, if it is not the one listened on.
    events
        Where to write the event log, instead of events.jsonl in the peer's folder.
    evaluators
        How many evaluations run at once, each in a process of its own.
    first_slot
        With several peers on a machine: the number there of its first evaluator, which decides their GPUs.
    machine
        A name shared by peers that can fail together, so that copies go elsewhere. By default, the advertised host.
    zone
        Where this machine is, as ZONE or ZONE/RACK. Copies span zones. Default: EVORING_ZONE, or Slurm's topology.
    old
        For a fork: the old run's folder to import.
    """
    seen = tuple(address for each in last_seen for address in each.split(","))
    options = PeerOptions(id=id, data=data, events=events, listen=listen, http=http, advertise=advertise)
    options = replace(options, join=join, last_seen=seen, machine=machine, zone=zone_label(zone), is_local=local)
    options = replace(options, evaluators=evaluators, first_slot=first_slot, gathered=gathered, resting=resting)
    options = replace(options, fence=partial(exit_if_taken_over, data.absolute()) if left_status else None)
    _run_and_exit(load_run(run_file), exiting.applied_to(replace(options, handover=handover)), old, left_status)


def _run_and_exit(run: Run, options: PeerOptions, old: Path | None, left_status: int) -> None:
    """A launcher, which is what sets `left_status`, must not start a peer again that has left or was replaced."""
    narrator, has_left = Narrator(options.id), False
    try:
        with suppress(SystemExit):  # a signal, before there is anything to save
            has_left = _run(run, options, old, narrator)
    except EvoringError as error:
        if not (left_status and narrator.is_replaced):
            raise
        warn(str(error))
        sys.exit(left_status + 1)
    if has_left and narrator.left_behind and not left_status:
        raise Unsure(narrator.left_behind)
    if has_left:
        if narrator.left_behind:
            warn(narrator.left_behind)
        sys.exit(left_status)
    if options.leave_within_s and not narrator.has_begun and id_in(options.data) is not None:
        narrator.not_left = "this peer could not leave the ring, since it was still starting"
    if narrator.not_left:  # a launcher adds the advice
        raise NotLeft(narrator.not_left if left_status else f"{narrator.not_left}. {STILL_A_MEMBER}")


def _run(run: Run, options: PeerOptions, old: Path | None, narrator: Narrator) -> bool:
    if old is None and not run.fork.run_id:
        if (options.data.parent / GIVEN).exists():
            from evoring.results.fork import (
                given,  # like the next, it imports the whole peer, and would hold up the workers
            )

            if batches := given.read(options.data.parent):
                return run_peer(run, options, given.taking(batches, options.data), narrator)
        return run_peer(run, options, listener=narrator)
    from evoring.results.fork.source import importing

    return run_peer(run, options, importing(run, old, options.data), narrator)
