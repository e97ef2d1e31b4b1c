"""Decides whether a call of the problem counts, given what has happened in the project's folder meanwhile.

Calls work in the real folder, as plain ones would, and evoring changes nothing there. A call that has surely touched
nothing there counts, whatever has happened. Another counts only if

- every file of the snapshot that it has read was the snapshot's, or the problem's own (see `pins`), and
- nothing undeclared that it may have used was written in the folder while it ran,
  or it had the folder to itself (see `turns`).

Any other is made again. That takes a new process if it has read something wrong, which it may have kept in memory.
"""

import os
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from evoring.evaluate.project.contents import (
    State,
    file_clock_ns,
    held_by_family,
    is_an_idle_journal,
    some_of,
    state_of,
)
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.project.privacy import lack_in_words
from evoring.evaluate.watch import audit, ledger
from evoring.evaluate.watch.activity import Activity, Traffic
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.calls import Call, is_text
from evoring.evaluate.watch.frozen import Frozen
from evoring.evaluate.watch.helpers import Helpers
from evoring.evaluate.watch.pins import Pins
from evoring.evaluate.watch.preparations import Preparations
from evoring.evaluate.watch.stale import StaleFiles
from evoring.evaluate.watch.streak import Streak, ended_programs
from evoring.evaluate.watch.tree import Tree
from evoring.evaluate.watch.turns import Claim, Turns
from evoring.evaluate.watch.working_folder import HELD, STALE, Kind, Verdict, WorkingFolder
from evoring.evaluate.workers import writers
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings

QUIET_TURNS = 20  # in a row, or as many as take SLOW_REFERENCE_S, after which calls run side by side again
GLANCE_S = 2.0  # of quiet turns, with the waits for them, end those that are only for a look at a log
FOREIGN_FILES, MOST_LOOKS = 8, 100_000
_EVALUATION = Kind.EVALUATION  # a member of an enumeration is slow to look up
_EDITED = (
    "the problem reads {}, which the run's snapshot has otherwise or lacks. Undo that change; the snapshot's files are "
    "in {}. `evoring update --same-fitness` takes up an edit that changes no score. If the problem itself writes such "
    "a file, have it work on a copy, or list the file in `ignore` under [problem] and fork the run"
)
_BLIND = (
    ". This machine's inotify is used up, so a program's own write looks like an edit. Raise "
    "`fs.inotify.max_user_instances` and `max_user_watches`, or set `isolated = true` under [problem]"
)
_NO_TURNS = (
    "the problem writes {} in a folder that other machines work in too, or that has no locks. Write scratch files in a "
    "`tempfile.TemporaryDirectory()`, and list logs and results in `outputs` under [problem]"
)


class Project(WorkingFolder):
    def __init__(self, settings: ProblemSettings, plan: Plan) -> None:
        super().__init__()
        self._subject = b""  # the id of the structure that is being evaluated
        self._store = os.path.join(os.fsdecode(plan.store), "")
        self._tree, self._ledger = Tree(settings, plan), ledger.Ledger(os.fsdecode(plan.ledger))
        self._turns, self._claim = Turns(self._tree.root), Claim.of_this_machine(self._tree.root)
        self._frozen = Frozen(os.fsdecode(plan.ledger), self._turns.descriptor)
        self._activity = Activity(self._tree)
        self._pins = Pins(plan, self._tree, self._ledger)
        self._stale = StaleFiles(plan, self._ledger)
        self._preparations = Preparations(self._tree.root, settings.factory, self._activity.own)
        self._call: Call | None = None
        self._kind, self._pid = Kind.LOAD, os.getpid()
        self._wants_a_turn = False
        self._takes_turns: bool | None = None  # None: the ledger knows
        self._quiet_turns = 0.0  # as a share of those that end the turns
        self._queued_at = 0.0
        self._reads_code = self._ledger.read(ledger.READS_CODE)
        self._may_be_first = True
        self._streak = Streak(self._activity, self._turns)
        self._products: set[str] = set()
        self._lasting = ledger.Ledger(os.fsdecode(plan.lasting_ledger or plan.ledger))
        self._held: set[str] = set()
        self._openings = Counter[str]()
        self._logs = self._ledger.names(ledger.LOGS)
        self._helpers, self._is_watching = Helpers(), False
        audit.listen_to_stat(self._note_look)

    def begin(self, kind: Kind, subject: bytes) -> None:
        streak = self._streak
        self._kind, self._subject = kind, subject
        if (call := streak.call) and (streak.is_fresh or streak.renew(call)):
            self._call = call
        else:
            streak.pause()
            self._begin_in_full(kind)

    def pause(self) -> None:
        if self._call is None:
            self._streak.pause()

    def _begin_in_full(self, kind: Kind) -> None:
        self._queued_at = time.monotonic()
        while True:
            if self._takes_turns is None and kind is Kind.EVALUATION:
                self._takes_turns = bool(self._ledger.read(ledger.TURNS))
            loads_in_turn = kind is Kind.LOAD and (self._ledger.read(kind.value) or self._preparations.are_expected)
            self._wants_a_turn = bool(self._takes_turns if kind is Kind.EVALUATION else loads_in_turn)
            if has_lock := kind is Kind.EVALUATION and self._is_first() and self._turns.try_alone():
                self._wants_a_turn = True
            else:
                has_lock = self._turns.enter(self._wants_a_turn, self._waiting)
            with self._activity.lock:
                if not self._is_watching:  # this lists every folder, which must not show in another's turn
                    self._is_watching = True
                    self._activity.follow(self.look)
                    self._pins.survey()
                changed = self._activity.begin()
                if changed and kind is Kind.EVALUATION and not self._wants_a_turn and self._ledger.read(ledger.TURNS):
                    self._takes_turns = True
                    self._turns.leave()
                    continue
                call = Call(self._activity.own, kind is Kind.LOAD, self._wants_a_turn and has_lock)
                call.runs_programs, call.held = self.runs_programs, self._held
                call.changed_before, call.reads_code = changed, self._reads_code
                call.logs, call.is_first = self._logs, self._may_be_first and call.is_alone
                call.listed, call.usual = self._activity.listed, self._pins.usual
                call.between, call.read_between = self._activity.between, self._activity.read_between
                call.idle_since_ns = self._activity.ended_ns
                audit.begin_call(file_clock_ns())
                has_news = changed or call.between or self._activity.is_blind
                self._streak.begin(call, None if has_news else self._held_in_a_streak())
                self._call = call
                return

    def _held_in_a_streak(self) -> dict[str, State] | None:
        """None unless the judgement of a call that touches nothing, and meets no event, would do nothing."""
        if self.runs_programs or self._may_be_first or self._preparations.are_watched or self._takes_turns is not False:
            return None
        held, tree = self._held, self._tree
        if not self._pins.is_settled or (held and (tree.switched or any(name.endswith("-wal") for name in held))):
            return None
        notes = {tree.path_of(name): self._ledger.note_on(name) for name in held if name in tree.entries}
        sound = {path: note.state for path, note in notes.items() if note.role and note.is_sound and note.state}
        return sound if len(sound) == len(notes) else None

    @contextmanager
    def _waiting(self) -> Iterator[None]:
        with self.waiting(), self._frozen.watching():
            yield

    def _is_first(self) -> bool:
        self._may_be_first = self._may_be_first and bool(self._ledger.read(ledger.UNTRIED))
        return self._may_be_first

    def note(self, use: Use, path: str) -> None:
        self._preparations.note_use(use, path)
        if (call := self._call) is None or os.getpid() != self._pid:
            return
        self._streak.call = None
        with self._activity.lock:
            if use is Use.RUN:
                call.runs_programs = call.has_started_one = self.runs_programs = True
            elif path.startswith(self._store):
                if name := self._name_of(self._tree.path_of(path.removeprefix(self._store))):
                    call.imported.update({name} & self._tree.entries.keys())
            elif (name := self._name_of(path)) is not None:
                call.note(use, name)
                if use is Use.READ:
                    self._note_miss(call, name)
                if use in (Use.WRITE, Use.REPLACE, Use.REMOVE):
                    self._pins.note_write(name)
                elif name in self._tree.entries:
                    self.look()
            else:
                self._helpers.note(use, path)

    def note_preparation(self, use: Use, path: str) -> None:
        self._preparations.note(use, path)

    def _note_look(self, path: str) -> None:
        if (call := self._call) and path.startswith(self._tree.root) and len(call.looked_at) < MOST_LOOKS:
            self._streak.call = None
            call.looked_at.add(name := self._tree.name_of(path))
            self._note_miss(call, name)

    def _note_miss(self, call: Call, name: str) -> None:
        if name not in self._tree.entries and not os.access(self._tree.path_of(name), os.F_OK):
            call.missed.add(name)

    def note_fork(self) -> None:
        self.runs_programs, self._streak.call = True, None
        if call := self._call:
            call.runs_programs = call.has_started_one = True

    def look(self) -> None:
        if self.on_edit and os.getpid() == self._pid:
            with self._activity.lock:
                tell, call = self.on_edit, self._call
                if tell is not None and call and self._pins.has_read_an_edit(call, self._activity.so_far()):
                    self.on_edit = None
                    tell()

    def end(self, has_failed: bool) -> Verdict | None:
        if self._call is None:
            return None
        if not has_failed and self._streak.goes_on():
            self._call = self.on_edit = None
            self._pins.calls += self._kind is _EVALUATION
            return None
        self._streak.call = None
        if os.getpid() != self._pid:
            return None
        if not (self.runs_programs or self._call.is_a_load) and ended_programs() != self._streak.programs:
            self.note_fork()  # native code has started one
        self.look()
        with self._activity.lock:
            call, self._call, self.on_edit = self._call, None, None
            try:
                return self._judge(call, self._activity.end(), has_failed)
            finally:
                self._turns.leave()

    def pinned_name(self, path: str) -> str | None:
        name = self._name_of(path) or ""
        return name if name in self._tree.entries and self._ledger.note_on(name).role != ledger.Role.OWN else None

    def _name_of(self, path: str) -> str | None:
        tree = self._tree
        if (name := tree.name_of(path)) not in tree.entries:
            name = tree.name_of(os.path.realpath(path))
        return name if tree.is_watched(name) else None

    def _judge(self, call: Call, traffic: dict[str, Traffic], has_failed: bool) -> Verdict | None:
        if self._kind is Kind.EVALUATION and self._preparations.may_have_been_read(self._has_others):
            self._ledger.write(ledger.LOADS_IN_TURN, "yes")
            return Verdict(needs_a_new_process=True)
        if self._has_touched_nothing(call, traffic):
            return self._judge_untouched(call, traffic, has_failed)
        self._find_held(call, traffic)
        if call.is_a_load:
            self._logs.update(name for name in map(self._name_of, writers.logs) if name and call.is_a_log(name))
        self._helpers.are_possible |= call.is_a_load and ended_programs() != self._streak.programs
        call.has_helpers = self._helpers.after_a_call(not call.runs_programs and self._has_met_others(call, traffic))
        found = self._pins.judge(call, traffic, self._kind is Kind.EVALUATION)
        if self._kind is Kind.EVALUATION and (stale := self._stale.read_by(call, traffic)) and found.edited <= stale:
            if not self._wants_a_turn:  # the reader may have been another evaluator
                return self._ask_for_turns(stale, needs_a_new_process=True)
            if not self._stale.is_proved(call, stale, self._subject, self._pins.is_swept):
                return Verdict(True)
            return Verdict(True, STALE.format(_in_words(stale)), is_a_failure=True)
        if found.edited:
            return self._hold(found.edited)
        if len(self.foreign) < FOREIGN_FILES:
            read = (name for name in call.uses if name in traffic and not traffic[name].is_changed)
            self.foreign.update(name for name in read if traffic[name].is_read and self._pins.is_foreign(name))
        written = self._written(call, traffic) - found.doubted
        if call.uses:
            self._note_products(call, written)
            self._note_logs(call, traffic, has_failed)
        used = {name for name in written if traffic[name].is_read_after or name in call.held} | found.contested
        if self._kind is Kind.EVALUATION:
            verdict = self._judge_evaluation(call, written | used, bool(used))
            if call.is_alone and not verdict:
                self._stale.learn_from(call, traffic)
            if self._may_be_first:
                self._ledger.remove(ledger.UNTRIED)
            if call.runs_programs and not (verdict or found.doubted or has_failed):
                self._note_code_read("yes" if self._pins.has_read_code_unseen(call, traffic) else "no")
        elif self._kind is Kind.LOAD:
            verdict = self._judge_load(call, written, used, has_failed)
        else:
            verdict = None
        is_doubted = found.doubted or (found.contested and self._kind is not Kind.BREEDING)
        if not (verdict or is_doubted or has_failed):
            self._pins.learn_from(call, traffic, self._kind is Kind.EVALUATION)
        return Verdict(True) if is_doubted and not (verdict and verdict.error) else verdict

    def _has_others(self) -> bool:
        return self.runs_programs or self._helpers.after_a_call(has_met_others=True)

    def _has_met_others(self, call: Call, traffic: dict[str, Traffic]) -> bool:
        """Whether another process may have used a file for it. An unread log that is known, or stays open, is none."""
        for name, file in traffic.items():
            is_a_known_log = call.is_a_log(name) and (name in self._products or name in call.logs)
            if not call.has_used(name) and (
                file.is_read or (not is_a_known_log and (file.is_opened or file.is_written))
            ):
                return True
        return False

    def _has_touched_nothing(self, call: Call, traffic: dict[str, Traffic]) -> bool:
        """The full judgement takes note of each log, when this worker first appends to it and when it is made anew."""
        if call.is_a_load or call.shows_a_touch(self._tree.is_watched) or not call.uses.keys() <= self._products:
            return False
        if any(traffic[name].is_made for name in call.uses if name in traffic):
            return False
        has_met_others = bool(call.listed) or any(self._has_met_others(call, each) for each in (traffic, call.between))
        call.has_helpers = self._helpers.after_a_call(has_met_others)
        if not has_met_others:
            return True
        self._find_held(call, traffic)
        return not (call.held or call.acts_unseen_on("") or any(self._pins.edits_read_before(call, traffic)))

    def _judge_untouched(self, call: Call, traffic: dict[str, Traffic], has_failed: bool) -> Verdict | None:
        if missed := self._pins.missed_by(call, traffic, self._kind is Kind.EVALUATION):
            return self._hold(missed)
        if self._kind is Kind.EVALUATION:
            self._note_quiet(call)
            if self._may_be_first:
                self._ledger.remove(ledger.UNTRIED)
            if not has_failed and self._pins.usual != {"/"}:
                self._pins.learn_from(call, {}, is_an_evaluation=True)
        return None

    def _hold(self, edited: set[str]) -> Verdict:
        if private := edited & self._tree.private:
            return Verdict(True, HELD + lack_in_words(sorted(private)))
        words = _EDITED.format(_in_words(edited), _in_words({self._store}))
        return Verdict(True, HELD + words + _BLIND * self._activity.is_blind)

    def _note_logs(self, call: Call, traffic: dict[str, Traffic], has_failed: bool) -> None:
        """A template to which each evaluation appends is read by its program. A log costs turns at most."""
        self._logs -= {name for name in call.uses if not call.is_a_log(name)}
        if self._kind is Kind.EVALUATION and not has_failed and call.has_started_one == call.runs_programs:
            appended = filter(call.is_a_log, call.uses.keys() & traffic.keys() - self._logs)
            if logs := {name for name in appended if not traffic[name].is_read and call.acts_unseen_on(name)}:
                self._logs |= logs
                self._ledger.add_names(ledger.LOGS, logs)

    def _note_products(self, call: Call, written: set[str]) -> None:
        """`evoring update` must not take them for edits."""
        own = (name for name, uses in call.uses.items() if call.has_written(name) or Use.APPEND in uses)
        names = {*own, *(written & call.uses.keys() if call.is_alone and call.runs_programs else ())} - self._products
        if len(self._products) < ledger.MOST_NAMES:
            names = {name for name in names if name not in self._tree.entries or call.is_a_log(name)}
            self._products |= (names := {name for name in names if os.path.isfile(self._tree.path_of(name))})
            if names:
                self._lasting.add_names(ledger.PRODUCTS, names)

    def _written(self, call: Call, traffic: dict[str, Traffic]) -> set[str]:
        """The files whose change may have reached the call. Nothing reaches it through a log that nobody reads."""
        return {
            name
            for name, file in traffic.items()
            if (file.is_written or (file.is_changed and call.has_used(name)))
            and self._may_reach(call, name, file)
            and not (name.endswith("-wal") and is_an_idle_journal(self._tree.path_of(name)))
        }

    def _may_reach(self, call: Call, name: str, file: Traffic) -> bool:
        if call.is_a_log(name):
            return file.is_read and call.may_have_used(name)
        if is_text(name) and not ((file.is_read or name in call.looked_at) and call.may_have_used(name)):
            return False
        if call.has_used(name) or name in call.looked_at or call.has_listed(name):
            return True
        if file.is_a_draft and not file.is_read:
            return False
        if call.runs_programs or (name == "." and self._has_used_other_files(call)):  # events were lost
            return True
        if not file.is_opened and call.own.has_made(name):  # a folder, whose files may have come and gone unseen
            return not os.path.isfile(self._tree.path_of(name))
        if file.is_only_found and not call.may_have_made_its_folder(name) and os.path.isfile(self._tree.path_of(name)):
            return False
        return call.may_have_used(name) and (file.is_read_after or self._claim.has_rivals())

    def _has_used_other_files(self, call: Call) -> bool:
        """Than the snapshot's and its logs. They may have come and gone."""
        pinned = {"", *self._tree.entries, *self._tree.folders}
        known = {*map(os.path.basename, (*pinned, *call.uses))}
        is_native = any(map(self._tree.is_watched, call.own.names - known))
        return is_native or any(map(call.has_used, call.uses.keys() - pinned))

    def _judge_load(self, call: Call, written: set[str], used: set[str], has_failed: bool) -> Verdict | None:
        shared = written | used if has_failed else used
        files = {path for path in self._preparations.files() if self._name_of(path) is None}
        prepared = {path for path in files if (state_of(path) or (0,))[0]}  # the rest are locks, or being written anew
        if self._wants_a_turn:
            if not has_failed:
                self._preparations.expect(bool(prepared))
            if shared and not call.is_alone:
                return Verdict(True, HELD + _NO_TURNS.format(_in_words(shared)))
            if not (written or prepared):
                self._ledger.remove(ledger.LOADS_IN_TURN)
        elif shared or (prepared and (has_failed or call.runs_programs)) or not self._preparations.watch(files):
            return self._ask_for_turns(shared | files, needs_a_new_process=True)
        return None

    def _note_code_read(self, answer: str) -> None:
        if answer != self._reads_code:
            self._reads_code = answer
            self._ledger.write(ledger.READS_CODE, answer)

    def _judge_evaluation(self, call: Call, written: set[str], is_read: bool) -> Verdict | None:
        if call.is_slow and not (self._wants_a_turn or is_read or any(map(call.has_used, written))):
            # A repeat is dear. An editor's drafts are gone again, and a problem that writes nothing has not begun to.
            is_quiet = self._ledger.read(ledger.QUIET)
            written = {name for name in written if not is_quiet and os.path.isfile(self._tree.path_of(name))}
        if not written:
            self._note_quiet(call)
            return None
        self._quiet_turns = 0.0
        if not all(call.is_a_log(name) or name.endswith(".log") for name in written):
            self._ledger.remove(ledger.GLANCE)
        elif not self._ledger.read(ledger.TURNS):
            self._ledger.write(ledger.GLANCE, "yes")
        if self._wants_a_turn:
            if not self._takes_turns:
                self._ask_for_turns(written, is_read)
            is_alone = call.is_alone and not self._claim.has_rivals()
            return None if is_alone else Verdict(True, HELD + _NO_TURNS.format(_in_words(written)))
        if call.is_slow and not self._is_a_second_warning(call):
            return Verdict(is_read)  # it may have been the user, or a cache that is built once
        return self._ask_for_turns(written, is_read)

    def _is_a_second_warning(self, call: Call) -> bool:
        """The calls that were under way together have met the same change."""
        if (warned := self._ledger.read(ledger.WARNED)).isdecimal():
            return call.began_ns > int(warned)
        self._ledger.write(ledger.WARNED, str(time.time_ns()))
        return not self._ledger.read(ledger.WARNED)

    def _ask_for_turns(self, names: set[str], needs_a_new_process: bool) -> Verdict:
        self._ledger.write(self._kind.value, _in_words(names))
        self._takes_turns = self._takes_turns or self._kind is Kind.EVALUATION
        return Verdict(needs_a_new_process)

    def _note_quiet(self, call: Call) -> None:
        if call.is_slow:
            self._ledger.write(ledger.QUIET, "yes")
            self._ledger.remove(ledger.WARNED)
        if self._takes_turns:
            self._quiet_turns += 1 / QUIET_TURNS + call.seconds / SLOW_REFERENCE_S
            if self._ledger.read(ledger.GLANCE):
                self._quiet_turns += (time.monotonic() - self._queued_at) / GLANCE_S
            if self._quiet_turns >= 1 or not self._ledger.read(ledger.TURNS):
                self._takes_turns, self._quiet_turns = False, 0.0
                self._ledger.remove(ledger.TURNS)

    def _find_held(self, call: Call, traffic: dict[str, Traffic]) -> None:
        """A file that stays open is read with no event that tells by whom. The search is dear, so it grows rarer."""
        files = (*traffic.items(), *call.between.items())
        opened = {name for name, file in files if file.is_opened and os.path.isfile(self._tree.path_of(name))}
        if len(self._openings) > len(self._tree.entries) + 1000:
            self._openings.clear()
        self._openings.update(opened)
        if any(self._openings[name].bit_count() == 1 for name in opened):
            names = filter(self._tree.is_watched, map(self._tree.name_of, held_by_family()))
            call.held = self._held = {name for name in names if os.path.isfile(self._tree.path_of(name))}


def _in_words(names: set[str]) -> str:
    return some_of(sorted(name if name.isprintable() else ascii(name) for name in names))
