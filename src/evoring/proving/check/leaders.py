"""P8, `top` gives the true best: exact at the finish, and at most 5 s behind in a connected ring.

The truth is the fitness function's own log. A `top` must hold every kept result that is better than the last rank which
it calls exact, so ties may be broken in any way. And it must call as many ranks exact as the disks have room for.
"""

from bisect import bisect
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from itertools import chain, pairwise, takewhile
from math import inf
from operator import attrgetter

from evoring.proving.check.archive import (
    Acknowledgement,
    SureCopies,
    acknowledgements,
    handed_over,
    leaving_since,
    sure_copies,
)
from evoring.proving.check.conditions import HARMLESS
from evoring.proving.check.epochs import NOWHERE
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.fork import unread_folders
from evoring.proving.check.quorum import first_loss, may_have_lost_all_copies
from evoring.proving.check.records import Records
from evoring.proving.check.restarts import is_in_state
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Evaluation, GivenUp, Holdings, Inherited, Listing

BEHIND_S = 5.0
BUNDLE_S = 15.0
NEWS_S = 1.0  # for others to hear that a leader has its copies
ENTRY_BYTES = 400  # at most, besides its weights
LEAST_ENTRY_BYTES = 4096  # what the smallest entry counts for
LEADERS_SHARE = 0.5  # of a segment's budget, at least


def check_leaders(facts: Facts) -> Verdict:
    truth, breaches = Truth(facts), []
    for call, results in truth.at_each_top():
        missed = next((each for each in absent(facts, call, results) if truth.is_owed(each, call)), None)
        missed = missed or next(absent(facts, call, truth.held_too_long(call)), None)
        if missed:
            message = (
                f"called {call.exact_to} ranks exact in a top of {len(call.candidates)} that lacks {missed.id}, which "
                f"peer {missed.peer} found at {facts.when(missed.found or missed.end)} with fitness {missed.fitness}"
            )
            breaches.append(facts.breach(call.end, call.peer, message))
        if call.exact_to < truth.size and call.exact_to < (due := truth.ranks_due(call, results)):
            message = f"called only {call.exact_to} ranks exact in a calm ring, where {due} fit"
            breaches.append(facts.breach(call.end, call.peer, message))
    tops = facts.answered("top")
    ranks = sum(min(call.exact_to, len(call.candidates)) for call in tops)
    return verdict(
        "P8",
        "top gives the true best",
        [*breaches, *_left_out_of_the_archive(facts, truth), *_archived_after_the_finish(facts)],
        exercised=ranks > 0,
        summary=f"{ranks:,} exact ranks in {len(tops):,} lists",
    )


def absent(facts: Facts, call: Call, results: list[Evaluation]) -> Iterator[Evaluation]:
    """The results that would have ranked among the exact ones. A short list claims that there are no more."""
    if ranks := min(int(call.argument), call.exact_to):
        shown = {id[: facts.id_digits]: fitness * facts.sign for id, fitness in call.candidates}
        last = call.candidates[ranks - 1][1] * facts.sign if len(call.candidates) >= ranks else -inf
        better = takewhile(lambda each: facts.score(each) > last, results)
        yield from (each for each in better if shown.get(each.id, -inf) < facts.score(each))


def _left_out_of_the_archive(facts: Facts, truth: "Truth") -> Iterator[Breach]:
    """At the finish the whole leaderboard is archived. The audit reads the weights of what is listed."""
    listings = facts.history.all(Listing)
    listed = dict(sorted((id, fitness * facts.sign) for each in listings for id, fitness in each.candidates))
    is_read = bool(listed) or any(not each.unreachable for each in listings)
    for call in facts.answered("top"):
        if not is_read or not call.candidates or not facts.finished_at < facts.mark("audit") <= call.begin:
            continue
        is_due = can_archive(facts, call)
        # The head is the best that the ring remembers (P4), even if every copy of that result is gone.
        head, best = call.candidates[0]
        is_absent = listed.get(head, -inf) < best * facts.sign
        if is_absent and call.exact_to and not truth.may_be_lost(head, best, call):
            message = f"showed {head} as a leader after the finish, but the archive lacks its {best}"
            yield facts.breach(call.end, call.peer, message)
        for id, fitness in call.candidates[1 : call.exact_to]:
            if listed.get(id, inf) < fitness * facts.sign and not truth.may_be_lost(id, fitness, call):
                message = f"showed {id} as a leader after the finish, but the archive lacks its {fitness}"
                yield facts.breach(call.end, call.peer, message)
        leaders = [id for id, _ in call.candidates[: call.exact_to]][is_absent:]
        for id in [id for id in leaders if id not in listed or (is_due and id not in call.archived)][:1]:
            what = "archived" if id in listed else "listed"
            yield facts.breach(call.end, call.peer, f"showed {id} as a leader after the finish, but it is not {what}")
        last = call.candidates[: call.exact_to][-1:]
        for disk in facts.history.all(Holdings) if last else ():
            for id in disk.ids:
                if (
                    id not in listed
                    and min(map(facts.score, facts.results_of(id)), default=-inf) > last[0][1] * facts.sign
                ):
                    yield facts.breach(disk.time, disk.peer, f"holds {id}, which would be a leader but is not listed")


def can_archive(facts: Facts, call: Call) -> bool:
    return not (_has_too_few_holders(facts, facts.finished_at) and _has_too_few_holders(facts, call.end))


def _has_too_few_holders(facts: Facts, time: float) -> bool:
    staying = facts.places(facts.unretired(facts.epochs.at(time).staying, time), time)
    return len(set(facts.machines.up_at(time)).intersection(staying)) < facts.copies_due(time, facts.epochs.at(time))


def _archived_after_the_finish(facts: Facts) -> Iterator[Breach]:
    """Peers may exit as soon as they hear of the finish. It waits for no bad disk, and for no copy that comes later."""
    finished, acknowledged = facts.finished_at, acknowledgements(facts)
    tops = [call for call in facts.answered("top") if finished < facts.mark("audit") <= call.begin]
    if not tops or not all(facts.reachable(peer, peer, finished, finished) for peer in facts.members(finished)):
        return
    sides = (side.intersection(facts.members(finished)) for side in facts.conditions.sides(finished))
    if max(map(len, sides)) < facts.copies_due(finished):
        return  # nothing can be archived until the heal
    copied, lost = acknowledgements(facts, leaders_too=True), set(facts.disks_lost(facts.began, finished))
    declared = (each for each in facts.events("finished") if each.fields["declared"] and each.time >= finished)
    declarer = next((each.peer for each in declared), NOWHERE)
    cuts = list(facts.conditions.during(finished, finished))
    leaders = tops[0].candidates[: tops[0].exact_to]
    for id, _ in leaders:
        if id not in acknowledged or (late := acknowledged[id][0]).time - facts.skew_s <= finished:
            continue
        # The finish does not wait for a former member, which may deliver a result at the last moment. Nor does it wait
        # for an earlier result for this id that was too poor to rank.
        ranked = (each for each in copied[id] if each.fitness * facts.sign >= leaders[-1][1] * facts.sign)
        awaited = (each for each in ranked if each.time < finished - BEHIND_S or each.peer in facts.members(each.time))
        held = {peer for each in awaited if each.time < finished for peer in each.holders}
        if held and all(any(cut.cuts(declarer, peer) or cut.cuts(peer, declarer) for cut in cuts) for peer in held):
            continue  # its holders are done, so the finish does not wait for them (P5)
        # If all have gone down, it is sent and archived again, and that may be the first time that anyone says so.
        if any(facts.machines.running(peer, finished, late.time) for peer in held - lost):
            message = f"archived the leader {id} only after the run had finished, at {facts.when(finished)}"
            yield facts.breach(late.time, late.peer, message)
            return


def _merged(ordered: list[Evaluation], new: list[Evaluation], key: Callable[[Evaluation], float]) -> list[Evaluation]:
    """Inserting them one by one would move millions of others each time."""
    if not new:
        return ordered
    merged, taken = list[Evaluation](), 0
    for each in sorted(new, key=key):
        until = bisect(ordered, key(each), taken, key=key)
        merged += (*ordered[taken:until], each)
        taken = until
    return merged + ordered[taken:]


def _bundles_due(facts: Facts) -> Iterator[tuple[Evaluation, float]]:
    """When each result must be listed. Islands go first, so a leader may wait until its finder's link has caught up.

    Results that are made over BUNDLE_S after it excuse nothing, or a busy peer would never have to copy a leader.
    """
    result_s = 2 * facts.setup.copies * facts.setup.bundle_crossing_s  # to the holders of its island and of its entry
    for process in facts.machines.processes if facts.setup.bundle_bytes else ():
        backlogs: list[tuple[float, list[Evaluation]]] = []  # each with its end
        for each in process.evaluations:
            until, results = backlogs.pop() if backlogs and each.end < backlogs[-1][0] else (each.end, [])
            results.append(each)
            backlogs.append((until + result_s, results))
        for until, results in backlogs:
            for each in results:
                later = len(results) - bisect(results, each.end + BUNDLE_S, key=attrgetter("end"))
                yield each, max(each.end + BUNDLE_S, until - later * result_s + BEHIND_S)


class Truth:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._sure_copies = SureCopies(facts)
        self._records = Records(facts)
        self._members = lru_cache(1)(lambda time: set(facts.members(time)))
        self._first_loss = first_loss(facts)
        self._bundles_due = list(_bundles_due(facts))
        troubles = [*(each.end for each in facts.machines.processes), *(each.begin for each in facts.conditions.all)]
        self._first_trouble = min(troubles, default=inf)
        self._assembled = max((time for time in facts.changes if time < self._first_trouble), default=-inf) + 0.001
        held = (each for each in facts.history.all(Evaluation) if each.found is not None)
        self._held = [(each.found or 0.0, each) for each in sorted(held, key=lambda each: -facts.score(each))]
        dropped = (each for each in facts.history.all(Inherited) if each.is_unchanged and not each.is_leader)
        self._old_floor = max((each.fitness * facts.sign for each in dropped), default=-inf)
        # Raising either cannot bring back what is below the floor.
        self.size = int(min(facts.values_of("archive.size", facts.setup.archive_size)))
        self._disk_mb = min(facts.values_of("archive.disk_mb", facts.setup.archive_disk_mb))
        self._copied: dict[str, list[Acknowledgement]] = {
            id[: facts.id_digits]: of_id for id, of_id in acknowledgements(facts, leaders_too=True).items()
        }

    def at_each_top(self) -> Iterator[tuple[Call, list[Evaluation]]]:
        """With the results that are old enough to be in it, best first."""
        facts, results = self._facts, list[Evaluation]()
        coming = sorted((e for e in facts.history.all(Evaluation) if facts.score(e) > -inf), key=attrgetter("end"))
        coming.reverse()
        for call in facts.answered("top"):
            as_of, new = self.as_of(call), []
            while coming and coming[-1].end <= as_of:
                new.append(coming.pop())
            yield call, (results := _merged(results, new, lambda each: -facts.score(each)))

    def held_too_long(self, call: Call) -> list[Evaluation]:
        """Results that are old enough to be in it, but for a check of their inputs. Best first."""
        as_of = self.as_of(call)
        due = ((found, each) for found, each in self._held if found <= as_of < each.end)
        return [each for found, each in due if self._is_finder_in_reach(each, call, found - QUIET_S)]

    def _is_finder_in_reach(self, result: Evaluation, call: Call, since: float) -> bool:
        facts, span = self._facts, (since, call.end)
        finder = facts.serving(result.peer, *span)
        return (
            finder is not None
            and facts.is_connected(call.peer, *span)
            and self._is_any_in_reach([result.peer], call, *span)
            and not facts.is_given_up(result.peer, *span)
            and not facts.machines.has_twin(finder, *span)
        )

    def is_owed(self, result: Evaluation, call: Call, or_a_better: bool = True, tied_from: float = inf) -> bool:
        """It is kept if it has had its copies and a disk still holds one, or if it is in its finder's state.

        It is owed if a peer that keeps it was in reach. It is also owed if all its holders have merely crashed, since
        the ring can tell that it may lack something. So can the rest of a ring in which only its holders have failed,
        even with their disks, and any ring of which a majority has heard of it.

        With `or_a_better`, the copies of a better result of its structure count as its own. Those that were
        acknowledged from `tied_from` on may be of a tied result, since no event names the traits.
        """
        facts, as_of = self._facts, self.as_of(call)
        # The ring has had time to settle after a start or a heal. A finish is proof of that.
        span = (as_of if facts.finished_since(call.begin, call.end) < inf else as_of - SETTLE_S), call.end
        if not facts.is_connected(call.peer, *span):
            return False
        if facts.finished_since(call.begin, call.end) >= call.begin and self._records.is_excused(result, as_of):
            return False
        copied = [each for each in self._copied.get(result.id, ()) if each.fitness * facts.sign >= facts.score(result)]
        copied = [each for each in copied if or_a_better or each.fitness == result.fitness]
        if tied_from < inf and not self._is_with_its_finder(result, call, span):
            copied = [each for each in copied if each.time + facts.skew_s < tied_from]
        if timely := [each for each in copied if each.time <= as_of]:
            is_intact = all(peer in self._holders(timely, call, only=peer) for peer in timely[0].holders)
            was_never_split = not any(facts.conditions.on_links(result.end, call.end))
            if was_never_split and (is_intact or self._is_witnessed(timely[0], call)):
                return True
            if self._is_indexed(timely[0], call):
                return True
            holders = self._holders(timely, call)
            return self._is_any_in_reach(holders, call, *span) or self._was_handed_over(timely, call, *span)
        if (lately := [each for each in copied if each.time <= call.end]) and self._is_gone(lately, call):
            return False
        return self._is_with_its_finder(result, call, span)

    def _is_with_its_finder(self, result: Evaluation, call: Call, span: tuple[float, float]) -> bool:
        facts, as_of = self._facts, self.as_of(call)
        finder = facts.serving(result.peer, *span)
        return (
            finder is not None
            and result.kind != "submitted"  # its client has had no answer
            and not facts.is_given_up(result.peer, result.end, call.end)
            and not facts.machines.has_twin(finder, *span)
            and self._is_any_in_reach([result.peer], call, *span)
            and is_in_state(facts, result, finder, as_of)
        )

    def has_no_reason_to_doubt(self, call: Call) -> bool:
        """The ring was calm, and no result was late for its check or its repeat, before which P4 forbids showing it."""
        facts = self._facts
        configs = facts.epochs.during(call.begin - SETTLE_S, call.end)
        limits = {(each.settings.get("archive.size"), each.settings.get("archive.disk_mb")) for each in configs}
        if not facts.is_calm(call.begin - QUIET_S, call.end) or len(limits) > 1:
            return False
        holds = [(found, min(each.end, facts.checked_by(each.peer, found))) for found, each in self._held]
        holds += self._records.late
        return not any(found + NEWS_S < min(call.end, until) and self.as_of(call) < until for found, until in holds)

    def ranks_due(self, call: Call, results: list[Evaluation]) -> int:
        """As many of the best as fit into the leaders' least share of each segment, down to one that has been lost.

        What had no room in the ring as it once was is gone for good, and so is what the run before a fork had no room
        for. But a ring that shrinks keeps as many as it had.
        """
        facts = self._facts
        if not self.has_no_reason_to_doubt(call) or not facts.serving(call.peer, call.begin, call.end):
            return 0  # polls leave out a peer that has been removed, and its check may take minutes
        read = {each.fields["folder"] for each in facts.events("import_read") if each.time < call.begin - QUIET_S}
        if len(read) < facts.setup.old_folders and facts.finished_since(call.begin - NEWS_S, call.end) == inf:
            return 0  # better results may yet be imported
        if unread_folders(facts, call.end):
            return 0  # a stop has cut the import short, and `fork` allows no exact rank
        decided = sorted(each.time for each in facts.epochs.decided.values())
        # A real process knows a config only a moment after it has decided it.
        times = [time for time in (facts.began, *decided, call.end) if time <= call.end]
        sizes = {time: len(spans) for time in times if (spans := facts.epochs.at(time).spans)}
        owed = self._that_fit(call, results, list(sizes))
        if 0 < call.exact_to < len(owed) and self._fills_a_segment(call, owed[call.exact_to - 1], list(sizes)):
            owed = owed[: call.exact_to]
        if shrunk := [later for earlier, later in pairwise(sizes) if sizes[later] < sizes[earlier]]:
            had = [each.exact_to for each in facts.answered("top") if each.end < shrunk[0]][-1:]
            before = self._that_fit(call, results, [time for time in sizes if time < shrunk[0]])
            owed = max(owed, before[: max(had, default=0)], key=len)
        lost = self.best_lost(call) if len(owed) > call.exact_to else -inf
        lost = max([lost, *map(facts.score, self.uncopied(call))])
        return min(sum(score > max(lost, self._old_floor) for score in owed), self.size)

    def uncopied(self, call: Call) -> Iterator[Evaluation]:
        return chain(self.lost_before_a_copy(call), self.being_copied(call), self._lost_for_lack_of_room(call))

    def being_copied(self, call: Call) -> Iterator[Evaluation]:
        """The results whose bundles lacked their copies, and had not yet had the time for them."""
        latest = (each for each, due in self._bundles_due if each.end < call.end and call.begin < due)
        return (each for each in latest if self._was_on_its_way(each, call))

    def _was_on_its_way(self, result: Evaluation, call: Call) -> bool:
        """At some moment that the list may show, it had waited for its copies for longer than a small one does."""
        copied = (each.time for each in self._copied.get(result.id, ()) if each.fitness == result.fitness)
        return min([call.end, *copied]) > max(result.end + NEWS_S, self.as_of(call))

    def _that_fit(self, call: Call, results: list[Evaluation], times: list[float]) -> list[float]:
        """The scores of the results that are owed, and had room in the ring as it was at each of these times."""
        facts = self._facts
        rooms = {time: self._room(time) for time in times}
        used, owed = Counter[tuple[float, int]](), list[float]()
        for id, result in {each.id: each for each in results}.items():
            used.update(segments := [(time, facts.segment(id, time)) for time in rooms])
            if len(owed) >= self.size and facts.score(result) < owed[-1]:
                break
            if any(used[time, at] >= rooms[time] for time, at in segments):
                return [score for score in owed if score > facts.score(result)]  # its ties may rank below it
            owed += [facts.score(result)] * self.is_owed(result, call)
        return owed

    def _fills_a_segment(self, call: Call, least: float, times: list[float]) -> bool:
        """Whether the exact ranks do. Results that are too new to be owed take room as well, once they have copies."""
        facts = self._facts
        least = max([least, *(fitness * facts.sign for _, fitness in call.candidates[call.exact_to - 1 :][:1])])
        copied = (each for of_id in self._copied.values() for each in of_id if each.time <= call.end)
        ids = {each.id for each in copied if each.fitness * facts.sign >= least}
        used = Counter((time, facts.segment(id, time)) for time in times for id in ids)
        return any(count >= self._room(time) for (time, _), count in used.items())

    def _room(self, time: float) -> float:
        """For so many leaders in each segment, at least."""
        entry_bytes = max(
            self._facts.setup.weights_bytes + self._facts.setup.bundle_bytes + ENTRY_BYTES, LEAST_ENTRY_BYTES
        )
        return LEADERS_SHARE * self._facts.segment_bytes(self._disk_mb, time) // entry_bytes

    def _is_witnessed(self, copied: Acknowledgement, call: Call) -> bool:
        facts, members = self._facts, self._facts.members(call.end)
        until = {peer: copied.time + NEWS_S if peer in copied.holders else call.end for peer in members}
        are_up = (facts.serving(peer, copied.time - SETTLE_S, end) for peer, end in until.items())
        return len(members) > 2 * len(copied.holders) + 1 and all(are_up)

    def _is_indexed(self, copied: Acknowledgement, call: Call) -> bool:
        """A majority has had the time to save an index with it. It is then as safe as the best."""
        facts, begin = self._facts, copied.time - QUIET_S
        if copied.time < self._first_trouble and not facts.is_steady(begin, copied.time + BEHIND_S):
            begin = max(begin, self._assembled)  # its holders have been well all along, so it is indexed by then
        end = begin + QUIET_S + BEHIND_S
        return (
            end < call.begin
            and facts.is_steady(begin, end)
            and all(each.fault.kind in HARMLESS for each in facts.conditions.during(begin, end))
            and facts.is_majority([peer for peer in facts.members(end) if facts.serving(peer, begin, end)], end)
            and not self.may_have_lost_the_index(copied.time, call.end)
        )

    def may_have_lost_the_index(self, since: float, until: float) -> bool:
        """Disks that are lost one after another do not take it with them."""
        return self._first_loss < until and self._facts.may_have_forgotten(since, until)

    def lost_before_a_copy(self, call: Call) -> Iterator[Evaluation]:
        """The results whose weights were on their finder's disk alone when that was lost."""
        facts = self._facts
        for lost in (each for each in facts.history.all(GivenUp) if not each.holders and each.time < call.end):
            for made in facts.results_of(lost.id) if lost.id not in self._copied else ():
                is_lost = made.peer != NOWHERE and not facts.machines.disk_keeps(
                    made.peer, made.end, made.end, lost.time
                )
                if is_lost and self._was_lost_in_time(made, facts.disks_lost(made.end, lost.time), lost.time):
                    yield made

    def _lost_for_lack_of_room(self, call: Call) -> Iterator[Evaluation]:
        """The listed results that full disks left short of copies, until all the other disks went for good.

        A small ring ranks such a result, and no event says so.
        """
        facts = self._facts
        for id, fitness in (*call.candidates, *((each.id, each.fitness) for each in call.elites)):
            if not any(each.fitness == fitness and each.time < call.end for each in self._copied.get(id, ())):
                made = [each for each in facts.results_of(id) if each.fitness == fitness and each.end < call.end]
                if all(self._had_only_lost_disks(each.end, call) for each in made):
                    yield from made

    def _had_only_lost_disks(self, time: float, call: Call) -> bool:
        facts, machines = self._facts, self._facts.machines
        full = {peer: c.end for peer in facts.members(time) for c in facts.conditions.on(peer, time, time, "full_disk")}
        able = set(facts.members(time)) - full.keys()
        return 0 < len(full) < len(able) < facts.copies_due(time) and not any(
            machines.running(peer, time, min(*full.values(), call.end))
            or (machines.disk_keeps(peer, time, time, call.end) and not facts.is_given_up(peer, time, call.end))
            for peer in able
        )

    def best_lost(self, call: Call) -> float:
        """The score of a leader that may be lost with all its disks. Without the index, the ring cannot tell which."""
        facts = self._facts
        has_forgotten = self.may_have_lost_the_index(facts.began, call.end)
        if not has_forgotten and not may_have_lost_all_copies(facts, call.end):
            return -inf
        if has_forgotten and self._has_lost_an_empty_index(call):
            return inf
        ranked = sorted(self._copied.values(), key=lambda of_id: -max(each.fitness * facts.sign for each in of_id))
        for of_id in ranked:
            best = max(each.fitness * facts.sign for each in of_id)
            copied = [each for each in of_id if each.fitness * facts.sign == best]
            # Copies that are made of it again count once a list has had the time to show them.
            copied = [each for each in copied if each.time <= max(copied[0].time + NEWS_S, self.as_of(call))]
            if of_id[0].time < call.end and self._is_gone(copied, call):
                return inf if has_forgotten else best
        return -inf

    def _has_lost_an_empty_index(self, call: Call) -> bool:
        """A stand-in began before any result had its copies. It cannot know that the lost members had found none."""
        first = min((of_id[0].time for of_id in self._copied.values()), default=inf)
        is_refilled = sum(of_id[0].time < self.as_of(call) for of_id in self._copied.values()) >= self.size
        return not is_refilled and any(each.first("boot") < min(first, call.end) for each in self._facts.stand_ins)

    def may_be_lost(self, id: str, fitness: float, call: Call) -> bool:
        """With the disks of all its holders, or with its finder's before it had copies."""
        facts = self._facts
        made = [each for each in facts.results_of(id) if each.fitness == fitness]
        lost = facts.disks_lost(min((each.end for each in made), default=facts.began), call.end)
        if copied := [each for each in self._copied.get(id[: facts.id_digits], ()) if each.fitness == fitness]:
            return bool(lost) and self._is_gone(copied, call)
        is_excused = (each.peer == NOWHERE or self._was_lost_in_time(each, lost, call.end) for each in made)
        return bool(lost) and all(is_excused)

    def _was_lost_in_time(self, result: Evaluation, lost: list[int], until: float) -> bool:
        """With its finder's disk, and before a calm ring had had the time to copy it.

        A finder that was interrupted may not have heard of the copies, so the loss of as many disks excuses it too.
        """
        facts, finder, end = self._facts, result.peer, result.end
        if finder not in lost:
            return False
        copy_s = next((due - end for each, due in self._bundles_due if each is result), BUNDLE_S)
        for begin in (end, *(time + 0.001 for time in facts.changes if end <= time < until)):
            due = facts.checked_by(finder, begin) + copy_s
            if due < until and facts.is_calm(begin, due) and finder not in facts.disks_lost(end, due):
                return not facts.serving(finder, end, due) and len(lost) >= facts.copies_due(due)
        return True

    def _is_gone(self, copied: list[Acknowledgement], call: Call) -> bool:
        return next(self._holders(copied, call), None) is None

    def _holders(self, copied: list[Acknowledgement], call: Call, only: int | None = None) -> Iterator[int]:
        """The acknowledged ones first. Working out those that repair has added takes far longer."""
        facts = self._facts
        made = (copy for copy in self._sure_copies.until(copied, call.begin) if only in (None, copy.peer))
        copies = (copy for copy in made if facts.machines.disk_keeps(*copy, call.end))
        members = self._members(call.end)
        return (c.peer for c in copies if c.peer in members and not facts.is_given_up(c.peer, c.first, call.end))

    def _was_handed_over(self, copied: list[Acknowledgement], call: Call, begin: float, end: float) -> bool:
        """To peers that the checker cannot name, so all must be in reach, and too few disks lost to take it."""
        facts = self._facts
        if not facts.events("left") or not all(
            self._is_any_in_reach([p], call, begin, end) for p in facts.members(end)
        ):
            return False
        givers = filter(None, (handed_over(facts, copy, begin) for copy in sure_copies(facts, copied, call.begin)))
        sinces = ((leaving_since(facts, each), facts.copies_due(each.first("left"))) for each in givers)
        return any(
            len(facts.disks_lost(since, end)) < min(kept, facts.copies_due(end))
            and not may_have_lost_all_copies(facts, end, since)  # the ring may have kept fewer in between
            for since, kept in sinces
        )

    def _is_any_in_reach(self, peers: Iterable[int], call: Call, begin: float, end: float) -> bool:
        up = (peer for peer in peers if self._facts.serving(peer, begin, end))
        return any(self._facts.conditions.clear(call.peer, peer, begin, end) for peer in up)

    def as_of(self, call: Call) -> float:
        finished = self._facts.finished_since(call.begin, call.end)
        return max(call.begin - BEHIND_S, finished if finished < call.begin else -inf) - self._facts.skew_s
