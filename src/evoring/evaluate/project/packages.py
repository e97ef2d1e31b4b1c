"""Names the packages that a problem imports as pip knows them, and finds those that a machine has to install."""

import functools
import importlib
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib import metadata
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.evaluate.watch.fingerprints import OWN_PACKAGES, versions
from evoring.model.errors import InvalidInput
from evoring.model.search import Run

_IMPORT = re.compile(r"""(?m)(?:^|[;:])[ \t]*(?:from (\w+)\S* import|import ([\w., ]+))|import_module\(["'](\w+)""")
_COMPUTED = re.compile(r"""__import__|import_module\((?!["'][\w.]+["']\))""")
_distributions = functools.cache(metadata.packages_distributions)  # it reads the list of every installed file


def requirements_of(packages: Iterable[str]) -> dict[str, str]:
    """By module, for those that pip has installed."""
    names = sorted(set(packages) - OWN_PACKAGES)
    return {name: f"{each.name}=={each.version}" for name in names if (each := _distribution(name))}


def installed() -> dict[str, str]:
    """By pip's names. Of two with one name, the first on the path counts."""
    found = [each.metadata for each in metadata.distributions()]
    named = {each["Name"]: each["Version"] for each in found[::-1] if each and "Name" in each and "Version" in each}
    return {name: named[name] for name in sorted(named.keys() - OWN_PACKAGES)}


def may_import_others(run: Run) -> bool:
    """Than those that its code names: by a computed name, or through a package that has requirements."""
    texts = _modules_of(run)
    packages = filter(None, map(_distribution, imports_of(run) - OWN_PACKAGES))
    return any(map(_COMPUTED.search, texts)) or any(each.requires for each in packages)


def imports_of(run: Run) -> set[str]:
    """The names that the problem's modules import anywhere, perhaps only for some structures.

    It goes by their text, since parsing a large project would cost a launcher much time and memory. The project's
    own modules are among them, since `models/xgboost.py` may import an installed namesake.
    """
    names = ",".join("".join(each) for text in _modules_of(run) for each in _IMPORT.findall(text))
    return set(re.findall(r"(?:^|,) *(\w+)", names)) - sys.stdlib_module_names


def _modules_of(run: Run) -> Iterator[str]:
    """The text of each that the problem's settings or another of them names."""
    folder, files = snapshot.store(run, Path(run.folder)), dict[str, list[str]]()
    for name in (name for name, entry in run.project.files.items() if entry and name.endswith(".py")):
        files.setdefault(Path(name.removesuffix("/__init__.py")).stem, []).append(name)
    words = set(re.findall(r"\w+", f"{run.problem.factory} {run.problem.options}"))
    while named := [name for stem in files.keys() & words for name in files.pop(stem)]:
        for text in ((folder / name).read_text(errors="replace") for name in named):
            words.update(re.findall(r"\w+", text))
            yield text


def with_packages(run: Run, modules: list[str]) -> Run:
    """Adds those that are installed here to the run's, though no evaluation has imported them yet."""
    wanted = [name for name in modules if name not in run.reference.packages]
    found = {name: each for name, each in (_versions_here(wanted) if wanted else {}).items() if name in wanted}
    packages, pins = run.reference.packages | found, run.reference.requirements | requirements_of(found)
    return replace(run, reference=replace(run.reference, packages=packages, requirements=pins))


def require_packages(run: Run) -> None:
    """Raises InvalidInput, with the command that would mend it, unless this machine has the run's versions."""
    own = {os.path.basename(name.removesuffix("/__init__.py")) for name in run.project.files if name.endswith(".py")}
    pins, packages = run.reference.requirements, run.reference.packages
    wanted = {name: each for name, each in packages.items() if own.isdisjoint((name, f"{name}.py"))}
    found, faults = _versions_here(list(wanted)) if wanted else {}, {}
    for name, version in wanted.items():
        here = found.get(name)
        if not version and name in pins:
            version = pins[name].partition("==")[2]
            here = each.version if here is not None and (each := _distribution(name)) else here
        if here != version:
            pin = pins.get(name) or f"{name}=={version}".removesuffix("==")
            faults[pin] = f"lacks {name} {version}".strip() if here is None else f"has {name} {here}, not {version}"
    if faults:
        command = shlex.join([sys.executable, "-m", "pip", "install", *faults])
        raise InvalidInput(f"this machine {'; it '.join(faults.values())}. To get the run's packages: {command}")


def require_pins(run: Run) -> None:
    """Of all packages that the code names, though no evaluation may have imported them yet. Raises InvalidInput."""
    here = requirements_of(pins := run.reference.requirements)
    if wrong := sorted({pin for name, pin in pins.items() if here.get(name) != pin}):
        raise InvalidInput(
            f"the run needs other packages than this machine would send: {shlex.join(['pip', 'install', *wrong])}. "
            "To change a version, use `evoring update --rescore`"
        )


def _distribution(module: str) -> metadata.Distribution | None:
    with suppress(metadata.PackageNotFoundError):
        return metadata.distribution(module)
    return next(map(metadata.distribution, _distributions().get(module, ())), None)


def _versions_here(names: list[str]) -> dict[str, str]:
    """In another process, since a launcher lives for weeks and should stay small."""
    done = subprocess.run([sys.executable, "-P", "-m", __name__, *names], stdin=subprocess.DEVNULL, capture_output=True)
    if done.returncode:
        raise InvalidInput(f"importing {', '.join(names)} ends Python here, with status {done.returncode}")
    return msgspec.json.decode(done.stdout.split(b"\0")[-2], type=dict[str, str])


if __name__ == "__main__":
    asked, sys.argv[1:] = sys.argv[1:], []
    for module in asked:
        with suppress(Exception):
            importlib.import_module(module)
    os.write(1, b"\0" + msgspec.json.encode(versions()) + b"\0")
