"""`evoring peer`."""

import sys
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from evoring.cli.exiting import USUAL_EXIT, Exiting
from evoring.cli.narration import Narrator
from evoring.host.premises import LEAVING_SHARE
from evoring.host.process import PeerOptions, run_peer
from evoring.model.files import load_run
from evoring.model.search import Run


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
    machine: str | None = None,
    old: Annotated[Path | None, Parameter(name="--from")] = None,
    exiting: Exiting = USUAL_EXIT,
    left_status: Annotated[int, Parameter(show=False)] = 0,  # a launcher cannot count on the disk to tell it
) -> None:
    """Run one peer in the foreground.

    SIGTERM saves everything and exits 0, and so does a peer that has left the ring.
    Exit status 2 means that starting again would not help.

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
    machine
        A name shared by peers that can fail together, so that copies go elsewhere. By default, the advertised host.
    old
        For a fork: the old run's folder to import.
    """
    options = PeerOptions(
        id=id,
        data=data,
        listen=listen,
        http=http,
        join=join,
        last_seen=tuple(address for each in last_seen for address in each.split(",")),
        advertise=advertise,
        events=events,
        evaluators=evaluators,
        machine=machine,
        exit_when_finished=exiting.exit_when_finished,
        linger_s=exiting.linger_s,
        leave_within_s=LEAVING_SHARE * exiting.grace_s if exiting.leave_on_exit else 0.0,
    )
    if _run(load_run(run_file), options, old):
        sys.exit(left_status)


def _run(run: Run, options: PeerOptions, old: Path | None) -> bool:
    if old is None and not run.fork.run_id:
        return run_peer(run, options, witness=Narrator(options.id))
    from evoring.fork.importer import importing

    return run_peer(run, options, importing(run, old, options.data), Narrator(options.id))
