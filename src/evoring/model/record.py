"""A candidate as the ring stores and moves it.

The evaluator encodes a candidate once. From then on its body is opaque bytes under one checksum, so the
ring process copies weights but never parses them, and damage shows wherever the record turns up.

The evaluator also names the content by a strong hash, its *digest*, which nobody computes again. Peers look for damage
with the checksum, which covers the digest too and takes a third of the time.
"""

import hashlib
import struct
import zlib

import msgspec

from evoring.model.candidate import ID_BYTES, Candidate, Metrics, Origin, Result, fitness_of

CHECKSUM_BYTES = 4
DIGEST_BYTES = 16
REF_BYTES = ID_BYTES + CHECKSUM_BYTES + DIGEST_BYTES
FINGERPRINT_BYTES = 8  # of one input of an evaluator: half names it, and half is its state
INFEASIBLE = 1e30  # the violation of a result whose repeats have raised `Infeasible`
SETUP = bytes(FINGERPRINT_BYTES // 2)  # names the input that is the machine and all that was loaded


class Traits(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What decides whether a result is kept, beside its fitness."""

    objectives: tuple[float, ...] = ()  # as the problem gave them; the first is the fitness
    niche: tuple[int, ...] = ()
    violation: float = 0.0
    is_repeat: bool = False  # a further result of a structure, which is kept as an elite under an id of its own


def shown(traits: Traits | None) -> tuple[tuple[float, ...], tuple[int, ...], float]:
    """The objectives, the niche and the violation, as a `Candidate` has them."""
    return (traits.objectives, traits.niche, traits.violation) if traits else ((), (), 0.0)


class Bundle(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Large weights, which are plain files beside the database. A record only names them."""

    name: bytes  # a strong hash of all its paths and contents
    size: int  # in bytes
    is_folder: bool  # from `Result.files`, and not from `Result.weights`


class Body(msgspec.Struct, array_like=True, frozen=True):
    structure: bytes  # JSON
    metrics: Metrics
    parents: tuple[bytes, ...]
    weights: bytes
    origin: Origin | None = None
    traits: Traits | None = None
    bundle: Bundle | None = None


class Subject(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """What was evaluated. It is stored in spools."""

    structure: bytes
    parents: tuple[bytes, ...]  # ids
    lineage: str
    began: float  # Unix seconds


class _Descent(msgspec.Struct, array_like=True, gc=False):
    """A body, decoded without copying its weights."""

    structure: msgspec.Raw
    metrics: msgspec.Raw
    parents: msgspec.Raw
    weights: msgspec.Raw
    origin: Origin | None = None
    traits: Traits | None = None
    bundle: Bundle | None = None


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    id: bytes
    fitness: float
    checksum: int
    body: bytes
    digest: bytes = b""  # the start of the SHA-256 of the id, the fitness and the body

    @property
    def ref(self) -> bytes:
        """Names this very content, which the id alone does not: two evaluations of one id may differ."""
        return ref_of(self.id, self.checksum, self.digest)

    @property
    def lineage(self) -> str:
        """Empty for results without an origin and their descendants, which count as one lineage."""
        origin = _decode_descent(self.body).origin
        return origin.lineage if origin else ""

    @property
    def snapshot(self) -> str:
        """The snapshot of the project that scored it. Empty if its run has none."""
        origin = _decode_descent(self.body).origin
        return origin.snapshot if origin else ""

    @property
    def traits(self) -> Traits | None:
        """A body that has neither these nor a bundle ends with two nils, and is not decoded."""
        return None if self.body.endswith(b"\xc0\xc0") else _decode_descent(self.body).traits

    @property
    def violation(self) -> float:
        return traits.violation if (traits := self.traits) else 0.0

    @property
    def is_repeat(self) -> bool:
        return (traits := self.traits) is not None and traits.is_repeat

    @property
    def bundle(self) -> Bundle | None:
        """A body that has one ends with its `is_folder`, so hardly any other is decoded."""
        return _decode_descent(self.body).bundle if self.body.endswith(_BOOLEANS) else None

    @property
    def size(self) -> int:
        """The bytes of the body and the bundle.

        Even an empty folder adds one, since the archive tells by an entry's size whether it has a bundle.
        """
        return len(self.body) + (max(bundle.size, 1) if (bundle := self.bundle) else 0)

    def is_intact(self) -> bool:
        return self.checksum == _checksum(self.id, self.fitness, self.body, self.digest)

    def open(self) -> Body:
        return _decode_body(self.body)

    def candidate(self) -> Candidate:
        """Decodes a record that has no bundle. For any other, see `system.bundles.unread`."""
        if (body := self.open()).bundle:
            raise ValueError(f"the weights of {self.id.hex()} are a bundle, which its record only names")
        return self._candidate(body, body.weights)

    def without_weights(self) -> Candidate:
        return self._candidate(self.open(), b"")

    def _candidate(self, body: Body, weights: bytes) -> Candidate:
        structure = msgspec.json.decode(body.structure)
        parents = tuple(parent.hex() for parent in body.parents)
        return Candidate(
            self.id.hex(),
            structure,
            self.fitness,
            weights,
            body.metrics,
            parents,
            body.origin,
            *shown(body.traits),
        )


def seal(
    id: bytes,
    structure: bytes,
    parents: tuple[bytes, ...],
    result: Result,
    origin: Origin | None = None,
    traits: Traits | None = None,
    bundle: Bundle | None = None,
) -> Record:
    body = msgspec.msgpack.encode(
        Body(structure, dict(result.metrics), parents, result.weights, origin, traits, bundle)
    )
    fitness = result.fitness if type(result.fitness) is float else fitness_of(result)
    fitness += 0.0  # SQLite would turn -0.0 into 0.0 and so break the checksum
    hashed = hashlib.sha256(id + struct.pack("<d", fitness))
    hashed.update(body)
    digest = hashed.digest()[:DIGEST_BYTES]
    return Record(id, fitness, _checksum(id, fitness, body, digest), body, digest)


def ref_of(id: bytes, checksum: int, digest: bytes) -> bytes:
    return id + checksum.to_bytes(CHECKSUM_BYTES) + (digest or _NO_DIGEST)


def parse_ref(ref: bytes) -> tuple[bytes, int, bytes]:
    """Gives the id, the checksum and the digest."""
    checksum, digest = ref[ID_BYTES:-DIGEST_BYTES], ref[-DIGEST_BYTES:]
    return ref[:ID_BYTES], int.from_bytes(checksum), b"" if digest == _NO_DIGEST else digest


def _checksum(id: bytes, fitness: float, body: bytes, digest: bytes) -> int:
    return zlib.crc32(body, zlib.crc32(id + struct.pack("<d", fitness) + digest))


_BOOLEANS = msgspec.msgpack.encode(False), msgspec.msgpack.encode(True)
_NO_DIGEST = bytes(DIGEST_BYTES)
_decode_descent = msgspec.msgpack.Decoder(_Descent).decode
_decode_body = msgspec.msgpack.Decoder(Body).decode
