"""`evoring peer`."""

from pathlib import Path

from evoring.cli.narration import Narrator
from evoring.host.process import PeerOptions, run_peer
from evoring.model.files import load_run


def peer(
    run_file: Path,
    /,
    *,
    id: int,
    data: Path,
    listen: str,
    http: str,
    join: tuple[str, ...] = (),
    last_seen: tuple[str, ...] = (),
    advertise: str | None = None,
    events: Path | None = None,
    evaluators: int = 1,
    machine: str | None = None,
    exit_when_finished: bool = False,
) -> None:
    """Run one peer in the foreground.

    SIGTERM saves everything and exits 0. Exit status 2 means that starting again would not help.

    Parameters
    ----------
    run_file
        The run file from `evoring init`.
    id
        Which peer to be, from 0.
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
    )
    run_peer(load_run(run_file), options, witness=Narrator(id))
