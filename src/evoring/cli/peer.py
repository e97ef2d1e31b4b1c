"""`evoring peer`."""

import sys
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from evoring.cli.narration import Narrator
from evoring.host.premises import LINGER_S
from evoring.host.process import PeerOptions, run_peer
from evoring.model.files import load_run

LEAVING_SHARE = 0.7  # of the grace; the rest is for saving, if it could not leave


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
    exit_when_finished: bool = False,
    linger_s: float = LINGER_S,
    leave_on_exit: bool = False,
    grace_s: float = 20.0,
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
    exit_when_finished
        Exit a few seconds after the run has finished, instead of serving reads.
    linger_s
        How long that is, the first time. Give longer to a finished ring that you start for `evoring continue`.
    leave_on_exit
        On SIGTERM, hand everything over and leave the ring, if there is time and a ring to stay behind.
    grace_s
        How long there is for that, from SIGTERM until the process may be killed.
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
        exit_when_finished=exit_when_finished,
        linger_s=linger_s,
        leave_within_s=LEAVING_SHARE * grace_s if leave_on_exit else 0.0,
    )
    if run_peer(load_run(run_file), options, witness=Narrator(id)):
        sys.exit(left_status)
