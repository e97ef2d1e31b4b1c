"""Finds keys in the files that would enter a snapshot.

A file that proves to be a key, a run file or a log of evoring's is left out. A file that has a key among other things
may be code or data, which the snapshot can neither lack nor send, so the user must decide.
"""

import codecs
import os
import re
import tarfile
import tomllib
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from evoring.evaluate.project.privacy import may_be_data, plain_name
from evoring.evaluate.project.selection import is_a_login
from evoring.model.errors import InvalidInput
from evoring.model.files import FILE_BYTES, STORE, is_search
from evoring.model.search import Run
from evoring.web.access import viewing_key

SHORTEST_KEY = 16  # any file may hold a shorter one by chance
_KEY_FILE_BYTES = 65_536
_PRIVATE_KEY = re.compile(rb"-----BEGIN [A-Z0-9 ]*PRIVATE KEY(?: BLOCK)?-----")
_WITH_ITS_BODY = re.compile(_PRIVATE_KEY.pattern + rb"(?:\W|\\[nr]|[\w-]+: [^\n\\]*+){0,200}?[A-Za-z0-9+/]{40}")
_PEM_FILE = re.compile(rb"\s*(-----BEGIN |Bag Attributes)")
_PRINTED_LINK = re.compile(rb"(?:ashboard(?::| at)?|Ctrl-C:) +https?://[^\s/]+/\?key=[0-9a-f]{32}\b")
_HEADER_FILE = re.compile(rb"\s*Authorization: Bearer [0-9a-f]{32,}\s*")
_LINE_OF_A_RUN_FILE = re.compile(rb'(?m)^run_id = "[0-9a-f]{32}"\r?\n(?:.*\n)?api_token = "[0-9a-f]{64}"')


def key_file() -> Path:
    return Path(os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config"), "evoring", "operator.key")


class Credentials:
    def __init__(self, runs: Iterable[Run], files: Iterable[Path]) -> None:
        """Knows the operator's key, the keys of these runs, and those of any run files among these files."""
        self._keys: dict[bytes, str] = {}  # what each is, in words
        if os.access(key_file(), os.R_OK):
            self._add(key_file().read_text(errors="replace").strip(), "the operator's key")
        small = (each for each in files if each.is_file() and each.stat().st_size <= FILE_BYTES)
        others = [_as_run_file(_content(each)) for each in small if os.access(each, os.R_OK)]
        for run in (*others, *({"secret": each.secret, "api_token": each.api_token} for each in runs)):
            if len(token := run.get("api_token", "")) >= SHORTEST_KEY:
                self._add(token, "a run's api_token")
                self._add(viewing_key(token), "a run's viewing key")
            self._add(str(run.get("secret", "")), "a run's secret")

    def _add(self, key: str, what: str) -> None:
        if len(key) >= SHORTEST_KEY:
            self._keys[key.encode()] = what

    def are_in(self, path: Path) -> bool:
        content = _content(path)
        return any(key in content for key in self._keys)

    def keep_out(self, name: str, path: Path, stays: bool = False) -> bool:
        """Whether the file is a key. Raises InvalidInput if it has one among other things, unless it `stays` here."""
        content = _content(path)
        if _is_evorings(name, content) or content.strip() in self._keys:
            return True
        if _HEADER_FILE.fullmatch(content) or _is_a_private_key(name, content):
            return True
        if (found := self.named_in(content)) and not stays:
            if not (name := plain_name(name)):
                raise InvalidInput(f"it holds {found}. Read that inside the function, from a file that is not sent")
            raise InvalidInput(
                f"{name} holds {found}, and would go to other machines or into backups. Take the key out, "
                f"move the file out of the project, or add `ignore = {msgspec.json.encode([name]).decode()}` under "
                "[problem]"
            )
        return False

    def named_in(self, content: bytes) -> str:
        """The first key that it holds, in words."""
        found = [what for key, what in self._keys.items() if key in content]
        found += ["a run's keys"] * bool(b"api_token" in content and _LINE_OF_A_RUN_FILE.search(content))
        found += ["a private key"] * bool(_WITH_ITS_BODY.search(content))
        return found[0] if found else ""


def is_evorings(name: str, path: Path) -> bool:
    """A run file, a search file, or a log with a dashboard's link."""
    return _is_evorings(name, _content(path))


def _is_evorings(name: str, content: bytes) -> bool:
    if _as_run_file(content) or (name.endswith(".toml") and is_search(_as_toml(content))):
        return True
    is_code = name.endswith(".py") or content.startswith(b"#!") or b"\0" in content
    return b"/?key=" in content and bool(_PRINTED_LINK.search(content)) and not is_code


def packs_a_login(path: Path, credentials: Credentials) -> bool:
    """Whether it is a zip or tar file with a login or a key in it."""
    with suppress(Exception):  # each compression has errors of its own for a damaged file
        return any(
            is_a_login(name) or not may_be_data(name) or credentials.named_in(head) for name, head in _members(path)
        )
    return False


def _members(path: Path) -> Iterator[tuple[str, bytes]]:
    """The name and the beginning of each file in an archive."""
    if zipfile.is_zipfile(path):
        with zipfile.ZipFile(path) as zipped:
            yield from ((name, b"") for name in zipped.namelist())  # an encrypted one has only those
            for each in zipped.infolist():
                with zipped.open(each) as file:
                    yield each.filename, file.read(_KEY_FILE_BYTES)
    else:
        with tarfile.open(path, "r|*") as tar:
            for member in tar:
                if member.isfile() and (packed := tar.extractfile(member)):
                    yield member.name, packed.read(_KEY_FILE_BYTES)


def stored_with_keys(run: Run) -> list[str]:
    """The files of the run's stored snapshot that hold one of its keys, or the operator's."""
    credentials = Credentials([run], ())
    stores = [Path(each, STORE, run.snapshot, "files") for each in (run.folder, *run.copied_from)]
    copies = {name: each / name for each in stores for name in run.project.files if os.path.isfile(each / name)}
    return [name for name, copy in copies.items() if credentials.are_in(copy)]


def _content(path: Path) -> bytes:
    """An editor may have saved it as UTF-16."""
    content = path.read_bytes().removeprefix(codecs.BOM_UTF8)
    is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return content.decode("utf-16", errors="replace").encode() if is_wide else content


def _as_toml(content: bytes) -> dict[str, Any]:
    with suppress(ValueError, RecursionError):
        return tomllib.loads(content.decode())
    return {}


def _as_run_file(content: bytes) -> dict[str, Any]:
    """Empty unless it is a run file, a client's file or an invitation, which can have any name."""
    document = _as_toml(content) if b"api_token" in content and b"run_id" in content else {}
    kinds = {"run_id": str, "api_token": str, "problem": dict, "islands": dict}
    return document if all(isinstance(document.get(name), kind) for name, kind in kinds.items()) else {}


class _ServiceAccount(msgspec.Struct):
    type: str
    private_key: str


def _is_a_private_key(name: str, content: bytes) -> bool:
    """In a PEM file, or in the JSON in which a cloud gives out a service account's."""
    if not _PRIVATE_KEY.search(content):
        return False
    with suppress(ValueError, msgspec.DecodeError, RecursionError):
        return msgspec.json.decode(content, type=_ServiceAccount).type == "service_account"
    return name.endswith((".pem", ".key")) or bool(_PEM_FILE.match(content))
