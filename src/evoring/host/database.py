"""One SQLite file, with a connection for writes and another for reads. Everything here blocks.

`read` may run on one thread while the other methods run on a second. SQLite shows a commit to readers only once it is
synced, and does not make them wait meanwhile. A read waits for the writer only to open the file or to diagnose damage.
Whoever needs both locks takes `_writing` before `_reading`.

A commit counts only if the next process would find it. SQLite does not see to that in two cases: it goes on writing to
files that have lost their names, and it builds on a log that the kernel has in its cache but failed to write.

A log that cannot be written back takes no more commits once the disk is full, not even deletions. So the database's
file grows before the commit that needs it, and not at the checkpoint.
"""

import contextlib
import errno
import math
import os
import shutil
import sqlite3
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from evoring.host.folder import OUT_OF_SPACE
from evoring.model.syncing import sync
from evoring.peer.ports import DiskDamaged, DiskError
from evoring.peer.storage.errors import translate

Work = Callable[[sqlite3.Connection], object]
Salvage = Callable[[sqlite3.Connection, sqlite3.Connection], None]

# This VFS locks other processes out for as long as the file is open. The WAL's index then lives in this process's
# memory, and not in a mapped file, where a full disk is SIGBUS.
_VFS = "unix-excl"
# SQLite before 3.51.3 can corrupt a WAL if two connections write or checkpoint at once, so the reader does neither.
_READER_SETTINGS = ("query_only = ON", "temp_store = MEMORY", "cache_size = -512")
_SETTINGS = (
    "synchronous = FULL",
    "secure_delete = OFF",  # Debian's default would write zeros over every evicted member
    "temp_store = MEMORY",
    "cache_size = -2048",  # KiB
)
_CHECKPOINT_BYTES = 16 * 1024 * 1024
_QUICK_COMMIT_S = 0.5  # where commits take longer, the log may grow in proportion
_LONGEST_LOG_BYTES = 32 * _CHECKPOINT_BYTES
_SHORTEST_LOG_BYTES = _CHECKPOINT_BYTES // 8
_LOG_STEPS = 16  # the database grows only if that leaves the log so many times as much
_WAL_SETTINGS = (
    "journal_mode = WAL",
    "wal_autocheckpoint = 0",
    f"journal_size_limit = {_CHECKPOINT_BYTES}",
    "busy_timeout = 10",  # ms. The file is locked by now, so only a checkpoint ever waits, and only for the reader
)
_LARGE_ROW_BYTES = 256_000
_WRITE_VERSION_OFFSET = 18
_CHECKPOINT_RETRY_S = 10.0
_LONG_READ_S = 1.0
_SURVEY_BYTES = 64 * 1024
_BAD_SECTOR_S = 60.0


class Outcome(NamedTuple):
    value: object = None
    error: Exception | None = None


class Hooks(NamedTuple):
    """`check` may refuse a file that has just been opened. `sign` ends each transaction.

    `number` ends one that changes something, and `vouch` follows its commit before anybody is told of that.

    `adopt` is the first work in a file that has taken the place of a deleted one, with all that it held.
    """

    check: Work = lambda connection: None
    sign: Work = lambda connection: None
    adopt: Work = lambda connection: None
    number: Callable[[sqlite3.Connection], int] = lambda connection: 0
    vouch: Callable[[int], None] = lambda commits: None


NO_HOOKS = Hooks()


class _Connection(sqlite3.Connection):
    """Keeps track of a read's cursors. One that is left half read, as by an exception, would pin its view."""

    def __init__(self, path: Path) -> None:
        uri = f"{path.absolute().as_uri()}?vfs={_VFS}"
        super().__init__(
            uri, uri=True, isolation_level=None, timeout=1.0, cached_statements=256, check_same_thread=False
        )
        self._cursors: weakref.WeakSet[sqlite3.Cursor] | None = None  # during a read

    def execute(self, sql: str, parameters: Any = (), /) -> sqlite3.Cursor:
        cursor = self.cursor()
        if self._cursors is not None:
            self._cursors.add(cursor)
        return cursor.execute(sql, parameters)

    def read(self, work: Work) -> object:
        """Runs `work` on one view of the database."""
        self.execute("BEGIN")
        cursors = self._cursors = weakref.WeakSet()
        try:
            return work(self)
        finally:
            self._cursors = None
            for cursor in list(cursors):
                cursor.close()
            self.rollback()


class Database:
    """Opens the file at first use, and tries again at each use until that succeeds."""

    def __init__(self, path: Path, prepare: Callable[[], None], row_bytes: int = 0, hooks: Hooks = NO_HOOKS) -> None:
        """Each page costs five system calls in its life, so a new file for large rows gets the largest pages."""
        self._settings = (*_SETTINGS, f"page_size = {65536 if row_bytes >= _LARGE_ROW_BYTES else 4096}")
        self._path = path
        self._log = path.with_name(path.name + "-wal")
        self._draft = path.with_name(path.name + ".draft")
        self._rebuilt = path.with_name(path.name + ".rebuilt")
        self._prepare = prepare
        self._connection: sqlite3.Connection | None = None
        self._reader: _Connection | None = None
        self._writing, self._reading = threading.RLock(), threading.Lock()
        self._hooks = hooks
        self._files: dict[Path, os.stat_result] = {}  # that the connection has open
        self.loss = ""  # why they cannot be found. The connection is then all that can still read them
        self._descriptor: int | None = None  # of the database. Closing it would drop the connections' locks
        self._trusts_log = False
        self._shares_transactions = True
        self._next_checkpoint = 0.0
        self._commit_s = 0.0  # how long the last one took
        self._has_existed = False
        self._unreadable: set[tuple[str, int]] = set()  # file and offset
        self._unreadable_since = 0.0

    def read(self, work: Work) -> Outcome:
        try:
            with self._reading:
                if self._reader is not None and not self.loss:
                    return Outcome(self._reader.read(work))
            with self._writing:
                return Outcome(self._connect_and_read(work))
        except Exception as error:
            return self._diagnosed([Outcome(error=_translated(error))])[0]

    def write(self, works: Sequence[Work]) -> list[Outcome]:
        """Run each work exactly once, in as few transactions as possible. Success means committed and synced.

        SQLite cannot say whose pages filled the disk, so once a transaction is lost, each work gets its own until
        all succeed again: a large write that never fits must not keep taking small ones down with it.
        """
        with self._writing:
            return self._write(works)

    def rebuild(self, salvage: Salvage) -> Outcome:
        with self._writing:
            return self._rebuild(salvage)

    def checkpoint_if_due(self) -> None:
        """Call this after answering a commit, which SQLite's own checkpoints would delay.

        A checkpoint keeps the next commit waiting for three more syncs, so a slower disk makes fewer of them.
        A disk that is nearly full keeps a shorter log.
        """
        due_bytes = min(_CHECKPOINT_BYTES * max(1.0, self._commit_s / _QUICK_COMMIT_S), _LONGEST_LOG_BYTES)
        with self._writing, contextlib.suppress(OSError, sqlite3.Error):
            if self._connection is None or self.loss or (log_bytes := _size_bytes(self._log)) <= _SHORTEST_LOG_BYTES:
                return
            room_bytes = max(_SHORTEST_LOG_BYTES, (log_bytes + shutil.disk_usage(self._log).free) // 4)
            if log_bytes > min(due_bytes, room_bytes):
                self._connection.execute(f"PRAGMA journal_size_limit = {min(_CHECKPOINT_BYTES, room_bytes)}").fetchall()
                self._checkpoint(self._connection)

    def _write(self, works: Sequence[Work]) -> list[Outcome]:
        outcomes: list[Outcome] = []
        while len(outcomes) < len(works):
            start = len(outcomes)
            outcomes += self._transact(works[start:] if self._shares_transactions else works[start : start + 1])
        if len(works) > 1 and all(outcome.error is None for outcome in outcomes):
            self._shares_transactions = True
        try:
            self._put_back_if_lost()
        except (OSError, DiskDamaged) as error:
            return [Outcome(error=_translated(error))] * len(works)
        codes = {getattr(each.error.__cause__, "sqlite_errorcode", 0) for each in outcomes if each.error}
        if sqlite3.SQLITE_READONLY in codes and not self.loss:  # such a connection never becomes writable
            self.close()
        return self._diagnosed(outcomes)

    def _rebuild(self, salvage: Salvage) -> Outcome:
        """The rename of the draft is the commit point. `_connect` does the rest, even after a crash.

        What a failing disk withholds would be left out of the draft, so the disk must be sound before and after.
        """
        try:
            self._prepare()
            if (lost := self._lost_connection()) is None:
                self.close()
                self._finish_rebuild()
                self._create()
            self._draft.unlink(missing_ok=True)
            _create_private(self._draft)
            self._require_sound_disk()
            with (
                contextlib.nullcontext(lost) if lost else contextlib.closing(_open(self._path, ())) as old,
                contextlib.closing(_open(self._draft, (*self._settings, "journal_mode = MEMORY"))) as new,
            ):
                new.execute("BEGIN")
                salvage(old, new)
                new.commit()
            self._require_sound_disk()
            self._draft.rename(self._rebuilt)
            sync(self._path.parent)
            self.close()
            self._connect()
        except Exception as error:
            with contextlib.suppress(OSError):
                self._draft.unlink()
            return Outcome(error=_translated(error))
        return Outcome()

    def close(self) -> None:
        """The writer closes last, since the last connection writes the log back."""
        with self._writing, self._reading:
            connections, self._reader, self._connection = (self._reader, self._connection), None, None
            self._files, self.loss, self._trusts_log = {}, "", False
            for connection in filter(None, connections):
                connection.close()
            descriptor, self._descriptor = self._descriptor, None
            if descriptor is not None:
                with contextlib.suppress(OSError):
                    os.close(descriptor)

    def close_for_good(self) -> None:
        """Leaves an empty log. A backup then has one too, which replaces the log of a folder that it is copied over.

        That one would be applied to the older database, and damage it.
        """
        was_open = self._connection is not None and not self.loss
        self.close()
        with contextlib.suppress(OSError):
            if was_open and self._path.exists():
                _create_private(self._log)

    def _put_back_if_lost(self) -> None:
        """If that fails, the database counts as damaged, so the peer answers nothing until a rebuild succeeds."""
        if not self.loss:
            try:
                self._require_in_place()
            except DiskDamaged:
                if self._lost_connection() is None or self.rebuild(_copy).error:
                    raise
                self._transact([self._hooks.adopt])

    def _lost_connection(self) -> sqlite3.Connection | None:
        """Unless another file has taken the name, which is never overwritten unread, nor given this one's log."""
        if not self.loss:
            return None
        if not self._path.exists() or self._is_in_place(self._path):
            return self._connection
        if self._log in self._files and self._is_in_place(self._log):
            self._log.unlink()
        return None

    def _is_in_place(self, path: Path) -> bool:
        try:
            found = path.stat()
        except (FileNotFoundError, NotADirectoryError):
            return path not in self._files  # the log may appear only with the first commit
        return os.path.samestat(self._files.setdefault(path, found), found)

    def _require_in_place(self) -> None:
        for path in (self._path, self._log) if self._connection else ():
            if not self._is_in_place(path):
                self.loss = f"{path} has been deleted, moved or replaced"
                raise DiskDamaged(self.loss)

    def _transact(self, works: Sequence[Work]) -> list[Outcome]:
        """One transaction. Gives the outcomes of the first works, at least one, and leaves the others unrun."""
        outcomes: list[Outcome] = []
        try:
            connection = self._connect()
            if not self._trusts_log:
                _empty_the_log(connection)
                self._trusts_log = True
            connection.execute("BEGIN")
            changes = connection.total_changes
            for work in works:
                outcomes.append(_attempt(connection, work, is_first=not outcomes))
                if not connection.in_transaction:
                    break
            else:
                self._hooks.sign(connection)
                commits = self._hooks.number(connection) if connection.total_changes != changes else 0
                self._grow(connection)
                began = time.monotonic()
                connection.commit()
                self._commit_s = time.monotonic() - began
                if commits:
                    self._hooks.vouch(commits)
                return outcomes
            # The last work ended the transaction. If it failed, or even if not, nothing vouches for those before it.
            lost = _translated(outcomes[-1].error or DiskError("another write ended the transaction"))
            vouched_for = outcomes[-1:]
            del outcomes[-1]
        except Exception as error:
            lost = _translated(error)
            vouched_for = [] if outcomes else [Outcome(error=lost)]
            self._trusts_log &= getattr(error, "sqlite_errorcode", 0) != sqlite3.SQLITE_IOERR_FSYNC
            self._abandon_transaction()
        if outcomes:
            self._shares_transactions = False
        if not isinstance(lost, DiskDamaged | DiskError):
            lost = DiskError(str(lost))
        return [Outcome(error=outcome.error or lost) for outcome in outcomes] + vouched_for

    def _grow(self, connection: sqlite3.Connection) -> None:
        """Raises OSError. Only a small step, as for a vote, may take the room that the log needs."""
        pages, page_bytes = (connection.execute(f"PRAGMA page_{each}").fetchall()[0][0] for each in ("count", "size"))
        if self._descriptor is None:
            if not self._is_in_place(self._path):  # it is put back after this commit
                return
            self._descriptor = os.open(self._path, os.O_RDWR)
        size_bytes = os.fstat(self._descriptor).st_size
        if (more_bytes := pages * page_bytes - size_bytes) > 0:
            disk = os.fstatvfs(self._descriptor)
            left_bytes = disk.f_bavail * disk.f_frsize + _size_bytes(self._log) - more_bytes
            if disk.f_bavail and left_bytes < min(_LOG_STEPS * more_bytes, _SHORTEST_LOG_BYTES):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            try:
                os.posix_fallocate(self._descriptor, size_bytes, more_bytes)
            except OSError as error:
                if error.errno not in (errno.EINVAL, errno.EOPNOTSUPP):  # which a file system without it gives
                    raise

    def _abandon_transaction(self) -> None:
        try:
            if self._connection is not None and not self.loss:
                self._connection.rollback()
                self._checkpoint(self._connection)  # the log may be all the room that a full disk has
        except sqlite3.Error:
            self.close()

    def _checkpoint(self, connection: sqlite3.Connection) -> None:
        """Writes the log back, so that it can start over. An error or a long read puts that off."""
        if time.monotonic() >= self._next_checkpoint:
            is_put_off = True
            with contextlib.suppress(sqlite3.Error, UnicodeDecodeError):
                is_put_off = not _write_the_log_back(connection, "RESTART", _LONG_READ_S)
            self._next_checkpoint = time.monotonic() + _CHECKPOINT_RETRY_S * is_put_off

    def _connect(self) -> sqlite3.Connection:
        if self.loss:
            raise DiskDamaged(self.loss)
        if self._connection is None:
            self._prepare()
            self._finish_rebuild()
            self._create()
            self._check_write_version()
            self._files = {self._path: self._path.stat()}
            self._connection = _open(self._path, self._settings + _WAL_SETTINGS, self._hooks.check)
            self._has_existed = True
        if self._reader is None:
            self._reader = _open(self._path, _READER_SETTINGS)
            self._require_in_place()
        return self._connection

    def _connect_and_read(self, work: Work) -> object:
        """Where there is no room to create the file, the database is an empty one. Nothing else passes for that."""
        try:
            self._connect()
        except (OSError, sqlite3.OperationalError) as error:
            may_lack_room = not isinstance(error, OSError) or error.errno in OUT_OF_SPACE
            if self._has_existed or not may_lack_room or _size_bytes(self._path) or _size_bytes(self._rebuilt):
                raise
            with contextlib.closing(sqlite3.connect(":memory:")) as empty:
                return work(empty)
        assert self._reader is not None
        return self._reader.read(work)

    def _create(self) -> None:
        """A file that vanishes under a running peer is on a file system that has gone away, and may come back."""
        if not self._has_existed:
            _create_private(self._path)
        elif not self._path.exists():
            raise DiskError(f"{self._path} has disappeared")

    def _diagnosed(self, outcomes: list[Outcome]) -> list[Outcome]:
        """SQLite reports a read that failed as a malformed file."""
        if any(isinstance(outcome.error, DiskDamaged) for outcome in outcomes):
            try:
                with self._writing:
                    if self.loss:  # the open connection has the only copy
                        return outcomes
                    self.close()
                    self._require_sound_disk()
            except (OSError, DiskError) as error:
                fault = Outcome(error=_translated(error))
                return [fault if isinstance(outcome.error, DiskDamaged) else outcome for outcome in outcomes]
        return outcomes

    def _finish_rebuild(self) -> None:
        self._draft.unlink(missing_ok=True)
        if self._rebuilt.exists():
            for suffix in ("-wal", "-shm", "-journal"):  # they would be applied to the new file
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)
            sync(self._path.parent)
            self._rebuilt.replace(self._path)
            sync(self._path.parent)

    def _require_sound_disk(self) -> None:
        """Raises unless all can be read but for bad sectors: a small share, which has been the same for a minute.

        Only while no connection is open, since closing any descriptor of a file drops this process's locks on it.
        """
        parts, unreadable, reason = 0, set(), ""
        for path in map(str, (self._path, self._log)):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                for offset in range(0, os.fstat(file.fileno()).st_size, _SURVEY_BYTES):
                    parts += 1
                    try:
                        os.pread(file.fileno(), _SURVEY_BYTES, offset)
                    except OSError as error:
                        unreadable.add((path, offset))
                        reason = str(error)
        if unreadable != self._unreadable:
            self._unreadable, self._unreadable_since = unreadable, time.monotonic()
            raise DiskError(reason or "the disk was failing, and has recovered since")
        if unreadable and (time.monotonic() - self._unreadable_since < _BAD_SECTOR_S or len(unreadable) > parts / 10):
            raise DiskError(reason)

    def _check_write_version(self) -> None:
        """SQLite takes damage to this byte to mean a read-only file, which would never lead to a rebuild."""
        with self._path.open("rb") as file:
            file.seek(_WRITE_VERSION_OFFSET)
            if file.read(1) > b"\x02":
                raise DiskDamaged("the header of the database is damaged")


def _create_private(path: Path) -> None:
    """SQLite would let every user read it. Its log takes the mode of the file."""
    os.close(os.open(path, os.O_RDONLY | os.O_CREAT, 0o600))


def _size_bytes(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def _open(path: Path, settings: Sequence[str], check: Work = NO_HOOKS.check) -> _Connection:
    connection = _Connection(path)
    try:
        for setting in settings:
            connection.execute(f"PRAGMA {setting}").fetchall()
        if settings:
            connection.execute("PRAGMA user_version").fetchall()  # opens the log while it still has its name
        check(connection)
    except BaseException:
        connection.close()
        raise
    return connection


def _copy(old: sqlite3.Connection, new: sqlite3.Connection) -> None:
    """Unlike a salvage, it is whole or it fails."""
    new.rollback()
    old.backup(new)


def _empty_the_log(connection: sqlite3.Connection) -> None:
    """Linux takes the pages of a failed sync for written. A log with such a hole ends there after a power cut."""
    _write_the_log_back(connection, "TRUNCATE", math.inf)


def _write_the_log_back(connection: sqlite3.Connection, mode: str, within_s: float) -> bool:
    """Gives False if a read kept it from finishing. Each try is short, since one try also waits for later reads."""
    ends = time.monotonic() + within_s
    while (
        is_busy := connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()[0][0]
    ) and time.monotonic() < ends:
        pass
    return not is_busy


def _attempt(connection: sqlite3.Connection, work: Work, is_first: bool) -> Outcome:
    """Undo a work that fails. The first needs no savepoint, which would copy every page that it changes."""
    if not is_first:
        connection.execute("SAVEPOINT work")
    try:
        outcome = Outcome(work(connection))
    except Exception as error:
        outcome = Outcome(error=_translated(error))
        if connection.in_transaction:
            connection.execute("ROLLBACK" if is_first else "ROLLBACK TO work")
    if not is_first and connection.in_transaction:
        connection.execute("RELEASE work")
    return outcome


def _translated(error: Exception) -> Exception:
    """Any other exception is a bug in the work, and reaches its caller as it is."""
    translated: Exception
    if isinstance(error, sqlite3.Error):
        translated = translate(error)
    elif isinstance(error, UnicodeDecodeError):  # SQLite's complaint quotes a damaged schema
        translated = DiskDamaged(str(error))
    elif isinstance(error, OSError):
        translated = DiskError(str(error))
    else:
        return error
    translated.__cause__ = error
    return translated
