"""The hashes of a function that are in a search's identity, and so name its default folder.

They must stay as they are, or no folder would be found again. They cover only the function's own module, and miss some
edits there, so equal labels prove nothing: `fingerprint` decides.
"""

import functools
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any

from evoring.optimize.resuming import states
from evoring.optimize.resuming.digests import Digester, reduced
from evoring.optimize.resuming.references import closure_of, globals_of, is_imported


class Labels:
    def __init__(self, function: Callable[..., Any], noisy: bool = False) -> None:
        self._modules = {"__main__", getattr(function, "__module__", "")}
        self._hasher = _Hasher(self._modules, functools.partial(states.state_of, noisy=noisy))
        self._parts: dict[str, object] = {"function": function}
        if isinstance(function, FunctionType):
            self._parts = {"function": _body(function)} | {f"function's {key}": each for key, each in _names(function)}
        self.own = {"python": "{}.{}".format(*sys.version_info)} | self._hashes(self._hasher)

    @functools.cached_property
    def as_released(self) -> dict[str, str]:
        """What `own` is in a folder of format 2, whose hashes knew nothing of `states`."""
        return self.own | (self._hashes(_Hasher(self._modules, lambda _: None)) if self._hasher.has_a_state else {})

    def of_names(self, names: Iterable[str], objects: Mapping[str, object]) -> dict[str, list[str]]:
        """Up to format 4, a folder had such hashes in place of a fingerprint. Gives those that each name may have now.

        `objects` are the space's. A name that leads nowhere is left out.
        """
        lasting = _Hasher(self._modules, functools.partial(states.state_of, noisy=True))
        found, left = {name: [each] for name, each in self.own.items()}, list(names)
        while True:  # a definition is known only once its user has been hashed
            count = len(found)
            for name in (each for each in left if each not in found):
                with suppress(LookupError, AttributeError, ValueError):
                    value = _follow(
                        name.removeprefix("the subclass "), [objects, self._hasher.definitions, sys.modules]
                    )
                    found[name] = [self._hasher.hash(value), lasting.hash(value)]
            if len(found) == count:
                return found

    def _hashes(self, hasher: "_Hasher") -> dict[str, str]:
        return {name: hasher.hash(value) for name, value in self._parts.items()}


class _Hasher(Digester):
    def __init__(self, own: set[str], state_of: Callable[[object], list[object] | None]) -> None:
        super().__init__()
        self._own, self._state_of, self.has_a_state = own, state_of, False
        self.definitions: dict[str, object] = {}

    def parts(self, value: Any) -> list[object] | None:
        if (state := self._state_of(value)) is not None:
            self.has_a_state = True
            return state
        for kind, case in (states.cases_of(value) or {}).items():
            if isinstance(case, FunctionType):
                self.definitions[f"{value.__qualname__} for {kind.__qualname__}"] = _body(case)
        match value:
            case CodeType():
                return [value.co_code, value.co_consts, value.co_names, value.co_exceptiontable]
            case ModuleType():
                return [value.__name__]
            case FunctionType() | type():
                if (is_own := value.__module__ in self._own) or is_imported(value.__module__):
                    self._define(value)
                return _definition(value) if is_own else [value.__module__, value.__qualname__]
            case property():
                return [value.fget]
        with suppress(Exception):
            if not isinstance(value, list | tuple | set | frozenset | dict) and "__wrapped__" in dir(value):
                return [value.__wrapped__]
        return reduced(value)

    def _define(self, value: FunctionType | type) -> None:
        name = f"the definition of {value.__module__}.{value.__qualname__}"
        while name in self.definitions:  # lambdas and closures share their names
            name += "'"
        self.definitions[name] = _body(value) if isinstance(value, FunctionType) else _definition(value)
        for variable, held in closure_of(value).items() if isinstance(value, FunctionType) else ():
            self.definitions[f"{variable} in {name}"] = held


def _follow(name: str, roots: list[Mapping[str, object]]) -> Any:
    for root in roots:
        if name in root:
            return root[name]
    owner, key = name.rsplit(".", 1)
    if isinstance(value := _follow(owner, roots), dict):
        return {str(each): part for each, part in value.items()}[key]
    return value[int(key)] if isinstance(value, list | tuple) else getattr(value, key)


def _definition(value: FunctionType | type) -> list[object]:
    if isinstance(value, FunctionType):
        return [_body(value), *_names(value)]
    return [value.__bases__, *(each for each in vars(value).items() if callable(each[1]) or each[0][:2] != "__")]


def _body(function: FunctionType) -> object:
    return function.__code__, function.__defaults__, function.__kwdefaults__


def _names(function: FunctionType) -> list[tuple[str, object]]:
    return [*globals_of(function).items(), *closure_of(function).items()]
