"""An invitation is a run file with the addresses of some members. So it pins the code as every run file does."""

import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, write_run
from evoring.model.search import Contacts, Run
from evoring.model.views import Member

MOST_CONTACTS = 16


def write_invitation(run: Run, contacts: Contacts, path: Path) -> None:
    write_run(replace(for_joiners(run), copied_from=(), contacts=contacts), path)


def for_joiners(run: Run, members: Sequence[str] = ()) -> Run:
    """Raises InvalidInput if no machine could join with it. The ring is told why, also through these `members`."""
    from evoring.evaluate.project import bans, withholding  # slow to import, and clients load this module

    if not run.secret:
        raise InvalidInput("a client's file cannot invite; give the run file that has the `secret`, or a peer's --dir")
    if run.problem.has_project and not run.snapshot:
        raise InvalidInput("this run has no snapshot of its project to send; `evoring fork` makes one that has")
    if run.problem.is_a_call and not run.problem.directory:
        if not (run.project.files and (shipped := RingFolder(Path(run.folder)).shipped).exists()):
            raise InvalidInput('this search has not shipped its function; call it again with listen="HOST:PORT"')
        return load_run(shipped)
    if withholding.look(run):
        folder = RingFolder(Path(run.folder))
        bans.tell_the_ring(run, [*members, *merged(contacts_in(folder), folder.contacts()).http])
    try:
        withholding.require_sendable(run)
    except InvalidInput as error:
        raise InvalidInput(f"machines that join would be sent {error}") from None
    return run


def contacts_of(members: Iterable[Member]) -> Contacts:
    """Those that are up come first."""
    ranked = sorted(members, key=lambda each: not each.up)
    peers, http = (each.address for each in ranked), (each.http for each in ranked)
    return merged(Contacts(tuple(filter(None, peers)), tuple(filter(None, http))))


def note_members(folder: RingFolder, members: Sequence[Member]) -> Contacts:
    """A peer that has restarted may not know where a member is that is down. What was noted before then stays."""
    contacts = contacts_of(members)
    if not all(each.address and each.http for each in members):
        contacts = merged(contacts, folder.contacts())
    folder.note_contacts(contacts)
    return contacts


def contacts_in(folder: RingFolder) -> Contacts:
    """Of the folder's own peers."""
    return merged(
        *(Contacts((each.listen,), (each.http,)) for each in folder.all_whereabouts().values() if not each.left)
    )


def merged(*lists: Contacts) -> Contacts:
    return Contacts(_spread(each.peers for each in lists), _spread(each.http for each in lists))


def _spread(lists: Iterable[tuple[str, ...]]) -> tuple[str, ...]:
    """The lists take turns, as any may be out of date. Every host gets a place before any gets a second."""
    listed, first = [each for turn in itertools.zip_longest(*lists) for each in turn if each], dict[str, str]()
    for address in listed:
        first.setdefault(address.rpartition(":")[0], address)
    return tuple(dict.fromkeys([*first.values(), *listed]))[:MOST_CONTACTS]
