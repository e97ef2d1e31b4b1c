"""`evoring invite` and `evoring join`."""

import itertools
import random
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from evoring.cli.exiting import USUAL_EXIT, Exiting
from evoring.cli.launch import Launching, keep_running, seeds_for_clients
from evoring.cli.target import ANY, USUAL_WAIT_S, RunFile, Target
from evoring.client import Client
from evoring.evaluate.project import updates
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.packages import require_packages
from evoring.launch import succession
from evoring.launch.fetching import fetch_project, require_what_is_not_sent
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import JOINING
from evoring.launch.invitation import (
    MOST_CONTACTS,
    contacts_in,
    contacts_of,
    for_joiners,
    merged,
    note_members,
    write_invitation,
)
from evoring.launch.supervisor import Rescored
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import is_run_file, load_run
from evoring.model.search import Contacts, Run
from evoring.system.terminal import say, warn
from evoring.web.access import is_loopback
from evoring.web.link import Endpoint

ANSWER_S = 3.0
LONGEST_PAUSE_S = 15


def invite(run_file: RunFile = None, /, *, out: Path, target: Target = ANY) -> None:
    """
    Parameters
    ----------
    out
        Where to write the invitation. Its holder can be a peer, so keep it private. Only an invitation is replaced.
    """
    with target.connect(run_file, USUAL_WAIT_S) as client:
        run = for_joiners(client.run, target.addresses(run_file))
        contacts = merged(_known_to(client), contacts_of(client.ring().members))
    write_invitation(run, contacts, out)
    say(f"Wrote {out}. Keep it private. On each machine: evoring join {out.name} {JOINING}")
    if all(is_loopback(Endpoint.parse(each).host) for each in contacts.http):
        warn("only this machine can reach the ring. To open one of `evoring run`, resume it with --listen HOST:PORT")


def join(
    invitation: Path,
    /,
    *,
    given: Launching,
    at: tuple[str, ...] = (),
    exiting: Exiting = USUAL_EXIT,
    staged: Annotated[bool, Parameter(show=False)] = False,  # given by `up`, which has brought and checked everything
) -> None:
    """Fetch the project from the ring, and keep a peer running here. The same command resumes.

    Parameters
    ----------
    invitation
        The file from `evoring invite`. If the project's folder is not on this machine, the folder of this file stands
        in for it, so declared inputs and outputs are looked for from there.
    at
        HOST:PORT at which a member serves clients, if all that the invitation names have gone.
    """
    if invitation.is_file():
        _require_whole(invitation, needs_contacts=not (at or given.join or RingFolder(given.dir).all_data()))
    named = Contacts(http=(*(Endpoint.parse(each).address for each in at), *seeds_for_clients(given)))
    follower = threading.Thread(target=_follow, args=[RingFolder(given.dir)], daemon=True)

    def start_following(*peers: str) -> tuple[str, ...]:
        if not follower.is_alive():
            follower.start()
        return peers

    def equip(folder: RingFolder) -> tuple[str, ...]:
        run, known = folder.load_run(), merged(named, folder.contacts(), load_run(invitation).contacts)
        if staged:  # there may be no ring yet
            folder.note_contacts(known)
            return start_following()
        has_run = folder.all_data() or (run.rescorings and folder.origin.exists())  # it may be the first to go over
        if not ((live := _survey(run, known.http, 0.0)).http or has_run):
            require_what_is_not_sent(run)  # before the wait
            live = _survey(run, known.http, USUAL_WAIT_S)
        if run.operator and not has_run and succession.catch_up(run, live.http[: succession.ASKED], live.http):
            raise Rescored
        require_what_is_not_sent(run)
        if not (live.http or has_run):
            raise Unsure(
                f"no member of this run answers at {some_of(list(known.http))}. See that the search is running, and "
                "that no firewall is between. If they have gone, give --at with another, or invite again from there"
            )
        if run.snapshot:
            checked = updates.latest(run).reference.packages
            fetch_project(run, live.http)
            if (latest := updates.latest(run)).reference.packages != checked:
                require_packages(latest)
        folder.note_contacts(merged(live, known))
        return start_following(*(each for each in live.peers if each not in (*given.join, *contacts_in(folder).peers)))

    keep_running(invitation, given, exiting, equip)


def _require_whole(invitation: Path, needs_contacts: bool) -> None:
    """Before the folder takes a copy. A file that is cut off at the end of a line is still TOML."""
    advice = f"{invitation} is no invitation, or only part of one; copy it again, or write one with `evoring invite`"
    try:
        is_whole = is_run_file(invitation) and (load_run(invitation).contacts.http or not needs_contacts)
    except InvalidInput as error:
        raise InvalidInput(f"{advice} ({error})") from None
    if not is_whole:
        raise InvalidInput(advice)


def _known_to(client: Client) -> Contacts:
    """The members that are up. Before the start there are none, and the peer that is asked stands for them."""
    found = contacts_of(each for each in client.ring().members if each.up)
    return found if found.http else Contacts((client.this_peer().address,), (client.address,))


def _survey(run: Run, addresses: Sequence[str], patience_s: float) -> Contacts:
    """The addresses that answer, and then the members that those take to be up."""

    def ask(address: str) -> Contacts | None:
        with suppress(EvoringError), Client(run, address, timeout_s=ANSWER_S) as client:
            return _known_to(client)
        return None

    deadline, asked = time.monotonic() + patience_s, random.sample(addresses, len(addresses))
    with ThreadPoolExecutor(MOST_CONTACTS) as threads:
        while not any(answers := list(threads.map(ask, asked))) and time.monotonic() < deadline:
            time.sleep(ANSWER_S / 6)
    return merged(Contacts(http=tuple(itertools.compress(asked, answers))), *filter(None, answers))


def _follow(folder: RingFolder) -> None:
    """Asks a random member now and then who the members are, and for a signed update, which so spreads like gossip."""
    for pause_s in itertools.count(1):
        time.sleep(min(pause_s, LONGEST_PAUSE_S))
        with suppress(EvoringError, OSError, IndexError):
            address = random.choice([each for each in folder.contacts().http if each not in contacts_in(folder).http])
            with Client(run := folder.load_run(), address) as client:
                members = client.ring(member=True).members
            note_members(folder, random.sample(members, len(members)))
            fetch_project(run, [address], only_news=True)
