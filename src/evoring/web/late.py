"""Imports that wait until a peer runs. They read the disk, so they must not happen on the peer's loop."""

import asyncio
import importlib
import threading

# For every thread that imports. Two that enter a package from its two ends deadlock, and Python raises in one.
IMPORTING = threading.Lock()

_loaded: set[str] = set()


async def load(module: str) -> None:
    """After this, a plain import of it finds it in memory."""
    if module not in _loaded:
        await asyncio.to_thread(_import, module)
        _loaded.add(module)


def _import(module: str) -> None:
    with IMPORTING:
        importlib.import_module(module)
