"""Makes the run that other machines get of a search by `minimize`. It runs in the launcher.

The caller's evaluators stay forks in its own folder. The others work in a snapshot of that folder, which also holds the
function. Both runs name that snapshot, and so belong to one ring. Later calls keep it, so that invitations stay
good, unless one of its files has changed before any machine has joined.
"""

import os
import random
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project import bans, snapshot
from evoring.evaluate.project.contents import some_of, variable_digest
from evoring.evaluate.project.credentials import Credentials
from evoring.evaluate.project.outgoing import how_to_send, in_words, staying
from evoring.evaluate.project.packages import with_packages
from evoring.evaluate.project.selection import Selection
from evoring.evaluate.project.withholding import IGNORED
from evoring.evaluate.workers.spawn import FORK_SERVER
from evoring.host.network.terms import differences, terms_of
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import has_joiners
from evoring.model.candidate import structure_id
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, with_directory, write_run
from evoring.model.search import Run
from evoring.optimize.reports import Request, Shipment
from evoring.optimize.resuming import sameness
from evoring.optimize.shipping.packing import CANNOT_SHIP, FUNCTION, MODULES, ON_TRIAL, arguments_in
from evoring.optimize.spaces.encoding import Encoding, space_of
from evoring.peer.orders import Evaluated, Failed, Output
from evoring.results.reevaluate import evaluators
from evoring.results.reference import with_reference
from evoring.results.trial import undeclared_files


def with_shipment(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> Run:
    """`run` has the request's settings, and the digests of its inputs. Raises InvalidInput."""
    if shipped := _kept(folder, run, request.shipment):
        if edited := [name for name in snapshot.edited_files(shipped) if not name.endswith((".py", ".ipynb"))]:
            note(f"joiners keep their copy of {some_of(edited)}. If your edit changes scores, give a new dir")
    elif not request.listening.is_open:
        return run
    else:
        try:
            shipped = _ship(folder, run, request, note)
        except InvalidInput as error:
            raise InvalidInput(f"{CANNOT_SHIP}: {error}".replace("]` under [problem]", "]` to the call")) from None
    return replace(run, snapshot=shipped.snapshot, project=shipped.project, folder=os.path.abspath(folder.path))


def _kept(folder: RingFolder, run: Run, shipment: Shipment) -> Run | None:
    if not folder.shipped.exists():
        return None
    ours = replace(run, snapshot=(shipped := load_run(folder.shipped)).snapshot)
    unpinned = sorted(shipment.variables - shipped.project.environment.keys())
    is_alike = terms_of(ours) == terms_of(shipped) and not unpinned
    ignored = _ignored_now(run, shipped, shipment)
    if bans.decide(shipped, dict.fromkeys(bans.known(shipped), "") | dict.fromkeys(ignored, IGNORED)):
        bans.tell_the_ring(shipped, folder.contacts().http)
    if ignored:
        if has_joiners(folder):
            raise InvalidInput(
                f"the machines that have joined this search were sent {some_of(ignored)}, as the next would be. "
                'Give a new dir, and this one as start_from. A private file is sent if `ignore` has it as "!NAME"'
            )
        is_alike = False
    if has_joiners(folder):
        if is_alike:
            return shipped
        change = f"were not held to {some_of(unpinned)}" if unpinned else differences(ours, terms_of(shipped))
        raise InvalidInput(f"other machines have joined this search, and {change}. Undo that, or use start_from")
    lists = [(each.problem.ignore, each.problem.outputs, each.problem.noisy) for each in (ours, shipped)]
    is_alike = is_alike and lists[0] == lists[1] and _is_current(shipped, shipment)
    with suppress(InvalidInput):  # its copy is damaged
        if is_alike:
            sent = snapshot.store(shipped, folder.path) / FUNCTION
            if arguments_in(sent) == arguments_in(Path(shipment.files.get(FUNCTION, sent))):
                return shipped
    folder.shipped.unlink()
    return None


def _is_current(shipped: Run, shipment: Shipment) -> bool:
    """What the user has taken out of a file may be a secret."""
    files = ((name, entry) for name, entry in shipped.project.files.items() if entry and name != FUNCTION)
    return all(snapshot.holds(Path(shipment.files.get(name, name)), entry) for name, entry in files)


def _ignored_now(run: Run, shipped: Run, shipment: Shipment) -> list[str]:
    problem = replace(shipped.problem, ignore=run.problem.ignore)
    names = [name for name, entry in shipped.project.files.items() if entry]
    files = {name: Path(shipment.files.get(name) or problem.path_of(name)) for name in names}
    return list(staying(problem, files, names, credentials=None))


def _require_the_template(run: Run, shipment: Shipment) -> None:
    """A `Command` holds its files, and other machines would score otherwise without one."""
    files = {name: Path(run.problem.path_of(name)) for name in shipment.template}
    code = Selection(run.problem, {}).files if files else {}
    if reasons := staying(run.problem, files, code, Credentials([run], files.values())).values():
        names = msgspec.json.encode(sorted({each.name for each in reasons})[:20]).decode()
        raise InvalidInput(
            f"its template has {in_words(reasons)}. If the program does without that, add `ignore = {names}` to the "
            f"call.{how_to_send(reasons)}"
        )


def _ship(folder: RingFolder, run: Run, request: Request, note: Callable[[str], None]) -> Run:
    added = {name: Path(path) for name, path in request.shipment.files.items()}
    _require_the_template(here := with_directory(run, os.getcwd()), request.shipment)
    shipped = snapshot.with_snapshot(here, added)
    with _in_new_processes():
        shipped = _with_variables(with_reference(shipped), request.shipment, note)
    shipped = with_packages(shipped, request.shipment.imports)
    if reference := shipped.reference.record():
        sample = reference.without_weights().structure, reference.fitness
        if difference := sameness.other_scores(run, request, [sample]):
            raise InvalidInput(f"its copy scores otherwise than it does in this program ({difference} in the copy)")
    elif not (shipped.candidate_bytes or shipped.reference.seconds):
        _refuse_if_only_the_copy_fails(run, shipped, Encoding(space_of(request.outline)))
    snapshot.store(shipped, folder.path)
    write_run(shipped, folder.shipped)
    snapshot.remove_draft(shipped)
    for copy in list((folder.path / snapshot.STORE).glob("*/files")):
        if copy.parent.name != shipped.snapshot and (copy / FUNCTION).exists():  # an earlier invitation would fetch it
            shutil.rmtree(copy.parent)
    files = [
        name.removeprefix(f"{MODULES}/") for name, each in shipped.project.files.items() if each and name != FUNCTION
    ]
    note(f"machines that join are sent {some_of(['the function', *files])}")
    if outside := [name for name in undeclared_files(shipped) if "*" not in name]:
        note(f"they are not sent {some_of(outside)}, which it reads. If scores depend on that, name it in `inputs`")
    return shipped


def _with_variables(shipped: Run, shipment: Shipment, note: Callable[[str], None]) -> Run:
    """Only their digests are sent, as any may be a password."""
    read = {name[1:] for name in shipped.reference.files if name.startswith("$")}
    names = shipment.variables | read & shipment.assigned
    if loose := sorted(read - names):
        note(f"joiners have their own {some_of(loose)}. If scores depend on one, name it in `environment`")
    digests = {name: variable_digest(name, os.environ.get(name)) for name in sorted(names)}
    return replace(shipped, project=replace(shipped.project, environment=digests))


def _refuse_if_only_the_copy_fails(run: Run, shipped: Run, encoding: Encoding) -> None:
    structure = encoding.decode([random.random() for _ in encoding.axes])

    def outputs(of: Run) -> list[Output]:
        with evaluators(of, 1) as evaluate:
            return evaluate([(structure_id(structure), structure)])

    with _in_new_processes():
        (copy,) = outputs(shipped)
    if isinstance(copy, Failed) and not copy.infeasible and isinstance(outputs(run)[0], Evaluated):
        raise InvalidInput(f"it works in this program, but its copy fails with {copy.error}")


@contextmanager
def _in_new_processes() -> Iterator[None]:
    held = {name: os.environ.pop(name) for name in [FORK_SERVER] if name in os.environ}
    os.environ[ON_TRIAL] = "1"
    try:
        yield
    finally:
        del os.environ[ON_TRIAL]
        os.environ.update(held)
