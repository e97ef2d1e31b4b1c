"""`evoring logs`."""

import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import Parameter, validators
from msgspec.structs import replace

from evoring.cli import words
from evoring.cli.target import ANY, USUAL_WAIT_S, Json, RunFile, Target
from evoring.client import Client
from evoring.host.folder import id_in
from evoring.launch.folder import RingFolder
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.system.taps import TIME_FORMAT
from evoring.system.terminal import print_json, say, warn
from evoring.web.link import Request
from evoring.web.logs import MOST_LINES, Line, Log, Wanted, in_full, read

ANSWER_S, FOLLOW_S = 5.0, 1.0
THREADS = 64

NextOf = Callable[[int], Wanted]


def logs(
    run_file: RunFile = None,
    /,
    *,
    peer: int | None = None,
    id: str = "",
    lines: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=MOST_LINES))] = None,
    follow: bool = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    peer
        Only what this peer and its evaluations have printed.
    id
        Only what this candidate's evaluations have printed. The first digits of its id will do.
    lines
        How many of the last lines. Default: 100, or 10,000 with --id.
    follow
        Go on showing new lines, until Ctrl-C.
    """
    if not re.fullmatch("[0-9a-f]{0,32}", id):
        raise InvalidInput(f"--id is a candidate's id of 32 hex digits, or its beginning, not {id[:80]!r}")
    wanted = Wanted(lines or (MOST_LINES if id else Wanted().lines), id)
    for number, found in enumerate(_rounds(run_file, target, peer, wanted)):
        merged = sorted(
            ((who, line) for who, log in found.items() for line in log.lines), key=lambda each: each[1].time
        )
        for who, line in merged if number else merged[-wanted.lines :]:
            print_json({"peer": who, **msgspec.to_builtins(line)}) if json else say(_described(who, line))
        if number and (cut := [who for who in found if found[who].is_cut]):
            warn(f"{words.named(cut)} printed faster than this can follow, so lines were left out")
        elif cut := [who for who, log in found.items() if log.is_cut and (not lines or len(log.lines) < lines) and id]:
            warn(f"{words.named(cut)} printed more than this, so the first lines were left out")
        if not (merged or follow):
            warn("nothing was printed, or it is no longer kept")
        if not follow:
            return
        time.sleep(FOLLOW_S)


def _rounds(run_file: RunFile, target: Target, peer: int | None, wanted: Wanted) -> Iterator[dict[int, Log]]:
    """The last lines of each peer, and then again and again its new ones."""
    ends: dict[int, int] = {}

    def next_of(who: int) -> Wanted:
        return replace(wanted, after=ends[who], lines=MOST_LINES) if who in ends else wanted

    for found in (_of_files if target.stopped_folder() else _of_members)(run_file, target, peer, next_of):
        ends |= {who: log.end for who, log in found.items()}
        yield found


def _of_files(run_file: RunFile, target: Target, peer: int | None, next_of: NextOf) -> Iterator[dict[int, Log]]:
    """A peer that has never had an id counts as -1."""
    target.load_run(run_file)
    folder = RingFolder(target.dir or Path())
    while True:
        ids = {name: id_in(folder.data(name)) for name in folder.all_whereabouts()}
        paths = {-1 if id is None else id: folder.log(name) for name, id in ids.items()}
        yield {who: in_full(partial(read, paths[who]), next_of(who)) for who in _chosen(list(paths), peer)}


def _of_members(run_file: RunFile, target: Target, peer: int | None, next_of: NextOf) -> Iterator[dict[int, Log]]:
    """Each is asked itself. Before the start there are no members, and the peer that answers counts as -1."""
    with ExitStack() as held:
        ring = held.enter_context(target.connect(run_file, USUAL_WAIT_S, follows=True))
        threads = ThreadPoolExecutor(THREADS)
        held.callback(threads.shutdown, wait=False)
        clients, silent, members = dict[tuple[int, str], _Peer](), dict[int, str](), ring.ring().members

        def ask(who: int, address: str) -> Log | None:
            try:
                if not address:
                    raise Unsure("it is down")
                if (who, address) not in clients:
                    client = held.enter_context(_Peer(ring.run, address, timeout_s=ANSWER_S))
                    if who >= 0 and client.this_peer().id != who:
                        raise Unsure("another peer has its address")
                    clients[who, address] = client
                log = in_full(clients[who, address].log, next_of(who))
            except EvoringError as error:
                if who == peer and not silent and next_of(who).after is None:
                    raise Unsure(f"cannot read the log of peer {who}: {error}") from None
                if who not in silent:
                    warn(f"cannot read the log of peer {who}: {silent.setdefault(who, str(error))}")
                return None
            silent.pop(who, None)
            return log

        while True:
            present = [each for each in members if not each.retired]  # one that seems down may only be cut off
            places = {each.id: (each.http or "") * (each.up or each.id == peer) for each in present}
            places = places or {-1: ring.address}
            chosen = _chosen(list(places), peer)
            yield {
                who: log
                for who, log in zip(chosen, threads.map(ask, chosen, map(places.__getitem__, chosen)), strict=True)
                if log
            }
            with suppress(Unsure):
                members = ring.ring().members


def _chosen(peers: list[int], peer: int | None) -> list[int]:
    if peer is not None and peer not in peers:
        raise InvalidInput(f"there is no peer {peer} here; `evoring status --peers` lists them")
    return sorted(peers) if peer is None else [peer]


def _described(who: int, line: Line) -> str:
    source = {"peer": "", "evaluator": " evaluator"}.get(line.source, f" {line.id}")
    text = line.text.rstrip("\r").rpartition("\r")[2].expandtabs()  # as a terminal shows a progress bar
    return f"{time.strftime(TIME_FORMAT, time.localtime(line.time))} peer {'?' if who < 0 else who}{source}: {text}"


class _Peer(Client):
    def log(self, wanted: Wanted) -> Log:
        return msgspec.json.decode(self._call(Request("POST", "/v1/peer/log", msgspec.json.encode(wanted))), type=Log)
