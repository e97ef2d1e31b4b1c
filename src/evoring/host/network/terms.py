"""What two peers must agree on before they talk, in a form that fits one datagram and lets a difference be named.

The terms go into the ring's key, so peers that disagree cannot even read each other. Stop rules are not among them, as
they change during a run, and neither are paths, which may differ between machines.
"""

import hashlib
import math
from collections.abc import Mapping

import msgspec

from evoring.model.search import Run

_VALUE_CHARACTERS = 32
_MARK_BYTES = 4
_MARKS = 64
_NAMES_SHOWN = 8


class Terms(msgspec.Struct, array_like=True, frozen=True):
    values: dict[str, str]  # by dotted name; a long value, or a whole table, is given as a digest
    marks: bytes  # a short digest of each entry of those tables, or nothing if there are too many

    @property
    def fingerprint(self) -> bytes:
        return _digest(msgspec.json.encode(self.values, order="sorted"))


def terms_of(run: Run) -> Terms:
    settings = {
        "run_id": run.run_id,
        "peers": run.peers,
        **_dotted("problem", msgspec.structs.asdict(run.problem)),
        "problem.objectives": list(run.problem.objectives.items()),  # their order matters
        **_dotted("islands", msgspec.structs.asdict(run.islands)),
        **_dotted("archive", msgspec.structs.asdict(run.archive)),
        **_dotted("members", msgspec.structs.asdict(run.members)),
        "identity": run.identity,
        "snapshot": run.snapshot,
        "fork.is_of_backup": run.fork.imports_a_backup,
    }
    del settings["problem.directory"], settings["problem.seed_from"]
    del settings["problem.outputs"], settings["problem.ignore"]
    del settings["problem.noisy"], settings["problem.tolerance"]  # may be set in a run that has begun
    del settings["islands.founders"], settings["problem.measured"], settings["problem.isolated"]  # likewise
    del settings["problem.breeders"]  # no peer relies on how many another has
    marks = sorted(mark for table in _marks(run).values() for mark in table.values())
    values = {name: _brief(value) for name, value in settings.items()}
    return Terms(values, b"".join(marks) if len(marks) <= _MARKS else b"")


def is_of_the_run_before(run: Run, theirs: Terms) -> bool:
    """Whether that peer has yet to follow the rescoring that made this run."""
    return bool(run.rescorings) and theirs.values.get("run_id") == _brief(run.fork.run_id)


def differences(run: Run, theirs: Terms) -> str:
    """How the terms of another peer differ from this run's, in words."""
    their_marks = {theirs.marks[start : start + _MARK_BYTES] for start in range(0, len(theirs.marks), _MARK_BYTES)}
    tables = _marks(run)
    found = []
    for name, ours in terms_of(run).values.items():
        if ours == (other := theirs.values.get(name, "absent")):
            continue
        if name in tables:
            entries = [entry for entry, mark in tables[name].items() if their_marks and mark not in their_marks]
            found += [f"{entry} differs" for entry in entries or [name]]
        elif ours.startswith("#") or other.startswith("#"):
            found.append(f"{name} differs")
        else:
            found.append(f"{name} is {ours} here and {other} there")
    if len(found) > _NAMES_SHOWN:
        found[_NAMES_SHOWN:] = [f"and {len(found) - _NAMES_SHOWN} more"]
    return "; ".join(found) or "it has settings that this version of evoring does not know"


def _marks(run: Run) -> dict[str, dict[str, bytes]]:
    tables: dict[str, Mapping[str, object]] = {"problem.options": run.problem.options, "identity": run.identity}
    return {
        table: {name: _digest(_spell([name, value]))[:_MARK_BYTES] for name, value in _dotted(table, entries).items()}
        for table, entries in tables.items()
    }


def _dotted(table: str, entries: Mapping[str, object]) -> dict[str, object]:
    return {f"{table}.{name}": value for name, value in entries.items()}


def _brief(value: object) -> str:
    spelt = _spell(value)
    if isinstance(value, dict) or len(spelt) > _VALUE_CHARACTERS:
        return "#" + _digest(spelt).hex()
    return spelt.decode()


def _spell(value: object) -> bytes:
    """JSON in which neither the order of keys shows, nor 600 against 600.0."""
    return msgspec.json.encode(_whole(value), order="sorted")


def _whole(value: object) -> object:
    if isinstance(value, dict):
        return {key: _whole(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_whole(item) for item in value]
    if isinstance(value, float):
        return int(value) if value.is_integer() else value if math.isfinite(value) else repr(value)
    return value


def _digest(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=12).digest()
