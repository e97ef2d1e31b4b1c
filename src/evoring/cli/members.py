"""Commands that take members out of a ring. Each is durable once it has answered, and safe to repeat."""

import time
from contextlib import suppress
from typing import Annotated

from cyclopts import Parameter

from evoring.cli import words
from evoring.cli.hosts import ids_on
from evoring.cli.target import ANY, USUAL_WAIT_S, Json, RunFile, Target, WithOthers, with_operand
from evoring.client import Client
from evoring.host.folder import id_in
from evoring.launch.folder import RingFolder
from evoring.launch.share import parse_ids, spell_ids
from evoring.model import limits
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.views import Member, Recovery, Status
from evoring.system.terminal import print_json, say, warn

LOOK_S = 1.0
RECOVER_WAIT_S = 60.0
EXIT_WAIT_S = 120.0  # for the processes of peers that have left
KEEP = "Keep their folders: a peer that is started on one joins anew, and brings what it has"

Hosts = Annotated[
    tuple[str, ...], Parameter(help="Every peer of this host, as `status --peers` names it. It may be repeated.")
]


def retire(
    run_file: RunFile = None, peer: str | None = None, /, *, host: Hosts = (), target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    peer
        The id of a peer that is down, or a list such as 8-15,40. They stop being members.
    """
    run_file, ids = _chosen(run_file, peer, host, target)
    with target.connect(run_file) as client:
        client.retire(*ids)
    print_json({"retired": ids}) if json else say(f"Retired: {spell_ids(ids)}.")


def drain(
    run_file: RunFile = None,
    peer: str | None = None,
    /,
    *,
    host: Hosts = (),
    until_left: bool = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    peer
        The id of a peer that is up, or a list such as 8-15,40.
    until_left
        Return only when they have left, and their machines can be switched off.
    """
    if left := _left_already(run_file, peer, host, target):
        print_json({"left" if until_left else "leaving": left}) if json else say(f"Left: {spell_ids(left)}.")
        return
    run_file, ids = _chosen(run_file, peer, host, target)

    def drain_those_up(client: Client) -> tuple[list[int], Status]:
        """In a large ring some peer is nearly always down, and that should not hold up the others."""
        status = client.status(member=True)
        client.drain(*(up := [each for each in ids if each not in status.down] or ids))
        return up, status

    members = _members_with_addresses(run_file, target, ids) if until_left else []
    if others := [each.http for each in members if each.up and each.http and each.id not in ids]:
        target = WithOthers(target.at, target.dir, target.wait, tuple(others))  # any may be leaving too
    asked, (ids, status) = ids, target.insist(run_file, drain_those_up, USUAL_WAIT_S)
    if until_left:
        _await_leaving(run_file, target, ids)
        with target.connect(run_file) as client:
            deadline = time.monotonic() + EXIT_WAIT_S
            while alive := client.answering([each for each in members if each.id in ids]):
                if time.monotonic() > deadline:
                    raise Unsure(
                        f"peer {alive.id} is no member now, but has not exited. Keep its folder, and see its log"
                    )
                time.sleep(LOOK_S / 4)
    _refuse_the_retired(ids, status)
    told = "Left: {}." if until_left else "Leaving: {}. They exit once they have handed everything over."
    print_json({"left" if until_left else "leaving": ids}) if json else say(told.format(spell_ids(ids)))
    if down := sorted(set(asked) - set(ids)):
        raise Unsure(f"down, and not drained: {words.named(down)}. Repeat this once they are back, or `retire` them")


def recover(run_file: RunFile = None, /, *, confirm: bool = False, target: Target = ANY, json: Json = False) -> None:
    """Go on with the members that are left, when most are gone for good.

    It names those that are out of reach, and what only they hold. If they may come back with their disks, wait instead.

    Parameters
    ----------
    confirm
        Give them up. Without it nothing changes.
    """
    with target.connect(run_file, RECOVER_WAIT_S) as client:
        recovery = client.recover(confirm=confirm)
        print_json(recovery) if json else say(_account(recovery))  # first, as the losses cannot be counted again
        if confirm and (recovery.given_up or recovery.lost_disks):
            with suppress(NotFound):  # an empty archive is an answer too
                client.best()
            if not json:
                say("The ring works again.")


def _account(recovery: Recovery) -> str:
    given_up, lost = recovery.given_up, recovery.lost
    disks = (
        f"The disks of {words.named(recovery.lost_disks)} are empty, damaged or copies. What only the originals had is "
        "missing, so the best may be worse than one that was read before."
    )
    if not recovery.members and recovery.confirmed:
        return (
            "No member was in reach, so this peer has taken over. Peers that wait to be let in, or that you start "
            "later, join with what their folders hold. What those lack is lost, and cannot be counted."
        )
    if recovery.lost_disks and not given_up:
        return disks + "\nNothing has changed. To go on from here, repeat this with --confirm." * (
            not recovery.confirmed
        )
    if not given_up:
        return f"The ring works, with {len(recovery.members)} members. Nobody is given up; `retire` takes single peers."
    if not recovery.members:
        return (
            f"No member is in reach. This would give up {words.named(given_up)}, and go on with the folders of the "
            "peers that wait to be let in. What those lack is lost, and cannot be counted.\n"
            "Nothing has changed. If the members are gone for good, repeat this with --confirm."
        )
    counts = f"{len(given_up)} of {len(given_up) + len(recovery.members)} members"
    entries = f"{lost.acknowledged:,} acknowledged entries"
    if lost.uncounted:
        entries = "an unknown number of acknowledged entries" + f", {lost.acknowledged:,} or more" * bool(
            lost.acknowledged
        )
    lines = [
        f"{'Gave' if recovery.confirmed else 'This would give'} up {counts}: {spell_ids(given_up)}.",
        f"The ring {'goes on' if recovery.confirmed else 'would go on'} with {spell_ids(recovery.members)}.",
        f"Lost with them: {lost.leaders:,} leaders' weights, and {entries}.",
    ]
    lines += [disks] * bool(recovery.lost_disks)
    if lost.first_rank:
        lines.append(
            f"The best of those leaders has rank {lost.first_rank:,}, and `top` is exact only above a lost one."
        )
    if lost.uncounted:
        lines.append(
            f"The acknowledged entries of {words.named(lost.uncounted)} could not be counted, and may be many."
        )
    lines.append(
        "Not counted: what they found or archived in their last seconds, or while cut off, and islands that have no "
        "copy here. Some leaders may yet come back from their finders' islands. A member that returns after all joins "
        "as a new one, and brings what it has, as does a former member."
    )
    if not recovery.confirmed:
        lines.append("Nothing has changed. If they are gone for good, repeat this with --confirm.")
    return "\n".join(lines)


def _chosen(
    run_file: str | None, peer: str | None, hosts: tuple[str, ...], target: Target
) -> tuple[str | None, list[int]]:
    """The run file, and the ids that were given or that the hosts have."""
    if not hosts:
        run_file, peer = with_operand(run_file, peer, "the PEER's id, or --host NAME,")
        return run_file, parse_ids(peer, limits.IDS, open_length=0)
    if peer is not None or (run_file and target.dir and not run_file.endswith(".toml")):
        raise InvalidInput("give the peers' ids or --host, not both")
    with target.connect(run_file) as client:
        ring = client.ring(member=True)
    return run_file, sorted({id for host in hosts for id in ids_on(host, ring, client.run.run_id)})


def _members_with_addresses(run_file: str | None, target: Target, ids: list[int]) -> list[Member]:
    """A peer that has just joined takes a moment to learn where those that stay serve clients."""
    deadline = time.monotonic() + USUAL_WAIT_S
    while True:
        members = target.insist(run_file, lambda client: client.ring(member=True).members, USUAL_WAIT_S)
        staying = [each for each in members if each.up and each.id not in ids]
        if not staying or any(each.http for each in staying) or time.monotonic() > deadline:
            return members
        time.sleep(LOOK_S / 4)


def _left_already(run_file: str | None, peer: str | None, hosts: tuple[str, ...], target: Target) -> list[int]:
    """The chosen ids, if they are of a --dir whose peers have all left. It then leads to nobody who could say so.

    It cannot answer for a host, which may have members in other folders.
    """
    if not target.dir or target.at or hosts:
        return []
    known = (folder := RingFolder(target.dir)).all_whereabouts()
    if not known or not all(where.left for where in known.values()):
        return []
    ids = _chosen(run_file, peer, hosts, target)[1]
    return ids if {id_in(folder.data(each)) for each in known} >= set(ids) else []


def _refuse_the_retired(ids: list[int], status: Status) -> None:
    if retired := sorted(set(ids) & set(status.retired)):
        raise Unsure(f"retired, and may not have handed everything over: {words.named(retired)}. {KEEP}")


def _await_leaving(run_file: str | None, target: Target, ids: list[int]) -> None:
    def status_since(client: Client) -> Status:
        client.drain(*ids)  # harmless by now, and it brings a peer that lags up to date
        return client.status(member=True)

    told: list[int] = []
    lost = 0
    while True:
        status = target.insist(run_file, status_since, USUAL_WAIT_S)
        if not set(ids) & set(status.members):
            return _refuse_the_retired(ids, status)
        if (down := sorted(set(ids) & set(status.down))) and told != down:
            warn(f"waiting for {words.named(told := down)}, now down; start them again, or `retire` them")
        if not lost and (lost := status.lost_entries + status.unfound_entries):
            warn("a peer stays while its disk may have a lost entry's weights; mend the disk, or stop and `retire` it")
        time.sleep(LOOK_S)
