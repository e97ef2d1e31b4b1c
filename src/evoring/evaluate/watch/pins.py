"""Holds a call of the problem to the snapshot, though it works among the real files, which anyone may edit.

A file of the snapshot may differ from it as long as nothing reads it. One that a call reads must be as the snapshot has
it, or as that call or a load has written it anew. A file that was added beside such data counts as an edit too.

Python's own writes are seen. Any other may be the user's, so the file becomes the problem's own only if it has never
served as an input, and is written again when the call is repeated alone.
"""

import math
import os
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import PurePath

import msgspec

from evoring.evaluate.project.contents import FOLDER, State, file_digest, prefix_digest, private_digest, state_of
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.project.snapshot import EXECUTABLE
from evoring.evaluate.watch import audit
from evoring.evaluate.watch.activity import Traffic
from evoring.evaluate.watch.audit import Unwatched, Use
from evoring.evaluate.watch.calls import Call, is_a_note
from evoring.evaluate.watch.ledger import MOST_NAMES, SCORED, SHELL_LOGS, SOUGHT, USUAL, Ledger, Note, Role
from evoring.evaluate.watch.tree import Tree, parents
from evoring.evaluate.watch.turns import is_on_a_network

STRIKES = 3  # calls during which a file is read unseen, before that is put down to the problem
MANY_READS = 20  # by programs, make a file an input even if most calls do not read it
LINK_NS, TICK_NS = 10**6, 10**7
STRIKE_LASTS_NS = 60 * 10**9
_UNTOUCHED = Traffic()
_OF_COMMANDS = frozenset((Use.PASS, Use.MENTION, Use.MAKE))


class Findings(msgspec.Struct):
    edited: set[str] = set()  # the problem reads these, and they are not the snapshot's
    doubted: set[str] = set()  # a repeat may show that it does not
    contested: set[str] = set()  # a repeat alone may show that it writes them itself


class Pins:
    def __init__(self, plan: Plan, tree: Tree, ledger: Ledger) -> None:
        self._plan, self._tree, self._ledger = plan, tree, ledger
        self._sound: dict[str, State] = {}
        self._reads = Counter[str]()
        self._streaks: dict[str, tuple[int, int]] = {}  # the last evaluation that read it, and how many in a row had
        self.calls = self._code_streak = 0
        self.is_swept = False  # the last call has met what looks like a search of the whole project
        self._touched: set[str] = set()
        self._modules: set[str] = set()
        self._missing: set[str] = set()
        self._kinds = {(folder, _kind_of(name)) for name in tree.entries for folder in ("", *parents(name))}
        self.usual, self._sought = ledger.names(USUAL), ledger.names(SOUGHT)
        self._is_remote = is_on_a_network(tree.root)
        self._folders: dict[str, State | None] = {}
        self._links_may_differ = self._has_scored = False

    @property
    def is_settled(self) -> bool:
        """Whether a call that touches nothing, and meets no event, would leave no mark here but its count."""
        return self.usual == {"/"} and not (self._missing or self._is_remote)

    def survey(self) -> None:
        """Finds what has changed before the watching began."""
        store, tree = os.fsdecode(self._plan.store), self._tree
        pairs = ((name, state_of(tree.path_of(name)), state_of(f"{store}/{name}")) for name in tree.entries)
        self._touched = {name for name, real, copy in pairs if real and copy and real[:2] != copy[:2]}
        self._missing = {name for name in tree.entries if not self._exists(name)}

    def note_write(self, name: str) -> None:
        """Just before Python makes it, so that an import which follows gets the new text."""
        if name in self._tree.entries or name in self._sought:
            self._take_for_own(name)

    def _take_for_own(self, name: str) -> None:
        if (note := self._ledger.note_on(name)).role != Role.OWN:
            self._ledger.keep(name, Note(Role.OWN, note.state, note.is_sound))

    def judge(self, call: Call, traffic: dict[str, Traffic], is_an_evaluation: bool) -> Findings:
        """At the end of a call."""
        found, entries = Findings(), self._tree.entries
        self.is_swept = call.reads_code != "yes" and bool(self._modules & (traffic.keys() - call.uses.keys()))
        for name in self.edits_read_before(call, traffic):
            self._strike(name, call, found, is_sure=False, since_ns=call.idle_since_ns)
        self._note_changes(call, traffic, is_an_evaluation)
        for name in self._touched if call.runs_programs else ():
            if self._was_linked_in(name, call, traffic.get(name, _UNTOUCHED)):
                traffic[name] = Traffic(True, False, True, True, True)
        for name in call.imported:
            self._judge_module(name, call, traffic.get(name, _UNTOUCHED), found)
        for name in {*traffic, *call.uses, *call.held}:
            file = traffic.get(name, _UNTOUCHED)
            if name in entries:
                self._judge_file(name, call, file, found)
            elif name not in self._tree.links and self._is_an_addition(name, call, traffic):
                self._judge_addition(name, call, file, found)
        for name, target in self._tree.links.items() if self._links_may_differ else ():
            if os.path.realpath(self._tree.path_of(name)) != target:
                self._strike(name, call, found, is_sure=False)  # a new process follows it
        self._links_may_differ = False
        for name, target in self._tree.switched.items():
            inside = (each for each in {*traffic, *call.uses, *call.held} if f"{each}/".startswith(f"{target}/"))
            if any(map(call.may_have_used, inside)):
                self._strike(name, call, found, is_sure=False)
            elif call.runs_programs and target in call.listed:
                self._strike_if_alone(name, call, found)
        for name in tuple(self._touched) if call.runs_programs else ():
            if name in self._sound and self._sound[name] == state_of(self._tree.path_of(name)):
                self._touched.remove(name)
            elif call.may_have_used(name) and self._was_linked(name, call, traffic.get(name, _UNTOUCHED)):
                self._strike(name, call, found, is_sure=False)
        if self._missing:
            self._judge_missing(call, traffic, found)
        self._judge_sought(call, traffic, found)
        for folder in (name for name, uses in call.uses.items() if Use.LIST in uses and name in self._tree.folders):
            found.edited.update(self._listed_additions(folder, traffic))
        return found

    def missed_by(self, call: Call, traffic: dict[str, Traffic], is_an_evaluation: bool) -> set[str]:
        """In place of `judge`, for a call that has touched nothing. A look for a file that is gone leaves no trace."""
        self._note_changes(call, traffic, is_an_evaluation)
        self.is_swept, self._missing = False, {name for name in self._missing if not self._exists(name)}
        return {name for name in self._missing if self._is_missed(name, call)}

    def _note_changes(self, call: Call, traffic: dict[str, Traffic], is_an_evaluation: bool) -> None:
        tree = self._tree
        self.calls += is_an_evaluation
        for name in (*call.changed_before, *(name for name, file in traffic.items() if file.is_changed)):
            if name in tree.folders:
                self._missing |= {each for each in tree.entries if each.startswith(f"{name}/")}
            elif name in tree.entries:
                self._missing.add(name)
                self._touched.add(name)
            if (name in tree.entries or name in tree.folders) and os.path.islink(tree.path_of(name)):
                tree.links.setdefault(name, tree.path_of(name))
        if self._is_remote:
            self._find_remote_changes()
        if tree.links and (self._is_remote or not tree.links.keys().isdisjoint((*traffic, *call.changed_before))):
            self._links_may_differ = True

    def learn_from(self, call: Call, traffic: dict[str, Traffic], is_an_evaluation: bool) -> None:
        """One that counts, and has not failed."""
        if is_an_evaluation and not self._has_scored:
            self._has_scored = True
            self._ledger.write(SCORED, "yes")
        missed = call.missed - traffic.keys() if len(self._sought) < MOST_NAMES else set()
        new = {*missed, *(f"{name}/" for name in missed if Use.PASS in call.uses.get(name, ()))} - self._sought
        if sought := {name for name in filter(self._tree.is_watched, new) if not self._exists(name)}:
            self._ledger.add_names(SOUGHT, sought)
            self._sought = self._ledger.names(SOUGHT)
        unread = (name for name, file in traffic.items() if file.is_written and not file.is_read)
        if audit.redirected and (logs := {name for name in unread if self._only_gets_output(name, call)}):
            self._ledger.add_names(SHELL_LOGS, logs)
        if is_an_evaluation and not (self.usual and self.usual <= traffic.keys() | {"/"}):
            read = {name for name, file in traffic.items() if file.is_read and not (file.is_changed or file.is_guessed)}
            read = {name for name in read if call.acts_unseen_on(name) or call.may_have_used(name)}
            if usual := self._ledger.names(USUAL):
                read &= usual
            elif self.is_swept:
                return
            self.usual = {"/", *(name for name in read & self._tree.entries.keys() if not name.endswith(".py"))}
            self._ledger.write(USUAL, "\0".join(self.usual))

    def has_read_code_unseen(self, call: Call, traffic: dict[str, Traffic]) -> bool:
        """Edited files say nothing, since editors read those. Nor does one search overrule an earlier answer."""
        unseen = (
            name for name, file in traffic.items() if name.endswith(".py") and file.is_read and not file.is_guessed
        )
        pinned = (name for name in unseen if name in self._tree.entries and not call.has_used(name))
        is_read = any((state := state_of(self._tree.path_of(name))) and self._is_sound(name, state) for name in pinned)
        self._code_streak = (self._code_streak + 1) * is_read
        return self._code_streak >= (STRIKES if self.is_swept and call.reads_code == "no" else 1)

    def has_read_an_edit(self, call: Call, traffic: dict[str, Traffic]) -> bool:
        """For a call that goes on."""
        for name in self._tree.entries.keys() & {*traffic, *call.uses, *call.held}:
            if self._is_read(name, call, traffic.get(name, _UNTOUCHED)) and not call.has_written(name):
                state = state_of(self._tree.path_of(name))
                if not (state and self._is_sound(name, state)) and self._ledger.note_on(name).role != Role.OWN:
                    return True
        return any(self.edits_read_before(call, traffic))

    def edits_read_before(self, call: Call, traffic: dict[str, Traffic]) -> Iterator[str]:
        """Since the last call ended, perhaps by a program or a thread that has kept them."""
        for name, file in call.between.items():
            is_a_log = name in call.logs or (file.is_changed and not file.is_written and not self._reads[name])
            is_a_log = is_a_log or (name in self._touched and name in self._ledger.names(SHELL_LOGS))
            if file.is_read and not is_a_log and (name in call.read_between or call.may_have_used(name)):
                state = state_of(self._tree.path_of(name))
                is_changed = file.is_changed or traffic.get(name, _UNTOUCHED).is_changed
                is_as_before = not is_changed and state == self._sound.get(name)
                if is_as_before or self._ledger.note_on(name).role >= Role.SUSPECT:
                    continue
                if is_changed:
                    if file.is_read_after or name in self._touched:
                        yield name
                elif state and not self._is_sound(name, state):
                    yield name

    def _find_remote_changes(self) -> None:
        """What another machine removes makes no event here, but it moves its folder's times."""
        folders = {name: state_of(self._tree.path_of(name) + FOLDER) for name in ("", *self._tree.folders)}
        changed = {name for name, _ in folders.items() - self._folders.items()}
        self._folders = folders
        self._missing.update(
            name for name in (self._tree.entries if changed else ()) if os.path.dirname(name) in changed
        )

    def _is_read(self, name: str, call: Call, file: Traffic) -> bool:
        uses = call.uses.get(name, ())
        if file.is_guessed and not (file.is_changed or call.has_used(name)):
            is_as_before = self._sound.get(name) == state_of(self._tree.path_of(name))
            # A suspect that this evaluation has not written may well be the user's edit.
            if is_as_before or self._ledger.note_on(name).role >= (Role.SUSPECT if call.is_a_load else Role.OWN):
                return False
        if (name in self._modules or name in call.imported) and uses and {Use.QUOTE, Use.IMPORT_NEW}.issuperset(uses):
            return False
        if self._is_a_shells_log(name, call) or (
            name in call.logs and not (call.has_used(name) or call.own.has_read(name))
        ):
            return False  # if a program may have read it, the call needs a turn
        is_a_log = file.is_changed and not file.is_written and not uses and not self._reads[name]
        return name in call.held or Use.READ in uses or (file.is_read and not is_a_log and call.may_have_used(name))

    def _only_gets_output(self, name: str, call: Call) -> bool:
        """A file of the snapshot, as far as this call's commands and its own process show."""
        is_read = name in call.held or call.own.has_read(name) or {*call.uses.get(name, ())} - _OF_COMMANDS
        return name in self._tree.entries and audit.redirected.get(self._tree.path_of(name), False) and not is_read

    def _is_a_shells_log(self, name: str, call: Call) -> bool:
        is_unused = name in self._touched and not (call.has_used(name) or call.own.has_read(name))
        return (is_unused or self._only_gets_output(name, call)) and name in self._ledger.names(SHELL_LOGS)

    def _judge_module(self, name: str, call: Call, file: Traffic, found: Findings) -> None:
        """The snapshot's text is the wrong one only for a module that the problem generates."""
        is_new = file.is_written and Use.IMPORT_NEW in call.uses.get(name, ())
        if is_new and call.runs_programs and (note := self._ledger.note_on(name)).role != Role.INPUT:
            self._is_confirmed(name, note, call)
            found.contested.add(name)
        elif name not in self._modules:
            self._modules.add(name)
            if (state := state_of(self._tree.path_of(name))) and self._is_sound(name, state):
                self._take_for_an_input(name)

    def _judge_file(self, name: str, call: Call, file: Traffic, found: Findings) -> None:
        is_read = self._is_read(name, call, file)
        if not (state := state_of(self._tree.path_of(name))):
            self._missing.add(name)
        # A file server's clock may be ahead, so at the first sight of a file from the future only its content counts.
        latest_ns = math.inf if name in self._sound else time.time_ns()
        is_changed = file.is_changed or bool(
            state and state != self._sound.get(name) and call.began_ns < min(state[1:]) <= latest_ns
        )
        if is_changed and is_read and (file.is_read_first or not file.is_written or self._has_only_grown(name, call)):
            if self._ledger.note_on(name).role >= Role.SUSPECT and not call.is_alone:
                found.contested.add(name)
            elif name in call.held and call.uses.get(name, [None])[0] is Use.WRITE:
                self._ledger.keep(name, self._as_written(name, call, state))
            else:
                self._strike(name, call, found, is_sure=call.has_written(name))
        elif file.is_changed and call.has_written(name):
            self._ledger.keep(name, self._as_written(name, call, state))
        elif file.is_written and (
            is_read or (call.is_a_load and call.may_have_used(name) and name not in self._modules)
        ):
            note = self._ledger.note_on(name)
            # Without their events, the evaluations that have counted may all have read it.
            may_be_an_input = file.is_guessed and note.role != Role.OWN and self._ledger.read(SCORED)
            if may_be_an_input or note.role == Role.INPUT or (name in self._modules and not note.role):
                if is_read:
                    self._strike(name, call, found, is_sure=False)
            elif not self._is_confirmed(name, note, call):
                found.contested.add(name)
        elif is_read and state and self._is_sound(name, state):
            self._count_read(name, call, file)
        elif is_read and state:
            if self._ledger.note_on(name).role >= Role.SUSPECT and not call.is_alone:
                found.contested.add(name)
            else:
                self._strike(name, call, found)

    def _count_read(self, name: str, call: Call, file: Traffic) -> None:
        """Whoever searches the whole project reads a file only now and then, and reads the modules too."""
        is_guessed = file.is_guessed and Use.READ not in call.uses.get(name, ())
        if self._reads[name] >= MANY_READS or is_guessed or (self.is_swept and not call.has_used(name)):
            return
        last, streak = self._streaks.get(name, (0, 0))
        self._streaks[name] = self.calls, (streak := streak + self.calls - last if last >= self.calls - 1 else 1)
        self._reads[name] += call.runs_programs or not self._reads[name]
        if call.has_used(name) or (call.is_a_load and call.runs_programs) or streak >= STRIKES:
            self._reads[name] = MANY_READS
        if self._reads[name] >= MANY_READS:
            self._take_for_an_input(name)

    def _was_linked(self, name: str, call: Call, file: Traffic) -> bool:
        """A program's hard link makes no event in the file's folder, but it moves the ctime alone."""
        if not (state := state_of(self._tree.path_of(name))):
            return False
        if file.is_made and state[1] < call.began_ns - TICK_NS:  # an older file has been put in its place
            if call.has_used(name) and (note := self._ledger.note_on(name)).role != Role.INPUT:
                self._is_confirmed(name, note, call)
            return False
        has_moved = state[2] > max(state[1] + LINK_NS, call.began_ns - TICK_NS)
        return has_moved and not self._is_sound(name, state) and self._ledger.note_on(name).role < Role.SUSPECT

    def _was_linked_in(self, name: str, call: Call, file: Traffic) -> bool:
        """`ln -f` of a declared input writes the file anew, but makes no event if that link is there already."""
        state = state_of(self._tree.path_of(name))
        if not state or state[2] <= call.began_ns - TICK_NS or (file.is_written and file.is_read_first):
            return False
        is_made_here = file.is_written or self._ledger.note_on(name).role >= Role.SUSPECT
        return is_made_here and self._tree.is_a_link_to_an_input(name) and not self._is_sound(name, state)

    def _take_for_an_input(self, name: str) -> None:
        if (note := self._ledger.note_on(name)).role == Role.UNKNOWN:
            self._ledger.keep(name, Note(Role.INPUT, note.state, note.is_sound))

    def _is_sound(self, name: str, state: State) -> bool:
        """A machine reads each state only once, since the other evaluators take that for a use of the file."""
        if self._sound.get(name) != state:
            if (note := self._ledger.note_on(name)).state != state:
                digest_at = private_digest if name in self._tree.private else file_digest
                try:
                    is_sound = digest_at(self._tree.path_of(name)) == self._digest_of(name)
                except OSError:
                    return False
                note.state, note.is_sound = (
                    state,
                    is_sound and state[:2] == (state_of(self._tree.path_of(name)) or ())[:2],
                )
                self._ledger.keep(name, note)
            if not note.is_sound:
                return False
            self._sound[name] = state
        return True

    def _is_confirmed(self, name: str, note: Note, call: Call) -> bool:
        """Whether a file that something has just written is the problem's own."""
        state = state_of(self._tree.path_of(name))
        is_again = note.role == Role.SUSPECT and call.is_alone and call.began_ns > note.struck_ns
        is_own = note.role == Role.OWN or is_again
        self._ledger.keep(
            name, self._as_written(name, call, state) if is_own else Note(Role.SUSPECT, struck_ns=time.time_ns())
        )
        return is_own

    def _strike(self, name: str, call: Call, found: Findings, is_sure: bool | None = None, since_ns: int = 0) -> None:
        note = self._ledger.note_on(name)
        if (since_ns or call.began_ns) > note.struck_ns:  # calls that were under way together have met the same reader
            note.strikes = 1 + note.strikes * (call.began_ns - note.struck_ns < STRIKE_LASTS_NS)
            note.struck_ns = time.time_ns()
            self._ledger.keep(name, note)
        is_sure = call.has_used(name) if is_sure is None else is_sure
        (found.edited if is_sure or note.strikes >= STRIKES else found.doubted).add(name)

    def _strike_if_alone(self, name: str, call: Call, found: Findings) -> None:
        """For a listing, which each new evaluator makes too."""
        if call.is_alone:
            self._strike(name, call, found, is_sure=False)
        else:
            found.contested.add(name)

    def _has_only_grown(self, name: str, call: Call) -> bool:
        """What was appended to is read as earlier calls have left it."""
        if call.has_written(name):
            return False
        if Use.APPEND in call.uses.get(name, ()):
            return True
        with suppress(OSError), open(Unwatched(os.path.join(os.fsdecode(self._plan.store), name)), "rb") as original:
            size, path = original.seek(-1, os.SEEK_END) + 1, self._tree.path_of(name)
            is_longer = original.read() == b"\n" and os.stat(path).st_size > size
            return is_longer and prefix_digest(path, size) == self._digest_of(name) and self._extends_the_last(name)
        return False

    def _extends_the_last(self, name: str) -> bool:
        """A file that is written anew may begin with the same header, but it loses what the last call has put there."""
        last, now = self._ledger.read(mark := f"grown/{name}").split(), os.stat(path := self._tree.path_of(name))
        self._ledger.write(mark, f"{now.st_size} {now.st_mtime_ns} {prefix_digest(path, now.st_size)}")
        if len(last) != 3:
            return True
        is_no_shorter = now.st_size > int(last[0]) or now.st_mtime_ns == int(last[1])
        return is_no_shorter and prefix_digest(path, int(last[0])) == last[2]

    def _exists(self, name: str) -> bool:
        return os.path.exists(self._tree.path_of(name))

    def _judge_missing(self, call: Call, traffic: dict[str, Traffic], found: Findings) -> None:
        self._missing = {name for name in self._missing if not self._exists(name)}
        found.edited.update(name for name in self._missing if self._is_missed(name, call))
        read = (name for name, file in traffic.items() if file.is_read_first and call.may_have_used(name))
        kinds = {(each, _kind_of(name)) for name in read for each in (os.path.dirname(name), *parents(name))}
        for name in self._missing:
            if self._may_be_missed(name, call, traffic, kinds) and not self._ledger.note_on(name).role:
                paths = (PurePath(self._tree.path_of(each)) for each in (name, *parents(name)))
                if not any(path.match(pattern) for path in paths for pattern in tuple(audit.removals)):
                    self._strike_if_alone(name, call, found)

    def _is_missed(self, name: str, call: Call) -> bool:
        """No event tells of a file that a program does not find, so a known input counts for every call."""
        role, is_found = self._ledger.note_on(name).role, call.would_have_found(name, os.path.dirname(name))
        if name.endswith(".py"):
            is_named = not {Use.PASS, Use.MENTION, Use.READ}.isdisjoint(call.uses.get(name, ()))
            return role != Role.OWN and (is_named or (is_found and ("/" in name or role == Role.INPUT)))
        is_listed = ("/" in name or name in self._tree.private) and is_found and not is_a_note(name)
        return role == Role.INPUT or ((name in call.uses or name in call.usual or is_listed) and role == Role.UNKNOWN)

    def _may_be_missed(self, name: str, call: Call, traffic: dict[str, Traffic], kinds: set[tuple[str, str]]) -> bool:
        """As by a pattern, for which its folder was listed and its kind was read. Every Python lists those of code."""
        if name.endswith(".py") or is_a_note(name):
            return False
        if name in call.looked_at or (traffic.get(name, _UNTOUCHED).is_guessed and call.may_have_used(name)):
            return True
        home = self._nearest_folder(name)
        is_unseen = call.may_have_listed_unseen(home) and (home, ".py") not in self._kinds
        return (is_unseen or call.would_have_found(name, home)) and (home, _kind_of(name)) in kinds

    def _nearest_folder(self, name: str) -> str:
        return next((each for each in parents(name) if os.path.isdir(self._tree.path_of(each))), "")

    def _judge_sought(self, call: Call, traffic: dict[str, Traffic], found: Findings) -> None:
        """Earlier calls have done without these files. One that is written unseen must be written again."""
        used = call.looked_at | call.uses.keys()
        names = (name for name in used.union(each for each in traffic if traffic[each].is_written) if name)
        others = {name for name in names if name not in self._tree.entries and name not in self._tree.folders}
        for name in others and others & self._ledger.names(SOUGHT):
            uses, file = {*call.uses.get(name, ())}, traffic.get(name, _UNTOUCHED)
            is_written = file.is_written and call.acts_unseen_on(name)
            is_built = is_written and name in call.missed and self._may_build(name, uses)
            if is_built or call.has_written(name) or uses & {Use.APPEND, Use.MAKE} or call.own.has_made(name):
                self._take_for_own(name)
            elif self._exists(name) and self.is_foreign(name):
                if not is_written and name in used:
                    (found.edited if call.is_alone else found.contested).add(name)
                elif is_written and not self._is_confirmed(name, self._ledger.note_on(name), call) and name in used:
                    found.contested.add(name)

    def _may_build(self, name: str, uses: set[Use]) -> bool:
        """If no score has counted yet, or if a command names the file, and none has ever done so in vain."""
        return not self._ledger.read(USUAL) or (Use.PASS in uses and f"{name}/" not in self._ledger.names(SOUGHT))

    def _is_an_addition(self, name: str, call: Call, traffic: dict[str, Traffic]) -> bool:
        """A file that was read with others of its kind from the snapshot, and that the problem has not made."""
        if name.endswith("-wal") and name.removesuffix("-wal") in self._tree.entries:  # it holds a database's edits
            is_used = call.has_used(name.removesuffix("-wal"))
            return is_used and bool((state := state_of(self._tree.path_of(name))) and state[0])
        home = self._home_of(name)
        if (home, kind := _kind_of(name)) not in self._kinds or not os.path.isfile(self._tree.path_of(name)):
            return False
        file, uses = traffic.get(name, _UNTOUCHED), call.uses.get(name, ())
        if call.has_written(name) or Use.APPEND in uses or (file.is_written and (call.is_first or call.is_a_load)):
            self._take_for_own(name)
            return False
        if (file.is_changed and not call.is_alone) or not (
            Use.READ in uses or (file.is_read and call.may_have_used(name))
        ):
            return False
        if not (Use.LIST in call.uses.get(home, ()) or not uses) or kind == ".py":
            return False
        others = (each for each in traffic if each in self._tree.entries and _kind_of(each) == kind)
        return any(not home or each.startswith(f"{home}/") for each in others) and self.is_foreign(name)

    def _judge_addition(self, name: str, call: Call, file: Traffic, found: Findings) -> None:
        """One that came during a turn is the problem's own if the repeat makes one of its kind too."""
        if not file.is_changed:
            self._strike(name, call, found)
            return
        kind = os.path.join(self._home_of(name), f"*{_kind_of(name)}")
        if self._is_confirmed(kind, self._ledger.note_on(kind), call):
            self._ledger.keep(name, Note(Role.OWN))
        else:
            found.contested.add(name)

    def _home_of(self, name: str) -> str:
        """The nearest folder of the snapshot."""
        return next((each for each in parents(name) if each in self._tree.folders), "")

    def _listed_additions(self, folder: str, traffic: dict[str, Traffic]) -> list[str]:
        with suppress(OSError):
            names = (f"{folder}/{each}" for each in os.listdir(Unwatched(self._tree.path_of(folder))))
            new = (name for name in names if name not in self._tree.entries and name not in traffic)
            alike = (name for name in new if (folder, _kind_of(name)) in self._kinds and name not in self._tree.links)
            return [name for name in alike if os.path.isfile(self._tree.path_of(name)) and self.is_foreign(name)]
        return []

    def is_foreign(self, name: str) -> bool:
        """Neither the snapshot nor the problem is known to account for this file."""
        if name in self._tree.entries or not self._tree.is_watched(name):
            return False
        return self._ledger.note_on(name).role != Role.OWN and not self._plan.leaves_out(name)

    def _digest_of(self, name: str) -> str:
        return self._tree.entries[name].removesuffix(EXECUTABLE)

    def _as_written(self, name: str, call: Call, state: State | None) -> Note:
        """What a load has written serves every call. What an evaluation has written serves only itself.

        Each repeat begins with a load, so that keeps the strikes.
        """
        if not call.is_a_load:
            return Note(Role.OWN)
        return msgspec.structs.replace(self._ledger.note_on(name), role=Role.OWN, state=state, is_sound=True)


def _kind_of(name: str) -> str:
    return os.path.splitext(name)[1]
