"""What the names of a loaded problem really hold. Its text cannot show that: an option may replace any default."""

import inspect
import sys
from types import FunctionType, MemberDescriptorType, ModuleType, NoneType

from evoring.evaluate.protocol import Values
from evoring.evaluate.watch.audit import is_installed, variables_of


def values_of(problem: object) -> Values:
    named = [(f"self.{name}", _member(problem, name)) for name in object.__dir__(problem)]
    for module in list(sys.modules.values()):
        variables = variables_of(module) if issubclass(type(module), ModuleType) else {}
        if isinstance(file := variables.get("__file__"), str) and not is_installed(file):
            named += variables.items()
    mutable = [(name, type(value)) for name, value in named if not (_is_immutable(value) or _is_a_def(name, value))]
    active = (name for name, kind in mutable if hasattr(kind, "__get__") or hasattr(kind, "__next__"))
    return Values(frozenset(name for name, _ in mutable), frozenset(active))


def _member(problem: object, name: str) -> object:
    found = inspect.getattr_static(problem, name, problem)
    return getattr(problem, name, None) if type(found) is MemberDescriptorType else found  # a slot


def _is_immutable(value: object) -> bool:
    if type(value) is tuple or type(value) is frozenset:
        return all(map(_is_immutable, value))
    return type(value) in (NoneType, bool, int, float, complex, str, bytes)


def _is_a_def(name: str, value: object) -> bool:
    """Whether it is the user's function of that name, and carries no state."""
    function = value.__func__ if type(value) is staticmethod else value
    if type(function) is not FunctionType or function.__closure__ or vars(function):
        return False
    return function.__code__.co_name == name.removeprefix("self.") and not is_installed(function.__code__.co_filename)
