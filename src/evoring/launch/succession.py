"""How a launcher forks its run in place, at the word that `update --rescore` has signed. See journal/fleets.md.

The word is the next run's file without its keys, which stay. It lies among the snapshots, and a launcher that sees no
such file asks the members that seem to be down, since those that have gone over do.
"""

import fcntl
import os
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.client import Client
from evoring.evaluate.project import snapshot, updates
from evoring.evaluate.project.contents import some_of
from evoring.host.folder import GIVEN
from evoring.launch.fetching import changed_inputs, fetch_project, fetch_word, require_what_is_not_sent
from evoring.launch.folder import RingFolder
from evoring.launch.supervisor import Supervisor
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import STORE, load_run_as_written, with_directory, write_private, write_run
from evoring.model.search import Contacts, Run
from evoring.model.syncing import sync_name
from evoring.web.project import word_name

LOOK_S = 4.0  # each look is a call to what may be a file server
ANSWER_S = 3.0
ASKED = 3
QUIET_S = 30.0
_PREFIX = b"evoring successor\0"
_SIGNATURE_BYTES = 64


def announce(old: Run, new: Run) -> None:
    """Leaves the word and its snapshot beside the run file, and the other copies of that. Raises InvalidInput."""
    bare = replace(new, secret="", api_token="", folder="", copied_from=(), contacts=Contacts())
    text = msgspec.msgpack.encode(with_directory(bare, "") if new.problem.directory == old.problem.directory else bare)
    word = updates.key_of(old).sign(_PREFIX + text) + text
    for folder in updates.stores_of(old):
        try:
            snapshot.store(new, Path(folder))
            Path(folder, STORE).mkdir(0o700, exist_ok=True)  # the built-in problem has no files there
            write_private(Path(folder, STORE, word_name(old.run_id)), word, overwrite=False)
            updates.give_to_the_owner(Path(folder, STORE))
        except OSError as error:
            if folder == old.folder:  # any other launcher can ask
                raise InvalidInput(f"cannot store the new run in {folder}: {error.strerror}") from None


def latest(run: Run) -> Run:
    """As far as this machine knows."""
    while word := _word_for(run):
        run = _successor(run, word)
    return run


def advance(folder: RingFolder, report: Callable[[str], None], waits: bool) -> None:
    """To the latest run, once the folder's peers have stopped. Any launcher that shares it may do that for all."""
    tell_at = time.monotonic() + QUIET_S
    while folder.run_file.exists() and _word_for(folder.load_run()):
        with (folder.path / "succession.lock").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not folder.any_running() and (word := _word_for(held := folder.load_run())):
                _keep(held, word)
                fork_in_place(folder, new := _successor(load_run_as_written(folder.run_file), word))
                report(f"the run has been rescored, and goes on as {new.run_id}")
                continue
        if not waits:
            return
        if time.monotonic() > tell_at:
            tell_at = float("inf")
            report(f"the run has been rescored, and goes on once all peers in {folder.path} have stopped")
        time.sleep(0.25)


def fork_in_place(folder: RingFolder, new: Run) -> None:
    """Moves the stopped peers' data into `ring-ID`, for import. The run file changes last, so a crash repeats it all.

    Their addresses and logs stay, and so does what the launcher knows of other machines.
    """
    held = load_run_as_written(folder.run_file)
    (old := RingFolder(folder.path / f"ring-{held.run_id}")).create()
    write_run(replace(held, copied_from=(os.path.abspath(folder.path),)), old.run_file, update=old.run_file.exists())
    for peer, where in folder.all_whereabouts(strict=True).items():
        old.record(peer, where)
        if where.left:
            (folder.path / f"peer-{peer}.json").unlink()
    if folder.launched.exists():
        old.launched.touch()
    ends = folder.finished, folder.resting, folder.gathered_mark, folder.gathered, folder.path / GIVEN
    for each in (*folder.path.glob("peer-*"), *ends):
        if each.suffix not in (".json", ".log", ".launcher") or each in ends:
            with suppress(FileNotFoundError):
                each.rename(old.path / each.name)
    sync_name(old.run_file)
    folder.origin.unlink(missing_ok=True)
    if new.fork.run_id == held.run_id and old.all_data():
        write_private(folder.origin, os.fsencode(old.path.name), overwrite=True)
    (draft := folder.path / "next-run.toml").unlink(missing_ok=True)
    write_run(replace(new, contacts=Contacts()), draft)
    os.replace(draft, folder.run_file)
    sync_name(folder.run_file)


@contextmanager
def watching(
    folder: RingFolder, supervisor: Supervisor, report: Callable[[str], None], seeds: Sequence[str] = ()
) -> Iterator[None]:
    """Has the supervisor give way once this machine has the word, and all that the next run needs."""

    def watch(run: Run) -> None:
        told = ""
        while run.operator and not ended.wait(LOOK_S):
            try:
                _ask(run, [*supervisor.loaded_addresses().values()], [*seeds, *folder.contacts().http])
                if word := _word_for(run):
                    require_what_is_not_sent(new := _keep(run, word))
                    _require_the_inputs(new)
                    supervisor.give_way()
                    return
            except (EvoringError, OSError) as error:
                if told != (told := str(error)):
                    report(f"the run has been rescored, but this machine cannot follow yet: {error}")

    ended = threading.Event()
    threading.Thread(target=watch, args=[folder.load_run()], daemon=True).start()
    try:
        yield
    finally:
        ended.set()


def _require_the_inputs(run: Run) -> None:
    """The next run's peers would refuse any others, and the launcher would end."""
    if names := changed_inputs(run):
        raise InvalidInput(f"its inputs are not those of the new run; copy {some_of(names)} here")


def _ask(run: Run, ours: list[str], known: list[str]) -> None:
    """A peer that has just started may not know where the others are, and one that has not joined knows of none."""
    with suppress(EvoringError), Client(run, ours, timeout_s=ANSWER_S) as client:
        down = [each.http for each in client.ring(member=True).members if not (each.up or each.retired)]
        known = [each for each in down if each] + known * (not all(down))
    others = list({*known} - {*ours})
    catch_up(run, random.sample(others, min(ASKED, len(others))), others)


def catch_up(run: Run, asked: Sequence[str], others: Sequence[str] = ()) -> bool:
    """Whether those members have gone on from this run. Raises Unsure.

    Only the latest snapshot is fetched, since an earlier one may hold what has been taken out since.
    """
    new, words, address = run, [], ""
    while found := next(((word, at) for at in asked if _is_signed(new, word := fetch_word(new, at, ANSWER_S))), None):
        word, address = found
        words.append((new, word))
        new = _successor(new, word)
    if words:
        with Client(new, address) as client, suppress(Unsure):
            others = [*others, *(each.http for each in client.ring().members if each.up and each.http)]
        fetch_project(new, list(dict.fromkeys([address, *others])))
    for earlier, word in reversed(words):
        _keep(earlier, word)
    return bool(words)


def _keep(run: Run, word: bytes) -> Run:
    """In the launcher's own folder, with the latest snapshot. Gives the latest run."""
    snapshot.store(updates.latest(new := latest(_successor(run, word))), Path(run.folder))
    Path(run.folder, STORE).mkdir(0o700, exist_ok=True)
    write_private(Path(run.folder, STORE, word_name(run.run_id)), word, overwrite=True)
    return new


def _word_for(run: Run) -> bytes:
    """One that is damaged, or still being copied, is as none."""
    for folder in filter(None, (run.folder, *run.copied_from)) if run.operator else ():
        with suppress(OSError):
            if _is_signed(run, word := Path(folder, STORE, word_name(run.run_id)).read_bytes()):
                return word
    return b""


def _is_signed(run: Run, word: bytes) -> bool:
    is_the_operators = updates.is_signed(run, word[:_SIGNATURE_BYTES], _PREFIX + word[_SIGNATURE_BYTES:])
    return is_the_operators and _successor(run, word).fork.run_id == run.run_id


def _successor(run: Run, word: bytes) -> Run:
    new = msgspec.msgpack.decode(word[_SIGNATURE_BYTES:], type=Run)
    new = with_directory(new, new.problem.directory or run.problem.directory)
    kept = "secret", "api_token", "folder", "copied_from", "contacts"
    return replace(new, **{name: getattr(run, name) for name in kept})
