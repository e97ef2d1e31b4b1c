"""Libraries that only some commands need."""

from importlib.util import find_spec

from evoring.model.errors import EvoringError

_MODULES = {"onnx": ("onnx", "onnxruntime"), "plot": ("matplotlib",)}


def require(extra: str, purpose: str) -> None:
    if missing := [module for module in _MODULES[extra] if find_spec(module) is None]:
        raise EvoringError(f"{purpose} needs evoring's extra `{extra}`: pip install {' '.join(missing)}")
