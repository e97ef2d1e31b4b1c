"""The folder of an export.

export.json       the manifest
archive.csv       every entry of the archive, best first
1/, 2/, ...       the best candidates by rank: structure.json, weights.bin or files/, and what the problem adds
average/          for pitch, several networks as one model
winner/           for a noisy fitness, the leader that did best in the ring's repeats
reevaluated/      the one that did best in those of `--reevaluations`
"""

import hashlib
import math
import tomllib
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.migrate.documents import upgrade_options
from evoring.model.candidate import Candidate, Metrics, Origin, Structure
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.model.views import Winner

FORMAT = 4
MANIFEST = "export.json"
WEIGHTS = "weights.bin"
FILES = "files"
AVERAGE = "average"
REEVALUATED = "reevaluated"
WINNER = "winner"
_TOLERANCE = 1e-5  # another BLAS kernel moves a float32 result in about its seventh digit


class Exported(msgspec.Struct):
    rank: int
    id: str
    fitness: float
    structure: Structure
    metrics: Metrics
    parents: tuple[str, ...]
    weights_sha256: str
    rescored: float | None = None  # its fitness when scored again in a fresh process
    assessment: dict[str, float] = {}  # on data that the search never saw
    notes: list[str] = []
    origin: Origin | None = None
    objectives: tuple[float, ...] = ()
    niche: tuple[int, ...] = ()
    files_sha256: str = ""  # of its folder of files, if it has one

    @property
    def reproduces(self) -> bool:
        return self.rescored is not None and math.isclose(self.rescored, self.fitness, rel_tol=_TOLERANCE)

    @property
    def reproduces_as_a_share(self) -> bool:
        """Like `reproduces`, for a fitness that is 1 minus a ratio, as pitch's is.

        Such a fitness has the rounding error of 1 even when it is near zero.
        """
        return self.reproduces or (self.rescored is not None and abs(self.rescored - self.fitness) < _TOLERANCE / 10)


class Averaged(msgspec.Struct):
    members: list[str]  # the id of the candidate that each is, or was made from
    weights_sha256: str
    metrics: dict[str, float]
    assessment: dict[str, float]


class Reevaluated(msgspec.Struct, frozen=True):
    """A leader that was evaluated again, several times if it did well, because the fitness is noisy."""

    id: str
    mean: float  # of the repeats alone; for the winner, of those made after it had won
    standard_error: float | None  # of the mean; None with one repeat
    repeats: int  # in the mean
    failures: int
    archived_rank: int
    archived_fitness: float
    structure: Structure


class Manifest(msgspec.Struct):
    """Describes an export. It holds no secret and no token, so an export can be shared."""

    run_id: str
    problem: ProblemSettings
    identity: dict[str, str]
    archive_entries: int
    candidates: list[Exported]
    notes: list[str]
    format: int = FORMAT
    exact_to: int | None = None  # this many of the candidates are the true best; None: not recorded
    average: Averaged | None = None
    reevaluated: list[Reevaluated] = []  # a ranking of its own, the best first
    options_toml: str = ""  # the problem's options, if JSON cannot hold them: it has no inf or nan
    winner: Winner | None = None  # without any repeats, it is the first of the candidates
    winner_entry: Exported | None = None  # of winner/, with its own single draw and that draw's rank


class _Version(msgspec.Struct):
    format: int


def write_candidate(export: Path, rank: int, candidate: Candidate, name: str = "") -> Exported:
    """Into the folder of its rank, unless that has another name."""
    digest = write_files(export / (name or str(rank)), candidate)
    return Exported(
        rank,
        candidate.id,
        candidate.fitness,
        candidate.structure,
        candidate.metrics,
        candidate.parents,
        digest,
        origin=candidate.origin,
        objectives=candidate.objectives,
        niche=candidate.niche,
    )


def write_files(folder: Path, candidate: Candidate) -> str:
    digest = write_weights(folder, candidate.weights)
    (folder / "structure.json").write_bytes(_readable(candidate.structure))
    return digest


def read_candidate(export: Path, entry: Exported, name: str = "") -> Candidate:
    weights = read_weights(folder := export / (name or str(entry.rank)), entry.weights_sha256)
    files = _checked_files(folder / FILES, entry.files_sha256) if entry.files_sha256 else None
    return Candidate(
        entry.id,
        entry.structure,
        entry.fitness,
        weights,
        entry.metrics,
        entry.parents,
        entry.origin,
        objectives=entry.objectives,
        niche=entry.niche,
        files=files,
    )


def digest_of_files(folder: Path) -> str:
    hashed = hashlib.sha256()
    for path in sorted(filter(Path.is_file, folder.rglob("*"))):
        with path.open("rb") as file:
            hashed.update(bytes(path.relative_to(folder)) + b"\0" + hashlib.file_digest(file, "sha256").digest())
    return hashed.hexdigest()


def _checked_files(folder: Path, sha256: str) -> Path:
    if digest_of_files(folder) != sha256:
        raise InvalidInput(f"{folder} is damaged or was changed: its checksum is not the one in {MANIFEST}")
    return folder.absolute()


def write_weights(folder: Path, weights: bytes) -> str:
    """Into a new folder. Gives their checksum."""
    folder.mkdir()
    (folder / WEIGHTS).write_bytes(weights)
    return hashlib.sha256(weights).hexdigest()


def read_weights(folder: Path, sha256: str) -> bytes:
    weights = _read(folder / WEIGHTS)
    if hashlib.sha256(weights).hexdigest() != sha256:
        raise InvalidInput(f"{folder / WEIGHTS} is damaged or was changed: its checksum is not the one in {MANIFEST}")
    return weights


def write_manifest(export: Path, manifest: Manifest) -> None:
    draft, options = export / f".{MANIFEST}", manifest.problem.options
    if (in_json := _finite(options)) != options:
        import tomli_w

        problem = replace(manifest.problem, options=in_json)
        manifest = replace(manifest, problem=problem, options_toml=tomli_w.dumps(options))
    draft.write_bytes(_readable(manifest))
    draft.replace(export / MANIFEST)


def read_manifest(export: Path) -> Manifest:
    path = export / MANIFEST
    if not path.is_file():
        raise InvalidInput(f"{export} is not the folder of an export: it has no {MANIFEST}")
    content = _read(path)
    try:
        if (found := msgspec.json.decode(content, type=_Version).format) not in range(1, FORMAT + 1):
            raise InvalidInput(f"{path} has format {found}, and this evoring reads formats up to {FORMAT}")
        manifest = msgspec.json.decode(content, type=Manifest)
        if manifest.options_toml:
            manifest.problem = replace(manifest.problem, options=tomllib.loads(manifest.options_toml))
        upgrade_options(manifest.problem.factory, manifest.problem.options, found)
        return manifest
    except (msgspec.DecodeError, RecursionError, UnicodeError, tomllib.TOMLDecodeError) as error:
        raise InvalidInput(f"{path} is damaged: {error}") from None


def _finite(value: Any) -> Any:
    """With "inf" and "nan" as text, where JSON would have null."""
    if isinstance(value, dict):
        return {name: _finite(item) for name, item in value.items()}
    if isinstance(value, list):
        return list(map(_finite, value))
    return repr(value) if isinstance(value, float) and not math.isfinite(value) else value


def _readable(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InvalidInput(f"cannot read {path}: {error.strerror}") from None
