"""`evoring.Command`: a problem in a search file, and a function for `minimize`."""

import os
import pkgutil
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from evoring.evaluate.problem import ProgramFailed
from evoring.model.candidate import Result
from evoring.model.checks import convert
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.search import Count, ProblemSettings
from evoring.optimize.commands.figures import STDOUT
from evoring.optimize.commands.program import Options, Program
from evoring.optimize.problem import FunctionProblem
from evoring.optimize.space import Choice, Float, Int, Space

Name = str | os.PathLike[str]
_KINDS = 'write it as { float = [0.0, 1.0] }, { int = [1, 9] } or { choice = ["a", "b"] }'


class Command(FunctionProblem):
    """Scores parameters by running a program in a fresh copy of a folder.

    Parameters
    ----------
    command
        A line for `sh`, or a list of a program and its arguments. `{name}` stands for a parameter.
    template
        The folder or file to copy. `{name}` stands for a parameter in its text files too.
    result
        The file that has the fitness, or "stdout". Or, by name, where to find each objective, constraint and metric.
    space
        In a search file, a table of the parameters, or "module:name". `minimize` has an argument of its own.
    fill
        Patterns for the files in which parameters are filled in. By default, all text files.
    """

    def __init__(
        self,
        command: Name | Sequence[Name],
        template: Name | None = None,
        result: Name | Mapping[str, Any] = STDOUT,
        space: Space = None,
        fill: Sequence[str] | None = None,
    ) -> None:
        given = {"command": command, "template": template, "result": result, "fill": fill}
        self._options = convert(msgspec.to_builtins(given, enc_hook=os.fspath), Options, "Command")
        self._space = space

    def use_settings(self, settings: ProblemSettings) -> None:
        space = pkgutil.resolve_name(self._space) if isinstance(self._space, str) else _space_in(self._space)
        if (template := self._options.template) and not any(
            os.path.commonpath([place := os.path.abspath(os.path.expanduser(each)), os.path.abspath(template)]) == place
            for each in (os.curdir, *settings.inputs)
        ):
            raise InvalidInput(
                f"the template {template} is not a relative path into the search file's folder, so an edit could "
                "reach a running search. Move it there, or list it in `inputs` under [problem]"
            )
        super().__init__(self.program(space, settings), space)
        super().use_settings(settings)

    def program(self, space: Space, settings: ProblemSettings) -> Program:
        """The function of one search. It holds the template as it is now."""
        if settings.batch or settings.niches:
            raise InvalidInput("a Command has no `batch` or `niches`; call the program from a function for those")
        if not (isinstance(space, Mapping) and all(isinstance(name, str) for name in space)):
            raise InvalidInput("the space of a Command is a table or dict of its parameters, by name")
        if settings.is_a_call and self._options.template and os.path.abspath(self._options.template) == os.getcwd():
            raise InvalidInput("the template would hold this program and its searches; give it a folder of its own")
        program = Program(self._options, space, settings)
        program.check(space)
        return program

    def __call__(self, parameters: Mapping[str, Any]) -> Result:
        """One evaluation, with `fitness` as its objective."""
        try:
            return Program(self._options, parameters, ProblemSettings())(parameters)
        except ProgramFailed as error:  # the caller's code may leave anything behind, so its worker is replaced
            raise EvoringError(str(error)) from None


class _Parameter(msgspec.Struct, forbid_unknown_fields=True):
    floats: tuple[float, float] | None = msgspec.field(default=None, name="float")
    ints: tuple[int, int] | None = msgspec.field(default=None, name="int")
    choice: list[Any] | None = None
    log: bool = False
    step: int | float | None = None
    count: Count | None = None


def _space_in(table: object) -> Space:
    """Constants come first, as in the run file."""
    if not isinstance(table, dict):
        raise InvalidInput(f"a Command needs the table [problem.options.space]. For each parameter, {_KINDS}")
    return {name: _part(name, table[name]) for name in sorted(table, key=lambda name: isinstance(table[name], dict))}


def _part(name: str, written: object) -> Space:
    if isinstance(written, str | int | float):
        return written
    if not (isinstance(written, dict) and len(written.keys() & {"float", "int", "choice"}) == 1):
        raise InvalidInput(f"the parameter {name} is {written!r}; {_KINDS}")
    given = convert(written, _Parameter, f"the parameter {name}")
    if given.choice is not None and (given.log or given.step):
        raise InvalidInput(f"the parameter {name} is a choice, which has no log or step")
    kind: Any = Float if given.floats else Int
    part = kind(*ends, given.log, given.step) if (ends := given.floats or given.ints) else Choice(given.choice or ())
    return [part] * given.count if given.count else part
