"""What decides a score in the objects that their items or their pickle would misstate.

Too little, and an edit goes unseen. Too much, such as an address, and an unchanged search does not resume.
"""

import functools
import gc
import io
import os
import random
import sys
import warnings
import weakref
from collections import defaultdict
from collections.abc import ItemsView, KeysView, Mapping, ValuesView
from contextlib import suppress
from types import FunctionType, MappingProxyType
from typing import Any

from evoring.evaluate.checks.stateless import STATELESS
from evoring.evaluate.project.contents import data_digest
from evoring.evaluate.watch.audit import is_installed
from evoring.optimize.resuming.digests import reduced

_CONTAINERS = dict, list, tuple, set, frozenset
_ADDRESS = "_stop_words_id"  # in scikit-learn's vectorizers
_REPORTERS = {
    "loguru._handler.Handler", "torch.utils.tensorboard.writer.SummaryWriter", "tensorboardX.writer.SummaryWriter",
}  # fmt: skip
_RESULTS = {  # the classes among the STATELESS that do hold a value, and where
    "concurrent.futures._base.Future": "_result",
    "multiprocessing.pool.ApplyResult": "_value",
    "multiprocessing.pool.MapResult": "_value",
}
_DERIVED = {  # members of a class that say where it is, or that are made from its other members
    "__dict__", "__weakref__", "__module__", "__doc__", "__firstlineno__", "__slotnames__", "__signature__",
    "_abc_impl", "__struct_config__", "__msgspec_cache__", "__annotations_cache__", "__annotate__",
    "__annotate_func__", "__classdictcell__",
}  # fmt: skip


def is_dunder(name: str) -> bool:
    return name.startswith("__") and name.endswith("__")


def is_bookkeeping(name: str, members: Mapping[str, object]) -> bool:
    """Whether Python or a notebook keeps this global for itself."""
    is_a_notebooks = name.startswith("_") or name in ("In", "Out", "get_ipython", "exit", "quit", "open")
    return is_dunder(name) or (is_a_notebooks and "_ih" in members)


def is_derived(name: str, value: object) -> bool:
    """For a member of a class. Python makes empty annotations when they are first asked for."""
    is_pydantics = name.startswith("__pydantic_") and name != "__pydantic_fields__"
    return name in _DERIVED or is_pydantics or (name == "__annotations__" and not value)


def cases_of(value: Any) -> Mapping[type, object] | None:
    """Of a function that `functools.singledispatch` has made."""
    return vars(value).get("registry") if isinstance(value, FunctionType) and hasattr(value, "dispatch") else None


def digest_of(path: str) -> str:
    """A file that cannot be read is like no other."""
    with suppress(OSError):
        return data_digest(path)
    return os.urandom(8).hex()


def of_a_resource(value: Any) -> list[object] | None:
    """All the state of an object that no pickle holds, if that is known."""
    name = f"{type(value).__module__}.{type(value).__name__}"
    if name in _RESULTS:
        return [getattr(value, _RESULTS[name], None)]
    if name.startswith(STATELESS):
        return []
    if isinstance(value, io.IOBase) or name == "tempfile._TemporaryFileWrapper":
        if value.closed or not value.readable() or value in (sys.stdout, sys.stderr):
            return []
        with suppress(OSError):  # it is in memory
            return [digest_of(path)] if os.path.isfile(path := f"/proc/self/fd/{value.fileno()}") else None
    if isinstance(value, weakref.ref):
        return [value()]
    if name.startswith("numpy.") and name.endswith(".NpzFile"):
        return [value.zip and value.zip.fp]
    if name == "annotationlib.ForwardRef":  # it holds all globals, in which to look this up
        return [value.__forward_arg__]
    if name == "_thread._local":
        return [vars(value)]
    if name == "msgspec._core.Factory":
        return gc.get_referents(value)
    return [value._name, "/" in str(value._name) and digest_of(value._name)] if _is_a_c_library(value) else None


def _is_a_c_library(value: object) -> bool:
    return "ctypes" in sys.modules and isinstance(value, sys.modules["ctypes"].CDLL)


def is_generator(value: object) -> bool:
    return f"{type(value).__module__}.".startswith(("random.", "numpy.random."))


def state_of(value: Any, noisy: bool) -> list[object] | None:
    """None for any other object."""
    if is_generator(value):
        return [] if noisy or _is_global(value) else None  # an evaluator seeds those anew
    if value is os.environ or value is os.environb:  # the evaluators note the variables that are read
        return []
    if (template := sys.modules.get("evoring.optimize.commands.template")) and type(value) is template.Times:
        return []
    if _is_a_c_library(value):
        return [value._name]
    if (omegaconf := sys.modules.get("omegaconf")) and isinstance(value, omegaconf.Container):
        return _of_a_config(value, omegaconf.OmegaConf)
    if isinstance(value, _CONTAINERS):
        return _of_container(value)
    if isinstance(value, MappingProxyType):
        return list(value.items())
    if isinstance(value, KeysView | ValuesView | ItemsView) and type(value).__module__ == "builtins":
        return list(value)
    if isinstance(value, property) and value.fset:
        return [value.fget, value.fset]
    if isinstance(value, functools.partial) and hasattr(value, "__wrapped__"):
        return [value.func, value.args, value.keywords]
    return _of_a_library(value) if (parts := _of_a_reporter(value)) is None else parts


def _of_a_reporter(value: Any) -> list[object] | None:
    """Those that differ at each start. Any other must keep its label, or its folder would not be found again."""
    if not is_installed(getattr(sys.modules.get(type(value).__module__), "__file__", None) or ""):
        return None
    kinds = {f"{each.__module__}.{each.__name__}" for each in type(value).__mro__}
    if "tqdm.std.tqdm" in kinds and hasattr(value, "start_t"):
        return [value.iterable, value.total, value.n, value.desc]
    if any(each.startswith("filelock.") for each in kinds) and hasattr(value, "_creator_pid"):
        return []
    if "rich.progress.Task" in kinds:
        return [value.total, value.completed, value.description, value.fields]
    if "rich._log_render.LogRender" in kinds and (parts := reduced(value)):
        return [*parts[:2], vars(value) | {"_last_time": None}, *parts[3:]]
    with suppress(OSError):
        if kinds & _REPORTERS or ("tempfile.TemporaryDirectory" in kinds and not os.listdir(value.name)):
            return []
    return None


def _is_global(generator: object) -> bool:
    draws = random.random, getattr(sys.modules.get("numpy.random"), "rand", None)
    return any(generator is getattr(each, "__self__", None) for each in draws)


def _of_container(value: Any) -> list[object] | None:
    if type(value) in _CONTAINERS:
        has_address = type(value) is dict and _ADDRESS in value
        return list((value | {_ADDRESS: None}).items()) if has_address else None
    parts = [type(value), *(value.items() if isinstance(value, dict) else value)]
    with suppress(AttributeError):  # its own `__getattr__` may do anything
        parts.append(object.__getattribute__(value, "__dict__"))
    return [*parts, value.default_factory] if isinstance(value, defaultdict) else parts


def _of_a_config(config: Any, omegaconf: Any) -> list[object]:
    """Hydra's config caches the time of the start beside its values, and a part of it leads to the whole."""
    with suppress(Exception):
        return [omegaconf.to_container(config, resolve=True)]
    parts = [omegaconf.to_container(config)]
    for key in config if omegaconf.is_dict(config) else range(len(config)):
        with suppress(Exception):  # this value cannot be resolved, so the function does not use it
            parts.append(config[key])
    return parts


def _of_a_library(value: Any) -> list[object] | None:
    """Their pickles hold addresses, or padding that was never written."""
    torch, spatial, numpy = map(sys.modules.get, ("torch", "scipy.spatial", "numpy"))
    if torch and type(value).__module__ == "torch.storage":
        with warnings.catch_warnings(action="ignore"):  # torch pickles a class that it has deprecated
            data = torch.empty(0, dtype=torch.uint8, device="cpu").set_(value.untyped().cpu())
            return [getattr(value, "dtype", None), data.numpy()]
    if spatial and isinstance(value, spatial.cKDTree):
        return [value.data, value.indices, value.leafsize, value.boxsize]
    if numpy and type(value) is numpy.ndarray and value.dtype.names:
        return [(name, value[name]) for name in value.dtype.names]
    return None
