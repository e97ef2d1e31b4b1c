"""Leads imports to the private folder. PYTHONPATH or an editable install may name the real project, which is edited."""

import importlib.util
import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType


def redirect_imports(project: str, folder: str) -> None:
    """For this process, and through PYTHONPATH for any Python that it starts."""
    finder = _Finder(project, folder)
    hooks = (module for name, module in list(sys.modules.items()) if name.startswith("__editable__"))  # setuptools'
    mapped = [os.path.dirname(path) for hook in hooks for path in getattr(hook, "MAPPING", {}).values()]
    given = os.environ["PYTHONPATH"].split(os.pathsep) if os.environ.get("PYTHONPATH") else []
    installed = [entry for entry in (*sys.path, *mapped) if finder.copy_of(entry) != entry]
    if entries := dict.fromkeys(map(finder.copy_of, (*given, *installed))):
        os.environ["PYTHONPATH"] = os.pathsep.join(entries)
    sys.path[:] = map(finder.copy_of, sys.path)
    sys.meta_path.insert(0, finder)


class _Finder:
    """Asks the other finders, since an editable install may have its own, and corrects what they find."""

    def __init__(self, project: str, folder: str) -> None:
        self._project, self._folder = os.path.realpath(project), folder

    def copy_of(self, path: str) -> str:
        """The path itself, if the snapshot has no copy."""
        name = os.path.relpath(os.path.realpath(path), self._project)
        copy = os.path.normpath(os.path.join(self._folder, name))
        return copy if not name.startswith("..") and os.path.exists(copy) and os.path.realpath(copy) == copy else path

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        others = (each for each in sys.meta_path[sys.meta_path.index(self) + 1 :] if hasattr(each, "find_spec"))
        spec = next(filter(None, (each.find_spec(name, path, target) for each in others)), None)
        if spec and spec.origin and spec.has_location and (copy := self.copy_of(spec.origin)) != spec.origin:
            return importlib.util.spec_from_file_location(name, copy)
        return spec
