"""Tells an edit that cannot change a score from one for which the user must vouch.

That is an edit of comments, or of the bodies of the problem class's own `random` and `breed`, provided that no other
code may call those two, and that they alter nothing which outlasts the call. Both their text and a `rehearsal` must
show that. Whatever is unsure needs the user's word.
"""

import ast
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate import snapshot
from evoring.evaluate.protocol import Rehearsed
from evoring.evaluate.rehearsal import METHODS
from evoring.model.search import ProblemSettings, Run

_LOADERS = {"import_module", "__import__", "spec_from_file_location", "runpy", "pkgutil", "exec"}
_REFLECTION = {"attrgetter", "methodcaller", "getmembers", "__getattribute__"}
_MUTATORS = {
    "add", "append", "clear", "discard", "extend", "fill", "insert", "pop", "popitem", "remove", "reverse", "seed",
    "setdefault", "sort", "update",
}  # fmt: skip
_PLAIN_BASES = {"object", "ABC", "Generic", "Protocol", "Problem", "FunctionProblem", "PitchProblem"}

Trees = dict[str, ast.Module]


def may_change_scores(present: Run, edited: Run, names: list[str], rehearsed: Rehearsed) -> list[str]:
    """Those of the edited files that may."""
    projects = [_parsed(run) for run in (present, edited)]
    used = [_in_use(trees, edited.problem) for trees in projects]
    old, new = (dict(_breeding(trees, edited.problem)) for trees in used)
    keys = (key for key in old.keys() & new.keys() if ast.dump(old[key]) != ast.dump(new[key]))
    changed = [(old[key], new[key]) for key in keys if _has_passed(key[0], old[key], new[key], rehearsed)]
    helpers = _altering([tree for trees in used for tree in trees.values()])
    harmless = [method for pair in changed if not any(_alters_state(each, helpers) for each in pair) for method in pair]
    if not any(_may_call(tree, {*old.values(), *new.values()}) for trees in used for tree in trees.values()):
        for method in harmless:
            method.body = []
    in_both = projects[0].keys() & projects[1].keys()
    return [name for name in names if name not in in_both or len({ast.dump(each[name]) for each in projects}) > 1]


def _has_passed(file: str, old: ast.FunctionDef, new: ast.FunctionDef, rehearsed: Rehearsed) -> bool:
    """The text of a call or of an operation in place does not show what it alters, so each new one must have run."""
    known = set(map(ast.dump, ast.walk(old)))
    steps = (each for each in ast.walk(new) if isinstance(each, ast.Call | ast.AugAssign))
    ends = {(file.encode(), each.end_lineno, each.end_col_offset) for each in steps if ast.dump(each) not in known}
    return rehearsed.is_harmless and ends <= rehearsed.steps


def _parsed(run: Run) -> Trees:
    folder, trees = snapshot.store(run, Path(run.folder)), Trees()
    for name in (name for name, entry in run.project.files.items() if entry and name.endswith(".py")):
        with suppress(SyntaxError, ValueError):  # nothing can import it, and an edit of it is in doubt
            trees[name] = ast.parse((folder / name).read_bytes())
    return trees


def _in_use(trees: Trees, settings: ProblemSettings) -> Trees:
    """The modules that the settings name, those that these name, and so on. That leaves out the user's tests."""
    words, used = set(re.findall(r"\w+", f"{settings.factory} {settings.options}")), Trees()
    stems = {name: Path(name.removesuffix("/__init__.py")).stem for name in trees}
    while named := [name for name in trees.keys() - used if stems[name] in words or words & _LOADERS]:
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


def _altering(trees: list[ast.Module]) -> set[str]:
    """The names of the project's other functions that alter state, themselves or by those that they name."""
    nodes = (node for tree in trees for node in ast.walk(tree))
    functions = [each for each in nodes if isinstance(each, ast.FunctionDef) and each.name not in METHODS]
    names: set[str] = set()
    while more := {each.name for each in functions if each.name not in names and _alters_state(each, names)}:
        names |= more
    return names


def _alters_state(method: ast.FunctionDef, helpers: set[str]) -> bool:
    """Whether it assigns to, or changes, anything of the problem's or of a module's, which an evaluation could read."""
    nodes = list(ast.walk(method))
    own = {each.id for each in nodes if isinstance(each, ast.Name) and isinstance(each.ctx, ast.Store)}
    own |= {each.arg for each in nodes if isinstance(each, ast.arg)}
    own -= {"self", "cls"}
    if method.name in METHODS and not method.decorator_list:
        own.discard([*method.args.posonlyargs, *method.args.args][0].arg)

    def lasts(node: ast.expr) -> bool:
        if isinstance(node, ast.Attribute | ast.Subscript):
            return lasts(node.value)
        return isinstance(node, ast.Name) and node.id not in own

    for node in nodes:
        if isinstance(node, ast.Assign) and lasts(node.value):
            own -= {each.id for each in node.targets if isinstance(each, ast.Name)}

    def alters(node: ast.AST) -> bool:
        match node:
            case ast.Subscript(value=owner, ctx=ast.Store() | ast.Del()):
                return lasts(owner)
            case ast.AugAssign(target=ast.Name() as alias):
                return lasts(alias)
            case ast.Call(func=ast.Attribute(attr="shuffle"), args=[owner, *_]):
                return lasts(owner)
            case ast.Call(func=ast.Attribute(value=owner, attr=name)):
                return name in helpers or (name in _MUTATORS and lasts(owner))
            case ast.Global() | ast.Attribute(ctx=ast.Store() | ast.Del()):
                return True
        return isinstance(node, ast.Name) and node.id in (*helpers, "setattr", "delattr", "globals", "vars", "exec")

    return any(map(alters, nodes))
