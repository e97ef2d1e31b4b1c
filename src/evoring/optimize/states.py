"""What decides a score in the objects that their items or their pickle would misstate.

Too little, and an edit goes unseen. Too much, such as an address, and an unchanged search does not resume.
"""

import functools
import random
import sys
import warnings
from collections import defaultdict
from collections.abc import ItemsView, KeysView, ValuesView
from contextlib import suppress
from types import MappingProxyType
from typing import Any

_CONTAINERS = dict, list, tuple, set, frozenset
_ADDRESS = "_stop_words_id"  # in scikit-learn's vectorizers


def is_generator(value: object) -> bool:
    return f"{type(value).__module__}.".startswith(("random.", "numpy.random."))


def state_of(value: Any, noisy: bool) -> list[object] | None:
    """None for any other object."""
    if is_generator(value):
        return [] if noisy or _is_global(value) else None  # an evaluator seeds those anew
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
    return _of_a_library(value)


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
