"""The settings of libraries that change what numerical code computes, or whether it raises."""

import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

_READERS: dict[str, tuple[Callable[[Any], object], object]] = {  # each with what it gives by default
    "decimal": (lambda module: (module.getcontext().prec, module.getcontext().rounding), (28, "ROUND_HALF_EVEN")),
    "numpy": (lambda module: sorted(kind for kind, action in module.geterr().items() if action == "raise"), []),
    "sklearn": (lambda module: module.get_config()["assume_finite"], False),
    "torch": (
        lambda module: (str(module.get_default_dtype()), module.get_float32_matmul_precision()),
        ("torch.float32", "highest"),
    ),
    "jax": (lambda module: module.config.jax_enable_x64, False),
}


def unusual() -> Iterator[tuple[str, str]]:
    """By module. Only a filter that turns a warning into an error can change a result."""
    if errors := [each for each in warnings.filters if each[0] == "error"]:
        yield "warnings", repr(sorted(set(map(repr, errors))))
    for name, (read, default) in _READERS.items():
        with suppress(AttributeError, KeyError):  # it is not imported, or has no such setting in this version
            if (found := read(sys.modules[name])) != default:
                yield name, repr(found)
