"""Proves from its text that a function is *confined*: it gets hold of nothing that outlasts the call.

It may then do what it likes with its arguments and with what it makes. All that is not allowed here fails the proof.
"""

import ast
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress

from evoring.evaluate.protocol import Values

_MEASURES = {"bool", "float", "int", "len", "range", "round", "str"}  # their results hold no argument
_BUILTINS = _MEASURES | {
    "abs", "all", "any", "dict", "divmod", "enumerate", "isinstance", "list", "map", "max", "min", "pow", "reversed",
    "set", "sorted", "sum", "tuple", "zip",
}  # fmt: skip
_FLOAT_DRAWS = {"expovariate", "gauss", "lognormvariate", "normalvariate", "random", "triangular", "uniform"}
_DRAWS = _FLOAT_DRAWS | {"randint", "randrange"}
_LIBRARY = "math.", "copy.copy.", "copy.deepcopy.", "evoring.Infeasible."
_PLAIN_HOOKS = {"__init__", "__post_init__", "__call__", "__enter__", "__exit__"}  # no mere read runs them
_ESCAPES = ast.Global, ast.Nonlocal, ast.Import, ast.ImportFrom, ast.ClassDef, ast.FunctionDef, ast.AsyncFunctionDef
_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp


class Confinement:
    """A name or an attribute may stand for whatever any of the modules binds to that word.

    That bounds what it may come to hold. What it holds in the loaded problem, by `values`, must be harmless too.
    """

    def __init__(self, trees: Iterable[ast.Module], modules: Collection[str], values: Values) -> None:
        self._modules, self._values = modules, values
        self._bound = defaultdict[str, list[ast.AST | str]](list)  # a statement, or a name in a library
        self._begun: set[ast.FunctionDef] = set()
        self._methods: set[ast.AST] = set()
        for tree in trees:
            self._bind(tree, is_local=False)

    def holds_for(self, function: ast.FunctionDef) -> bool:
        hooks = (
            each for name in self._bound.keys() - _PLAIN_HOOKS if name.endswith("__") for each in self._bound[name]
        )
        self._begun = set()
        is_plain = "*" not in self._bound and not any(isinstance(each, ast.FunctionDef) for each in hooks)
        return is_plain and self._is_confined(function)

    def _bind(self, parent: ast.AST, is_local: bool) -> None:
        for node in ast.iter_child_nodes(parent):
            match node:
                case ast.Name(id=name, ctx=ast.Store()) if not is_local:
                    self._bound[name].append(parent)
                case ast.Attribute(attr=name, ctx=ast.Store()):
                    self._bound[name].append(parent)
                case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name) | ast.ClassDef(name=name):
                    self._bound[name].append(node)
                    self._methods.update([node] * isinstance(parent, ast.ClassDef))
                case ast.Global(names=names):
                    for name in names:
                        self._bound[name].append(node)
                case ast.alias(name=name, asname=other):
                    source = getattr(parent, "module", None)
                    if other or name == "*" or not source or source.rpartition(".")[2] not in self._modules:
                        self._bound[other or name].append(f"{source}.{name}." if source else f"{name}.")
            self._bind(node, is_local or isinstance(node, ast.FunctionDef))

    def _is_confined(self, function: ast.FunctionDef) -> bool:
        if function in self._begun:
            return True
        self._begun.add(function)
        decorators, arguments = list(map(ast.unparse, function.decorator_list)), function.args
        own = _arguments(arguments).union(*map(_assigned, function.body))
        if function in self._methods and not decorators:
            own -= {each.arg for each in (*arguments.posonlyargs, *arguments.args)[:1]}
        defaults = filter(None, (*arguments.defaults, *arguments.kw_defaults))
        is_plain = decorators in ([], ["staticmethod"]) and all(map(_is_constant, defaults))
        return is_plain and all(self._allows(each, own) for each in function.body)

    def _allows(self, node: ast.AST, own: set[str], is_measured: bool = False) -> bool:
        """A value that `is_measured` is only read, to make a new one."""
        parts = list(ast.iter_child_nodes(node))
        match node:
            case ast.Name(id=name, ctx=context) if name not in own:
                is_measured &= name not in self._values.active
                return isinstance(context, ast.Load) and (is_measured or self._is_harmless(name))
            case ast.Attribute(attr=name) if name.startswith("__"):
                return False
            case ast.Attribute(value=ast.Name(id=owner), attr=name, ctx=context) if owner not in own:
                return isinstance(context, ast.Load) and self._allows_member(owner, name, is_measured)
            case ast.Call(func=function):
                measures = self._measures(function, own)
                return self._allows(function, own) and all(self._allows(each, own, measures) for each in parts[1:])
            case ast.BinOp(op=ast.Add() | ast.Mult() | ast.BitOr() | ast.BitAnd() | ast.BitXor() | ast.Sub()):
                is_measured = is_measured or any(map(_is_a_float, parts))  # on collections, these pass on the items
            case ast.BinOp() | ast.UnaryOp():
                is_measured = True
            case ast.Compare(ops=operators):  # `in` uses an iterator up
                is_measured = not any(isinstance(each, ast.In | ast.NotIn) for each in operators)
            case ast.Lambda(args=arguments) if not (arguments.defaults or arguments.kwonlyargs):
                own, is_measured = own | _arguments(arguments), False
            case _ if isinstance(node, _COMPREHENSIONS):
                if not self._allows(node.generators[0].iter, own):
                    return False
                own, is_measured = own.union(*(_assigned(each.target) for each in node.generators)), False
            case _:
                is_measured = False
        return not isinstance(node, _ESCAPES) and all(self._allows(each, own, is_measured) for each in parts)

    def _measures(self, function: ast.expr, own: set[str]) -> bool:
        owner, _, name = ast.unparse(function).rpartition(".")
        if not owner:
            return name in _MEASURES - own - self._bound.keys()
        return (owner == "rng" and name in _DRAWS) or (owner == "math" and owner not in own)

    def _allows_member(self, owner: str, name: str, is_measured: bool) -> bool:
        if owner != "self":
            sources = self._bound.get(owner, [""])
            return all(isinstance(each, str) and f"{each}{name}.".startswith(_LIBRARY) for each in sources)
        if f"self.{name}" in (self._values.active if is_measured else self._values.mutable):
            return False
        members = [each for each in self._bound.get(name, ()) if not isinstance(each, str)]
        are_data = is_measured and not any(isinstance(each, ast.FunctionDef) for each in members)
        return bool(members) and (are_data or all(map(self._binds_nothing_mutable, members)))

    def _is_harmless(self, name: str) -> bool:
        bindings = self._bound.get(name)
        if name in self._values.mutable and not (bindings and all(isinstance(each, str) for each in bindings)):
            return False
        return all(map(self._binds_nothing_mutable, bindings)) if bindings else name in _BUILTINS

    def _binds_nothing_mutable(self, binding: ast.AST | str) -> bool:
        match binding:
            case str():
                return binding.startswith(_LIBRARY)
            case ast.FunctionDef():
                return self._is_confined(binding)
            case ast.Assign(value=value) | ast.AnnAssign(value=ast.expr() as value):
                return _is_constant(value)
        return False


def _arguments(arguments: ast.arguments) -> set[str]:
    return {each.arg for each in ast.iter_child_nodes(arguments) if isinstance(each, ast.arg)}


def _assigned(node: ast.AST) -> set[str]:
    if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
        return {node.id}
    has_own_scope = isinstance(node, (*_COMPREHENSIONS, ast.Lambda))
    return set() if has_own_scope else set().union(*map(_assigned, ast.iter_child_nodes(node)))


def _is_constant(node: ast.expr) -> bool:
    with suppress(ValueError, TypeError):
        hash(ast.literal_eval(node))
        return True
    return False


def _is_a_float(node: ast.AST) -> bool:
    match node:
        case ast.Call(func=ast.Attribute(value=ast.Name(id="rng"), attr=name)):
            return name in _FLOAT_DRAWS
    return isinstance(node, ast.Constant) and isinstance(node.value, float)
