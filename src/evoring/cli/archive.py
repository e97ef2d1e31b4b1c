"""Commands that read the archive or add to it."""

import os
import sys
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from cyclopts import Parameter

from evoring.cli.target import ANY, Json, Partial, RunFile, Target, offering_partial, with_operand
from evoring.cli.words import SINGLE_DRAWS, candidate
from evoring.client import Client
from evoring.model.candidate import Structure
from evoring.model.errors import InvalidInput, NotFound, Unsure
from evoring.model.files import FILE_BYTES, read_text
from evoring.model.views import Entry, Lineages, Top
from evoring.system.bundles.unread import save_current, save_files, save_weights
from evoring.system.terminal import print_json, say, warn

T = TypeVar("T")


def best(run_file: RunFile = None, /, *, target: Target = ANY, json: Json = False) -> None:
    with target.read(run_file) as ring:
        found = once_there_is_one(ring, ring.best)
    print_json(found) if json else say(candidate(found) + f"\n\n{SINGLE_DRAWS}" * ring.run.problem.noisy)


def once_there_is_one(ring: object, read: Callable[[], T]) -> T:
    """A running ring that has no result yet raises Unsure, so that the command is tried again."""
    try:
        return read()
    except NotFound as error:
        if not isinstance(ring, Client):
            raise
        if ring.status().state != "finished":
            raise Unsure(f"{error} so far") from None
        return read()  # the first result may have come just before the finish


def top(
    run_file: RunFile = None,
    /,
    *,
    k: Annotated[int, Parameter(name=("--k", "-k"), help="How many.")] = 10,
    lineages: Annotated[bool, Parameter(help="List only the best of each independent lineage.")] = False,
    partial: Partial = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    if lineages and partial:
        raise InvalidInput("--lineages needs a majority, and cannot be --partial")
    with target.read(run_file) as ring, nullcontext() if lineages else offering_partial(ring):
        found = ring.lineages(k) if lineages else ring.top(k, partial=partial)
        if json:
            print_json(_with_structures(found, ring.get))
            return
    rows = [f"{rank:>5}  {each.id}  {each.fitness!r}" for rank, each in enumerate(found.candidates, 1)]
    heading = f"{'rank':>5}  {'id':<32}  fitness"
    if isinstance(found, Lineages):
        notes = [f"{each.lineage or 'unknown'}{' (alive)' * each.alive}" for each in found.candidates]
        heading, *rows = (f"{row:<65}  {note}" for row, note in zip([heading, *rows], ["lineage", *notes], strict=True))
    elif found.exact_to < len(rows) or found.exact_to == len(rows) < k:
        sure = f"only the first {found.exact_to:,} ranks are" if found.exact_to else "incomplete: no rank is"
        warn(f"{sure} sure to be the true best")
    say("\n".join([heading, *rows, *["", SINGLE_DRAWS] * ring.run.problem.noisy]) if rows else "The archive is empty.")
    if found.unreachable:
        warn(f"{found.unreachable} of the peers did not answer; what only they hold may be missing")


def _with_structures(found: Top | Lineages, read: Callable[[str], Entry]) -> object:
    """One that was displaced meanwhile has none. Holders that are out of reach are waited for only once."""
    listed = msgspec.to_builtins(found)
    with suppress(Unsure):
        for each in listed["candidates"]:
            with suppress(NotFound):
                each["structure"] = read(each["id"]).structure
    if lacking := sum("structure" not in each for each in listed["candidates"]):
        warn(f"{lacking:,} of the structures could not be read")
    return listed


def get(
    run_file: RunFile = None,
    id: str | None = None,
    /,
    *,
    weights: Path | None = None,
    files: Path | None = None,
    local: bool = False,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    id
        The candidate's id.
    weights
        Also save its weights to this file.
    files
        Also save its files to this new or empty folder.
    local
        Ask only the disk of the peer that answers.
    """
    run_file, id = with_operand(run_file, id, "the candidate's ID")
    with (target.connect if local else target.read)(run_file) as ring:
        entry = ring.get(id, local)
        if weights:
            save_current(save_weights, lambda: ring.candidate(id, local), weights)
        if files:
            save_current(save_files, lambda: ring.candidate(id, local), files)
    print_json(entry) if json else say(candidate(entry))


def submit(
    run_file: RunFile = None,
    structure: str | None = None,
    /,
    *,
    target: Target = ANY,
    json: Json = False,
) -> None:
    """
    Parameters
    ----------
    structure
        JSON, a file that holds it, or - for standard input.
    """
    run_file, text = with_operand(run_file, structure, "the STRUCTURE")
    parsed = _structure(text)
    with target.connect(run_file) as client:
        acknowledged = client.submit(parsed)
    print_json(acknowledged) if json else say(candidate(acknowledged))


def _structure(argument: str) -> Structure:
    if argument == "-":
        text = sys.stdin.read(FILE_BYTES)
    else:
        text = read_text(Path(argument)) if os.path.isfile(argument) else argument
    try:
        return msgspec.json.decode(text.removeprefix("\ufeff"))
    except (msgspec.DecodeError, RecursionError, UnicodeError) as error:
        raise InvalidInput(f"the structure is neither JSON nor a file that holds JSON: {error}") from None
