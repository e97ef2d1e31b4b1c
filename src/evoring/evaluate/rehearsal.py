"""Calls `random` and `breed` many times, to see whether they change anything that an evaluation could read.

That is the problem, the variables of the user's modules, and all that those lead to. What cannot be read counts as
changed. `edits` judges the steps that no call has reached.
"""

import dis
import functools
import gc
import hashlib
import os
import pickle  # noqa: TID251 (nothing is ever loaded from these pickles)
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from types import CellType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from evoring.evaluate.audit import is_installed
from evoring.evaluate.protocol import Rehearsed, Step
from evoring.evaluate.stateless import hides_a_state

METHODS = "random", "breed"
FEWEST_CALLS, MOST_CALLS, LONGEST_S = 4, 2000, 1.0
_HOLDERS = CellType, staticmethod, classmethod, property, type(functools.cache(int))


def rehearse(problem: object, calls: Sequence[Callable[[], object]], timeout_s: float) -> Rehearsed:
    """A later call may undo a change, so the state is compared after each, for as long as that is cheap."""
    reached: set[tuple[CodeType, int]] = set()

    def trace(frame: FrameType, event: str, argument: object) -> Any:
        if not any(each in METHODS for each in frame.f_code.co_qualname.split(".")):
            return None
        if event == "call":
            frame.f_trace, frame.f_trace_opcodes = trace, True
        elif event == "opcode":
            reached.add((frame.f_code, frame.f_lasti))
        return trace

    sys._getframe().f_trace_opcodes = True  # Python 3.12 traces none unless some frame has asked before
    roots = problem, [each for each in list(sys.modules.values()) if _is_the_users(each)]
    before, tracer = _digest(roots), sys.gettrace()
    calling_s = comparing_s = 0.0
    for count in range(MOST_CALLS):
        began = time.monotonic()
        sys.settrace(trace)
        calls[count % len(calls)]()
        sys.settrace(tracer)
        calling_s += (ended := time.monotonic()) - began
        if before and comparing_s < LONGEST_S and _digest(roots) != before:
            return Rehearsed()
        comparing_s += time.monotonic() - ended
        if count + 1 >= FEWEST_CALLS and calling_s > min(LONGEST_S, timeout_s / 4):
            break
    is_harmless = bool(before) and _digest(roots) == before
    return Rehearsed(is_harmless, frozenset(_steps(reached)))


def _steps(reached: set[tuple[CodeType, int]]) -> Iterator[Step]:
    for code in {code for code, _ in reached}:
        name = os.fsencode(os.path.relpath(code.co_filename))
        for each in dis.get_instructions(code):
            if (code, each.offset) in reached and each.opname.startswith(("CALL", "BINARY_OP")) and each.positions:
                yield name, each.positions.end_lineno, each.positions.end_col_offset


def _is_the_users(module: object) -> bool:
    file = object.__getattribute__(module, "__dict__").get("__file__") if issubclass(type(module), ModuleType) else None
    return isinstance(file, str) and not is_installed(file)


def _digest(value: object) -> bytes:
    """Empty if a part of the state cannot be read. It holds addresses, and so serves only in this process."""
    sink = _Sink()
    try:
        _Reader(sink, 5, buffer_callback=sink.write_unless_constant).dump(value)
    except Exception:
        return b""
    return sink.hash.digest()


class _Sink:
    def __init__(self) -> None:
        self.hash = hashlib.sha256()

    def write(self, data: bytes) -> None:
        self.hash.update(data)

    def write_unless_constant(self, buffer: pickle.PickleBuffer) -> None:
        if not (data := buffer.raw()).readonly:
            self.hash.update(data)


class _Reader(pickle.Pickler):
    """It also looks into what a pickle only names: modules, classes, functions and their caches."""

    def reducer_override(self, value: Any) -> Any:
        if value is int:
            return NotImplemented
        parts: object = None
        if isinstance(value, ModuleType):
            parts = _is_the_users(value) and _members(value)
        elif isinstance(value, type):
            parts = _is_the_users(sys.modules.get(value.__module__)) and (_members(value), value.__bases__)
        elif isinstance(value, FunctionType):
            parts = value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)
        elif isinstance(value, _HOLDERS):
            parts = gc.get_referents(value)
        else:
            if (numpy := sys.modules.get("numpy")) and type(value) is numpy.memmap:
                value = numpy.asarray(value)  # a subclass of arrays would copy its contents into the pickle
            try:
                if isinstance(reduced := value.__reduce_ex__(5), tuple):
                    return reduced
            except Exception:
                if hides_a_state(value):
                    raise
        return int, (id(value),), parts


def _members(owner: object) -> dict[str, object]:
    """Without the notes that Python keeps there."""
    members = ((name, each) for name, each in vars(owner).items() if not name.startswith(("_abc_impl", "__annotate")))
    return {name: each for name, each in members if not name.endswith("__") or isinstance(each, FunctionType)}
