"""Tells an edit that cannot change a score from one for which the user must vouch.

That is an edit of comments, or of the bodies of the problem class's own `random` and `breed`, provided that no other
code may call those two, and that both their old and their new text prove their `confinement`.
"""

import ast
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.confinement import Confinement
from evoring.evaluate.protocol import Values
from evoring.model.search import ProblemSettings, Run

METHODS = "random", "breed"
_LOADERS = {"import_module", "__import__", "spec_from_file_location", "runpy", "pkgutil", "exec"}
_REFLECTION = {"attrgetter", "methodcaller", "getmembers", "__getattribute__", "setattr", "__setattr__", "globals"}
_PLAIN_BASES = {"object", "ABC", "Generic", "Protocol", "Problem", "FunctionProblem", "PitchProblem"}

Trees = dict[str, ast.Module]


def may_change_scores(present: Run, edited: Run, names: list[str], values: Values) -> list[str]:
    """Those of the edited files that may."""
    projects = [_parsed(run) for run in (present, edited)]
    used = [_in_use(trees, edited.problem) for trees in projects]
    old, new = (dict(_breeding(trees, edited.problem)) for trees in used)
    keys = (key for key in old.keys() & new.keys() if ast.dump(old[key]) != ast.dump(new[key]))
    before, after = (Confinement(trees.values(), set(map(_stem, trees)), values) for trees in used)
    confined = [key for key in keys if before.holds_for(old[key]) and after.holds_for(new[key])]
    if not any(_may_call(tree, {*old.values(), *new.values()}) for trees in used for tree in trees.values()):
        for key in confined:
            old[key].body = new[key].body = []
    in_both = projects[0].keys() & projects[1].keys()
    return [name for name in names if name not in in_both or len({ast.dump(each[name]) for each in projects}) > 1]


def new_imports(present: Run, edited: Run) -> list[str]:
    """The packages that the edited code imports anywhere, if they are new or the run names them already."""

    def imported(run: Run) -> set[str]:
        nodes = [node for tree in _in_use(_parsed(run), run.problem).values() for node in ast.walk(tree)]
        names = {each.name for node in nodes if isinstance(node, ast.Import) for each in node.names}
        names |= {node.module or "" for node in nodes if isinstance(node, ast.ImportFrom) and not node.level}
        return {name.partition(".")[0] for name in names}

    own = {Path(part).stem for name in edited.project.files if name.endswith(".py") for part in Path(name).parts}
    return sorted(
        imported(edited) - (imported(present) - present.reference.packages.keys()) - own - sys.stdlib_module_names
    )


def _stem(file: str) -> str:
    return Path(file.removesuffix("/__init__.py")).stem


def _parsed(run: Run) -> Trees:
    folder, trees = snapshot.store(run, Path(run.folder)), Trees()
    for name in (name for name, entry in run.project.files.items() if entry and name.endswith(".py")):
        with suppress(SyntaxError, ValueError):  # nothing can import it, and an edit of it is in doubt
            trees[name] = ast.parse((folder / name).read_bytes())
    return trees


def _in_use(trees: Trees, settings: ProblemSettings) -> Trees:
    """The modules that the settings name, those that these name, and so on. That leaves out the user's tests."""
    words, used = set(re.findall(r"\w+", f"{settings.factory} {settings.options}")), Trees()
    while named := [name for name in trees.keys() - used if _stem(name) in words or words & _LOADERS]:
        for name in named:
            used[name] = trees[name]
            words.update(re.findall(r"\w+", ast.dump(trees[name])))
    return used


def _breeding(trees: Trees, settings: ProblemSettings) -> Iterator[tuple[tuple[str, str, str], ast.FunctionDef]]:
    """The two methods in the problem's class and its bases. None, if the code of a base is out of sight."""
    classes = [(name, node) for name in trees for node in trees[name].body if isinstance(node, ast.ClassDef)]
    family = {settings.factory.partition(":")[2]}
    for _ in classes:
        family |= {_last_name(base) for _, node in classes if node.name in family for base in node.bases}
    if family <= _PLAIN_BASES.union(node.name for _, node in classes):
        for name, node in classes:
            for method in node.body if node.name in family else ():
                if isinstance(method, ast.FunctionDef) and method.name in METHODS and _needs_arguments(method):
                    yield (name, node.name, method.name), method


def _needs_arguments(method: ast.FunctionDef) -> bool:
    """Then `rng.random()` is no call of it. A decorator could hand it to anybody."""
    is_static = list(map(_last_name, method.decorator_list)) == ["staticmethod"]
    required = len(method.args.posonlyargs) + len(method.args.args) - len(method.args.defaults)
    return required >= 1 if is_static else required >= 2 and not method.decorator_list


def _last_name(node: ast.expr) -> str:
    return ast.unparse(node).partition("[")[0].rpartition(".")[2]


def _may_call(tree: ast.Module, methods: set[ast.FunctionDef]) -> bool:
    """Whether any of the module's code outside these methods may reach one of them."""
    imports = (each for node in ast.walk(tree) if isinstance(node, ast.Import) for each in node.names)
    modules = {each.asname or each.name.partition(".")[0] for each in imports}

    def reaches(node: ast.AST) -> bool:
        match node:
            case ast.Call(func=ast.Attribute(value=owner, attr="random"), args=[], keywords=[]):
                return reaches(owner)
            case ast.Attribute(value=ast.Name(id=name), attr="random") if name in modules:
                return False
            case ast.Call(func=ast.Name(id="getattr"), args=[owner, wanted, *_]):
                is_elsewhere = ast.unparse(owner) in modules
                if wanted.value in METHODS if isinstance(wanted, ast.Constant) else not is_elsewhere:
                    return True
            case ast.Attribute(attr=name) if name in (*METHODS, *_REFLECTION, "__dict__"):
                return True
            case ast.Name(id=name) if name in (*_REFLECTION, "eval", "exec", "vars"):
                return True
            case ast.Name(id=name, ctx=ast.Load()) if name in METHODS:  # as in `fresh = random` in the class
                return name not in modules
        return node not in methods and any(map(reaches, ast.iter_child_nodes(node)))

    return reaches(tree)
