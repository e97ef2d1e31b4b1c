"""What a function's code refers to, and which modules are the user's."""

import dis
import importlib.util
import sys
from collections.abc import Iterator
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType

from evoring.evaluate.watch.audit import is_installed, variables_of


def is_imported(module: object) -> bool:
    """Whether this names a module that has been imported and is not installed."""
    members = variables_of(sys.modules.get(str(module)))
    path = members.get("__file__")
    if path is None:  # a folder without `__init__.py`
        path = next(iter(getattr(members.get("__spec__"), "submodule_search_locations", None) or ()), None)
    return module not in ("__main__", "__mp_main__") and isinstance(path, str) and not is_installed(path)


def globals_of(function: FunctionType) -> dict[str, object]:
    return {name: function.__globals__[name] for name in sorted(global_names(function) & function.__globals__.keys())}


def global_names(function: FunctionType) -> set[str]:
    return {each.argval for each in _instructions(function.__code__) if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")}


def closure_of(function: FunctionType) -> dict[str, object]:
    held = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # not assigned yet
            held[name] = cell.cell_contents
    return held


def defaults_of(function: FunctionType) -> dict[str, object]:
    names, values = function.__code__.co_varnames[: function.__code__.co_argcount], function.__defaults__ or ()
    return dict(zip(names[::-1], values[::-1], strict=False)) | (function.__kwdefaults__ or {})


def modules_of(function: FunctionType) -> tuple[set[str], set[str]]:
    """The modules that its code imports, and those that it uses otherwise than by `module.name`, as with `getattr`."""
    known = globals_of(function) | closure_of(function)
    imported, loose, steps = set[str](), set[str](), list(_instructions(function.__code__))
    top: object = None  # what the last instruction has left on the stack, if that is known
    source = ""
    for at, step in enumerate(steps):
        held, top = top if issubclass(type(top), ModuleType) else None, None
        names = step.argval if isinstance(step.argval, tuple) else (step.argval,)
        if held and step.opname.endswith(("_ATTR", "_METHOD")) and not str(step.argval).startswith(("__d", "__g")):
            top = vars(held).get(step.argval)
        elif held and step.opname.startswith("STORE_") and steps[at - 1].opname.startswith("IMPORT_"):
            known[names[0]] = held
        elif held and step.opname != "IMPORT_FROM":
            loose.add(vars(held).get("__name__", ""))
        if step.opname == "IMPORT_NAME":
            with suppress(ImportError, TypeError):
                written = "." * steps[at - 2].argval + step.argval
                imported.add(source := importlib.util.resolve_name(written, function.__globals__.get("__package__")))
                top = sys.modules.get(source if steps[at - 1].argval else source.partition(".")[0])
        elif step.opname == "IMPORT_FROM":
            top = sys.modules.get(f"{source}.{step.argval}")
        elif any(each in step.opname for each in ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_FAST")):
            *under, top = map(known.get, names[step.opname.startswith("STORE_") :])
            loose.update(vars(each).get("__name__", "") for each in under if issubclass(type(each), ModuleType))
    return imported, loose


def _instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from (each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG")
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _instructions(constant)
