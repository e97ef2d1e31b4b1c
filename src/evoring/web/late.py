"""Imports that most peers never need. They read the disk, so they must not happen on the peer's loop."""

import asyncio
import importlib

_loaded: set[str] = set()


async def load(module: str) -> None:
    """After this, a plain import of it finds it in memory."""
    if module not in _loaded:
        await asyncio.to_thread(importlib.import_module, module)
        _loaded.add(module)
