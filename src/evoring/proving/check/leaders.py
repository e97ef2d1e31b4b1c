"""P8, `top` gives the true best: exact at the finish, and at most 5 s behind in a connected ring.

The truth is the fitness function's own log. A `top` must hold every kept result that is better than the last rank which
it calls exact, so ties may be broken in any way. And it must call as many ranks exact as the disks have room for.
"""

from bisect import insort
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import takewhile
from math import inf
from operator import attrgetter

from evoring.proving.check.archive import Acknowledgement, acknowledgements, handed_over, leaving_since, sure_copies
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.restarts import is_in_state
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Evaluation, Holdings, Listing

BEHIND_S = 5.0
NEWS_S = 1.0  # for others to hear that a leader has its copies
LEAST_WAIT_S = 1.5  # a shorter verification excuses nothing
ENTRY_BYTES = 400  # at most, besides its weights
LEAST_ENTRY_BYTES = 4096  # what the smallest entry counts for
LEADERS_SHARE = 0.5  # of a segment's budget, at least


def check_leaders(facts: Facts) -> Verdict:
    truth, breaches = _Truth(facts), []
    for call, results in truth.at_each_top():
        missed = next((each for each in _absent(facts, call, results) if truth.is_owed(each, call)), None)
        if missed:
            message = (
                f"called {call.exact_to} ranks exact in a top of {len(call.candidates)} that lacks {missed.id}, which "
                f"peer {missed.peer} found at {facts.when(missed.end)} with fitness {missed.fitness}"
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
        [*breaches, *_left_out_of_the_archive(facts)],
        exercised=ranks > 0,
        summary=f"{ranks:,} exact ranks in {len(tops):,} lists",
    )


def _absent(facts: Facts, call: Call, results: list[Evaluation]) -> Iterator[Evaluation]:
    """The results that would have ranked among the exact ones. A short list claims that there are no more."""
    if ranks := min(int(call.argument), call.exact_to):
        shown = {id[: facts.id_digits]: fitness * facts.sign for id, fitness in call.candidates}
        last = call.candidates[ranks - 1][1] * facts.sign if len(call.candidates) >= ranks else -inf
        better = takewhile(lambda each: facts.score(each) > last, results)
        yield from (each for each in better if shown.get(each.id, -inf) < facts.score(each))


def _left_out_of_the_archive(facts: Facts) -> Iterator[Breach]:
    """At the finish the whole leaderboard is archived. The audit reads the weights of what is listed."""
    listed = {id for listing in facts.history.all(Listing) for id, _ in listing.candidates}
    for call in facts.answered("top"):
        if not listed or not call.candidates or not facts.finished_at < facts.mark("audit") <= call.begin:
            continue
        # The head is the best that the ring remembers (P4), even if every copy of it is gone.
        leaders = [id for id, _ in call.candidates[: call.exact_to]][call.candidates[0][0] not in listed :]
        for id in [id for id in leaders if id not in listed or id not in call.archived][:1]:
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


class _Truth:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._members = lru_cache(1)(lambda time: set(facts.members(time)))
        # Raising either cannot bring back what is below the floor.
        self.size = int(min(facts.values_of("archive.size", facts.setup.archive_size)))
        self._disk_mb = min(facts.values_of("archive.disk_mb", facts.setup.archive_disk_mb))
        self._copied: dict[str, list[Acknowledgement]] = {
            id[: facts.id_digits]: of_id for id, of_id in acknowledgements(facts, leaders_too=True).items()
        }

    def at_each_top(self) -> Iterator[tuple[Call, list[Evaluation]]]:
        """With the results that are old enough to be in it, best first."""
        facts, results = self._facts, list[Evaluation]()
        coming = sorted((e for e in facts.history.all(Evaluation) if e.fitness is not None), key=attrgetter("end"))
        coming.reverse()
        for call in facts.answered("top"):
            while coming and coming[-1].end <= self._as_of(call):
                insort(results, coming.pop(), key=lambda each: -facts.score(each))
            yield call, results

    def is_owed(self, result: Evaluation, call: Call) -> bool:
        """It is kept if it has had its copies and a disk still holds one, or if it is in its finder's state.

        It is owed if a peer that keeps it was in reach. It is also owed if all its holders have merely crashed, since
        the ring can tell that it may lack something. So can the rest of a ring in which only its holders have failed,
        even with their disks.
        """
        facts, as_of = self._facts, self._as_of(call)
        # The ring has had time to settle after a start or a heal. A finish is proof of that.
        span = (as_of if facts.finished_since(call.begin, call.end) < inf else as_of - SETTLE_S), call.end
        if not facts.is_connected(call.peer, *span):
            return False
        copied = [each for each in self._copied.get(result.id, ()) if each.fitness * facts.sign >= facts.score(result)]
        if timely := [each for each in copied if each.time <= as_of]:
            is_intact = all(peer in self._holders(timely, call) for peer in timely[0].holders)
            was_never_split = not any(facts.conditions.on_links(result.end, call.end))
            if was_never_split and (is_intact or self._is_witnessed(timely[0], call)):
                return True
            holders = self._holders(timely, call)
            return self._is_any_in_reach(holders, call, *span) or self._was_handed_over(timely, call, *span)
        if (lately := [each for each in copied if each.time <= call.end]) and self._is_gone(lately, call):
            return False
        finder = facts.serving(result.peer, *span)
        return (
            finder is not None
            and result.kind != "submitted"  # its client has had no answer
            and not facts.is_given_up(result.peer, result.end, call.end)
            and not facts.machines.has_twin(finder, *span)
            and self._is_any_in_reach([result.peer], call, *span)
            and is_in_state(facts, result, finder, as_of)
        )

    def ranks_due(self, call: Call, results: list[Evaluation]) -> int:
        """As many of the best as fit into the leaders' least share of each segment, unless some have been lost."""
        facts = self._facts
        if not facts.is_calm(call.begin - QUIET_S, call.end):
            return 0
        # What had no room in the ring as it once was is gone for good.
        times = [time for time in (facts.began, *facts.epochs.moves, call.end) if time <= call.end]
        entry_bytes = max(facts.setup.weights_bytes + ENTRY_BYTES, LEAST_ENTRY_BYTES)
        budgets = {time: facts.segment_bytes(self._disk_mb, time) for time in times if facts.epochs.at(time).spans}
        used, owed = Counter[tuple[float, int]](), list[float]()
        for id, result in {each.id: each for each in results}.items():
            used.update(segments := [(time, facts.segment(id, time)) for time in budgets])
            if len(owed) >= self.size and facts.score(result) < owed[-1]:
                break
            if any(used[time, at] >= LEADERS_SHARE * budgets[time] // entry_bytes for time, at in segments):
                owed = [score for score in owed if score > facts.score(result)]  # its ties may rank below it
                break
            owed += [facts.score(result)] * self.is_owed(result, call)
        held = max(map(facts.score, self._held_for_verification(call)), default=-inf)
        due = min(sum(score > held for score in owed), self.size)
        return 0 if due > call.exact_to and self._has_lost_a_leader(call) else due

    def _is_witnessed(self, copied: Acknowledgement, call: Call) -> bool:
        facts, members = self._facts, self._facts.members(call.end)
        until = {peer: copied.time + NEWS_S if peer in copied.holders else call.end for peer in members}
        are_up = (facts.serving(peer, copied.time - SETTLE_S, end) for peer, end in until.items())
        return len(members) > 2 * len(copied.holders) + 1 and all(are_up)

    def _held_for_verification(self, call: Call) -> Iterator[Evaluation]:
        """A result that others must first evaluate again holds up its peer's later ones. No rank below them is sure."""
        facts = self._facts
        for event in facts.events("fitness_verified"):
            found = min((e.end for e in facts.results_of(event.fields["id"]) if e.peer == event.peer), default=inf)
            if found + LEAST_WAIT_S < min(call.end, event.time) and call.begin < event.time + BEHIND_S:
                made = facts.machines.that_logged(event.peer, event.pid, event.time).evaluations
                yield from (each for each in made if found <= each.end <= event.time)

    def _has_lost_a_leader(self, call: Call) -> bool:
        """Nothing can take its place, if the floor has let go of those below it."""
        facts = self._facts
        if len(facts.disks_lost(facts.began, call.end)) < facts.copies_due(call.end):
            return False
        return any(of_id[0].time < call.end and self._is_gone(of_id, call) for of_id in self._copied.values())

    def _is_gone(self, copied: list[Acknowledgement], call: Call) -> bool:
        return next(self._holders(copied, call), None) is None

    def _holders(self, copied: list[Acknowledgement], call: Call) -> Iterator[int]:
        """The acknowledged ones first. Working out those that repair has added takes far longer."""
        facts = self._facts
        copies = (copy for copy in sure_copies(facts, copied, call.begin) if facts.machines.disk_keeps(*copy, call.end))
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
        return any(len(facts.disks_lost(leaving_since(facts, each), end)) < facts.copies_due(end) for each in givers)

    def _is_any_in_reach(self, peers: Iterable[int], call: Call, begin: float, end: float) -> bool:
        up = (peer for peer in peers if self._facts.serving(peer, begin, end))
        return any(self._facts.conditions.clear(call.peer, peer, begin, end) for peer in up)

    def _as_of(self, call: Call) -> float:
        finished = self._facts.finished_since(call.begin, call.end)
        return max(call.begin - BEHIND_S, finished if finished < call.begin else -inf) - self._facts.skew_s
