"""The file that lists a fleet's hosts, and what a fleet's folder remembers from one `up` to the next."""

import re
from pathlib import Path

import msgspec

from evoring.host.zone import zone_label
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import read_text, write_private

_LOGIN = re.compile(r"(\w[\w.@\\-]*@)?(\w[\w.-]{0,200}|\w*:\w*:[\w.:]*)", re.ASCII)  # ssh takes none for an option


class Host(msgspec.Struct, frozen=True):
    login: str
    zone: str = ""
    address: str = ""  # at which ssh last reached it

    @property
    def name(self) -> str:
        return self.login.rpartition("@")[2]

    @property
    def folder(self) -> str:
        return self.name.replace(":", "_")


class Fleet(msgspec.Struct, frozen=True):
    name: str = ""  # of its folder on each host
    search_file: str = ""
    hosts_file: str = ""
    ssh_config: str = ""
    python: str = ""
    remote_dir: str = ".evoring"
    port: int = 7000
    http_port: int = 8000
    evaluators: int = 0  # 0: one for each core
    hosts: tuple[Host, ...] = ()  # all that have been reached, until they are neither listed nor members
    importer: str = ""  # the name of the host that has been given the backup, if the run imports one
    rescoring: str = ""  # the id of a run that `update --rescore` has made, until it has begun
    modules: dict[str, str] = {}  # the digests of those that were sent and have no version to pin


def read_hosts(path: Path) -> list[Host]:
    """Raises InvalidInput."""
    hosts: dict[str, Host] = {}
    for number, line in enumerate(read_text(path).split("\n"), 1):
        if not (words := line.partition("#")[0].split()):
            continue
        if len(words) > 2 or not _LOGIN.fullmatch(words[0]):
            raise InvalidInput(f"{path}, line {number}: write `[user@]host [zone]`, and any port in the ssh config")
        try:
            host = Host(words[0], zone_label(words[1]) if words[1:] else "")
        except InvalidInput as error:
            raise InvalidInput(f"{path}, line {number}: {error}") from None
        if hosts.setdefault(host.name, host) is not host:
            raise InvalidInput(f"{path}, line {number}: {host.name} is listed twice")
    if not hosts:
        raise InvalidInput(f"{path} lists no host; write `[user@]host [zone]` on each line")
    return list(hosts.values())


def recall(folder: RingFolder) -> Fleet:
    """Raises InvalidInput."""
    if not folder.fleet.exists():
        raise InvalidInput(f"{folder.path} is not the folder of an `evoring up`")
    try:
        return msgspec.json.decode(read_text(folder.fleet), type=Fleet)
    except msgspec.DecodeError:
        raise InvalidInput(f"{folder.fleet} is damaged; delete it, and repeat `evoring up` with all options") from None


def remember(folder: RingFolder, fleet: Fleet) -> None:
    write_private(folder.fleet, msgspec.json.encode(fleet), overwrite=True)
