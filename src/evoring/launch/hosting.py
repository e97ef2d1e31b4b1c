"""Opens the ring of `evoring run` or `minimize` to other machines.

A member that is down may hold the only copies of results, so the finish waits for it (P5). Once the peers here have
done their part, the user is told which command gives it up.
"""

import math
import os
import shlex
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.host.folder import DATABASE, id_in, ids_in
from evoring.launch.addresses import check_ports, own_address
from evoring.launch.folder import RingFolder
from evoring.launch.invitation import contacts_in, for_joiners, merged, note_members, write_invitation
from evoring.launch.own_address import OwnAddress
from evoring.launch.share import spell_ids
from evoring.launch.supervisor import Plan, Supervisor
from evoring.model.errors import InvalidInput
from evoring.model.files import is_invitation
from evoring.model.search import Contacts, StopRules
from evoring.model.views import Status
from evoring.model.vitals import NOTHING_NEW
from evoring.model.winner import reaches
from evoring.web.link import Endpoint

JOINING = "--dir DIR"
LOOK_S = 5.0
MOST_PORT = 65535


class Listening(msgspec.Struct, frozen=True):
    host: str = "127.0.0.1"
    port: int = 0
    http_port: int = 0
    is_open: bool = False
    invitation: str = ""  # empty: in the ring's folder
    name: str = ""  # the host, as it was given

    @classmethod
    def of(cls, listen: str | None, invitation: str | Path | None, port: int, http_port: int) -> "Listening":
        """Raises InvalidInput."""
        if listen is None:
            if invitation:
                raise InvalidInput("an invitation needs `listen`, the HOST:PORT at which other machines reach this one")
            return cls(port=port, http_port=http_port)
        if port:
            raise InvalidInput("`listen` has the port, so leave out `port`")
        path = os.path.abspath(os.path.expanduser(invitation)) if invitation else ""
        if os.path.lexists(path) and not is_invitation(Path(path)):
            raise InvalidInput(f"{invitation} exists, and is no invitation; choose another name")
        if path and not os.access(os.path.dirname(path), os.W_OK):
            raise InvalidInput(f"cannot write {invitation}, as its folder is missing or read-only")
        where = Endpoint.parse(listen)
        try:  # `parse` takes a wildcard for loopback
            host = own_address(name := listen.rpartition(":")[0].strip("[]"), "listen's host")
        except OSError as error:
            raise InvalidInput(str(error)) from None
        return cls(host, where.port, http_port, True, path, name)

    def refuse_if_cut_off(self, folder: RingFolder) -> None:
        if not self.is_open and has_joiners(folder):
            example = "".join(f", such as {each}" for each in folder.contacts().peers[:1])
            raise InvalidInput(
                f"the ring in {folder.path} has members on other machines{example}, so give `listen` "
                "again. If they have gone for good, it will then say how to give them up"
            )

    def applied_to(self, plan: Plan) -> Plan:
        """It stops any peers that a killed launcher has left at another host. Raises InvalidInput."""
        self.refuse_if_cut_off(folder := plan.folder)
        if self.is_open:
            plan = replace(plan, peers=plan.peers or [0])  # all have left, and one joins again
            for_joiners(folder.load_run())
            folder.note_contacts(folder.contacts())  # even an empty file tells `has_joiners` to look
        check_ports(self.port, self.http_port, len(plan.peers))
        if max(self.port, self.http_port) + len(plan.peers) - 1 > MOST_PORT:
            raise InvalidInput(f"the ports of {len(plan.peers)} peers count up, and would pass {MOST_PORT}")
        if folder.any_running() and {Endpoint.parse(each).host for each in contacts_in(folder).peers} != {self.host}:
            with Supervisor(plan, lambda _: None, lambda _: None).running():
                pass
            self.refuse_if_cut_off(folder)  # they admitted machines until they stopped
        plan = replace(plan, host=self.host, port=self.port, http_port=self.http_port)
        if self.name:
            plan = replace(plan, address=OwnAddress(self.name, "listen's host", lambda: folder.contacts().peers))
        return replace(plan, is_local=not self.is_open, gathers=True)


CLOSED = Listening()


def has_joiners(folder: RingFolder) -> bool:
    """A launcher may be killed before it has noted a member, so the peers' disks are asked too."""
    if not folder.contacts_file.exists():
        return False
    if folder.contacts().peers:
        return True
    from evoring.host.stopped import agreed_on  # slow to import, and a launcher should stay small

    run, disks = folder.load_run(), folder.all_data()
    states = [agreed_on(run, data / DATABASE) for data in disks]
    _, config = max(states, key=lambda state: state[0].agreement.version, default=(None, None))
    return bool(config and set(config.by_id).difference(range(run.peers), config.retired, *map(ids_in, disks)))


class Hosting:
    def __init__(self, folder: RingFolder, listening: Listening, report: Callable[[str], None]) -> None:
        self._folder, self._report = folder, report
        self._invitation = Path(listening.invitation or folder.path / "invitation.toml")
        self._written: Contacts | None = None
        self._epoch, self._look_at = 0, 0.0
        self._advice = ""

    def look(self, client: Client, status: Status, wanted: StopRules | None = None) -> None:
        """The ring may lack the majority to take the `wanted` rules. Raises Unsure."""
        ours = set(map(id_in, self._folder.all_data()))
        if status.epoch != self._epoch or time.monotonic() >= self._look_at:
            members = client.ring(member=True).members
            others = note_members(self._folder, [each for each in members if each.id not in ours])
            self._invite(merged(contacts_in(self._folder), others))
            is_known = all(each.http for each in members if each.up or not (others.peers or each.id in ours))
            self._epoch, self._look_at = status.epoch, time.monotonic() + LOOK_S * is_known
        absent = [each for each in status.absent if each not in ours]
        is_overdue = bool(absent and wanted and _would_finish(client, status, wanted))
        if is_overdue != os.path.exists(self._folder.resting):
            with suppress(OSError):  # the next look tries again
                (Path.touch if is_overdue else Path.unlink)(self._folder.resting)
        is_due = is_overdue or (absent and _would_finish(client, status, status.stop))
        advice = self._remedy(absent, status) if is_due else ""
        if advice not in ("", self._advice):
            self._report(advice)
        self._advice = advice

    def _invite(self, contacts: Contacts) -> None:
        if (before := self._written) != contacts:
            self._written, path = contacts, self._invitation
            try:
                write_invitation(self._folder.load_run(), contacts, path)
            except InvalidInput as error:
                self._report(str(error))
            else:
                if not before:
                    self._report(f"copy {path} to each machine, and run: evoring join {path.name} {JOINING}")

    def _remedy(self, absent: list[int], status: Status) -> str:
        may_retire = status.margin >= 0 and 2 * len(status.absent) < status.peers
        command = f"retire {spell_ids(absent)}" if may_retire else "recover --confirm"
        return (
            f"waiting for the members that are down: {spell_ids(absent)}. If they are gone for good, give up what only "
            f"they hold with: evoring {command} --dir {shlex.quote(str(self._folder.path))}"
        )


def _would_finish(client: Client, status: Status, stop: StopRules) -> bool:
    """The ring applies a rule about the best only once that has its copies and a majority, which may never be."""
    sign = client.run.problem.sign
    if status.stop_reason or status.state == "finished":
        return True
    if any(NOTHING_NEW in each.message for each in status.obstacles):
        return True
    if status.evaluations >= (stop.evaluations or math.inf) or status.elapsed_s >= (stop.duration_s or math.inf):
        return True
    if status.cost >= (stop.cost or math.inf):
        return True
    if (status.evaluations_since_improvement or 0) >= (stop.evaluations_without_improvement or math.inf):
        return True
    if stop.evaluations_per_peer and client.this_peer().evaluations >= stop.evaluations_per_peer:
        return True
    if client.run.problem.noisy and status.winner and status.winner.repeats:
        return stop.target_fitness is not None and reaches(status.winner, stop.target_fitness, sign)
    return stop.target_fitness is not None and (
        any(each.kind == "held_back" for each in status.obstacles)
        or any((each.fitness - stop.target_fitness) * sign >= 0 for one in client.islands().islands for each in one)
    )
