"""Two files through which the workers of a machine run one `Portfolio`.

Evaluations append their results to one, without a lock. A worker that breeds locks the other, which holds the state,
and takes those results in. Nobody waits for that lock. Both are a cache: if they are torn or lost, CMA-ES starts again.
"""

import fcntl
import os
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec.msgpack import Ext

from evoring.model.candidate import ID_BYTES
from evoring.optimize.methods.portfolio import Portfolio
from evoring.optimize.methods.strategy import cma_class

T = TypeVar("T")
LOG_BYTES = 1_000_000
_RESULT = struct.Struct(f"<{ID_BYTES}sd")
_ARRAY, _CMA = 0, 1


class Blackboard:
    def __init__(self, folder: Path) -> None:
        self._state, self._results = folder / "state", folder / "results"

    def post(self, id: bytes, loss: float) -> None:
        with suppress(OSError):
            self._results.parent.mkdir(0o700, parents=True, exist_ok=True)
            with open(self._results, "ab", buffering=0) as file:
                file.write(_RESULT.pack(id, loss))

    def use(self, work: Callable[[Portfolio], T]) -> T | None:
        """None if another worker has the portfolio, there is no result yet, or the disk fails."""
        with suppress(OSError), open(os.open(self._state, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            checksum, content = file.read(4), file.read()
            read, portfolio = _decode(content) if checksum == _checksum(content) else (0, Portfolio())
            read = self._take_results(portfolio, read)
            outcome = work(portfolio)
            content = _encode((read, portfolio))
            file.seek(0)
            file.truncate(file.write(_checksum(content) + content))
            return outcome
        return None

    def _take_results(self, portfolio: Portfolio, read: int) -> int:
        """Gives how far the file has now been read."""
        with open(self._results, "a+b") as file:
            file.seek(read := min(read, file.tell()))
            content = file.read()
            torn = len(content) % _RESULT.size
            for id, loss in _RESULT.iter_unpack(content[: len(content) - torn]):
                portfolio.observe(id, loss)
            return file.truncate(0) if torn or read > LOG_BYTES else read + len(content)


def _checksum(content: bytes) -> bytes:
    return zlib.crc32(content, 1).to_bytes(4)


def _pack(value: Any) -> object:
    if isinstance(value, np.ndarray):
        return Ext(_ARRAY, _encode((value.shape, value.astype(float).tobytes())))
    return value.item() if isinstance(value, np.generic) else Ext(_CMA, _encode(vars(value) | {"_rng": None}))


def _unpack(code: int, content: memoryview) -> object:
    """`Strategy` draws its own points, and the generator that unpickling would make takes longer than all the rest."""
    fields = msgspec.msgpack.decode(content, ext_hook=_unpack)
    if code == _ARRAY:
        return np.frombuffer(fields[1]).reshape(fields[0]).copy()
    vars(cma := object.__new__(cma_class())).update(fields)
    return cma


def _encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_pack)


_decode = msgspec.msgpack.Decoder(tuple[int, Portfolio], ext_hook=_unpack).decode
