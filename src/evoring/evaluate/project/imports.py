"""Has the project's modules imported from the snapshot, here and in every Python that the problem starts.

They keep the paths of the real files, so that whatever they find by `__file__` is in the working folder.
"""

import glob
import os
import sys
from importlib.machinery import PathFinder

from evoring.evaluate.project.plan import Plan
from evoring.evaluate.startup import sitecustomize
from evoring.model.search import ProblemSettings

_NEEDED = "evoring", "msgspec", "__main__", "encodings", "sitecustomize"


def redirect_imports(settings: ProblemSettings, plan: Plan) -> None:
    places = [os.fsdecode(each) for each in (plan.project, plan.store, plan.ledger)]
    os.environ.update(zip(sitecustomize.PLACES, places, strict=True))
    paths = map(settings.path_of, (*settings.inputs, *settings.outputs))
    patterns = *plan.left_out, *(glob.escape(os.path.relpath(each, settings.path_of("."))) for each in paths)
    os.environ[sitecustomize.LEFT_OUT] = "\n".join(filter(_may_be_code, patterns))
    # numba stamps its cache with the real file's time, and would give the snapshot's code to the edited module.
    os.environ["NUMBA_CACHE_DIR"] = os.path.join(places[2], "numba")
    sitecustomize.import_from_snapshot(*places)
    _forget_namesakes(places[1])


def import_from_copy(homes: tuple[bytes, ...], copy: str) -> None:
    """An editable install, or a search path, may lead into the real project."""
    os.environ[sitecustomize.COPY] = places = "\n".join((copy, *map(os.fsdecode, homes)))
    moved = sitecustomize.import_from_copy(*places.split("\n"))
    for name in os.environ.keys() & {"PATH", "PYTHONPATH", "LD_LIBRARY_PATH"}:
        os.environ[name] = os.pathsep.join(map(moved, os.environ[name].split(os.pathsep)))
    _forget_namesakes(copy)


def _may_be_code(pattern: str) -> bool:
    return not pattern.startswith("..") and os.path.splitext(pattern)[1] in ("", ".py", ".pyc", ".so", ".*")


def _forget_namesakes(store: str) -> None:
    """A plain Python would import the project's `statistics.py`, and not the module that evoring has imported."""
    names = {name.partition(".")[0] for name in os.listdir(store)} if os.path.isdir(store) else set()
    for name in names.intersection(sys.modules).difference(_NEEDED):
        ours, theirs = getattr(sys.modules[name], "__spec__", None), PathFinder.find_spec(name, [store])
        if ours and ours.has_location and theirs and theirs.has_location:
            for each in [each for each in sys.modules if f"{each}.".startswith(f"{name}.")]:
                del sys.modules[each]
