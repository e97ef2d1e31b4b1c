"""What peers share must come out the same in whatever order, and however often, it arrives."""

from functools import reduce
from hashlib import blake2b

import msgspec
from hypothesis import example, given, settings
from hypothesis import strategies as st

from evoring.model.record import REF_BYTES
from evoring.peer.consensus.agreement import Agreement, Proposal
from evoring.peer.consensus.differences import Difference
from evoring.peer.consensus.run_state import Best, Floor, RunState
from evoring.peer.island_replication.manifest import (
    EMPTY_SLOT,
    SESSIONS_KEPT,
    Head,
    Manifest,
    Session,
    Stamp,
    VersionVector,
)
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.search import known
from evoring.peer.search.idset import GENERATION, IdSet
from evoring.peer.search.known import KnownIds

untimed = settings(deadline=None)
small = st.integers(0, 2)  # so that ties are common
peersets = st.sets(st.integers(0, 12)).map(peerset.of).map(peerset.pack)
facts = st.builds(
    RunState,
    agreement=st.builds(
        Agreement,
        st.tuples(small, small),
        st.booleans(),
        st.tuples(small, small),
        st.none()
        | st.builds(
            lambda count: Proposal((count, 0), Difference.between(Config.of_roster(3), Config.of_roster(count))), small
        ),
    ),
    best=st.none() | st.builds(lambda score, n: Best(score, an_id(n), b"%d" % n), st.floats(-1, 1), small),
    floor=st.builds(Floor, st.floats(-1, 1), st.just(b"id"), small),
    rules_version=small,
    continuation=small,
    rule_met=st.sampled_from(["", "lasted", "reached"]),
    stop_asked=st.booleans(),
    done=peersets,
    retired=peersets,
    exhausted=st.booleans(),
)


def an_id(number):
    return blake2b(b"%d" % number, digest_size=16).digest()


@untimed
@given(st.lists(st.tuples(st.floats(1, 2), peersets), min_size=1), peersets)
def test_standing_orders_never_add_up_and_undo_no_operator(orders, retired):
    merged = RunState(retired=retired)
    for order in orders:
        merged = merged.merge(RunState(overdue=order))
    assert merged.given_up == peerset.unpack(max(orders)[1]) | peerset.unpack(retired)


@untimed
@given(facts, facts, facts)
def test_facts_are_a_semilattice(a, b, c):
    assert a.merge(a) == a.merge(RunState(Agreement(transferred=False))) == a
    assert a.merge(b) == b.merge(a)
    assert a.merge(b).merge(c) == a.merge(b.merge(c))
    assert a.merge(b).dominates(a) and a.merge(b).dominates(b)
    assert (a.dominates(b) and b.dominates(a)) == (a == b)


@untimed
@example(RunState(rule_met="lasted", done=b"\x01"), RunState(rules_version=1))
@given(facts, facts)
def test_no_fact_is_ever_unsaid_but_what_followed_from_older_rules(a, b):
    merged, roster = a.merge(b), Config.of_roster(12)
    assert merged.agreement.version == max(a.agreement.version, b.agreement.version)
    assert (merged.rules_version, merged.continuation) == (
        max(a.rules_version, b.rules_version),
        max(a.continuation, b.continuation),
    )
    same_continuation = [each for each in (a, b) if each.continuation == merged.continuation]
    assert merged.exhausted == any(each.exhausted for each in same_continuation)
    assert merged.stop_asked == any(each.stop_asked for each in same_continuation)
    if a.rules_version == b.rules_version:
        assert bool(merged.rule_met) == bool(a.rule_met or b.rule_met)
        assert merged.awaited(roster) == a.awaited(roster) & b.awaited(roster)
    else:
        newer = a if merged.rules_version == a.rules_version else b
        assert (merged.rule_met, merged.done) == (newer.rule_met, newer.done)
    assert merged.retired == peerset.union((a.retired, b.retired))
    for each in (a, b):
        assert each.best is None or merged.best.score >= each.best.score
        assert merged.floor >= each.floor


@untimed
@given(facts, facts)
def test_facts_cross_the_wire_with_their_digest(a, b):
    received = msgspec.msgpack.decode(msgspec.msgpack.encode(a), type=RunState)
    assert (received, received.digest()) == (a, a.digest())
    for field in RunState.__struct_fields__:  # two random facts hardly ever differ in just one
        other = msgspec.structs.replace(a, **{field: getattr(b, field)})
        assert a == other or a.digest() != other.digest()


def life(number, step=5):
    """It has made one evaluation a step."""
    return Session(1000 + number, number, step, step)


def after_restarts(count):
    return reduce(
        lambda last, number: VersionVector(life(number)).merge(last), range(2, count + 2), VersionVector(life(1))
    )


def test_a_state_covers_its_own_past_and_no_fork():
    second = VersionVector(life(2)).merge(VersionVector(life(1)))
    assert all(map(second.includes, [life(1, 4), life(1, 5), life(2, 0), life(2, 5)]))
    assert not any(map(second.includes, [life(1, 6), life(2, 6), life(3, 0)]))
    assert not second.includes(Session(7, 1, 0, 0))  # a twin with the same boot


@untimed
@given(
    st.lists(st.dictionaries(st.integers(1, SESSIONS_KEPT), st.integers(0, 9), min_size=1), min_size=1), st.randoms()
)
def test_forks_merge_in_any_order_and_shared_work_counts_once(histories, rng):
    def merged(lineages):
        return reduce(VersionVector.merge, lineages, VersionVector(life(99, 0)))

    lives = [[life(*item) for item in sorted(steps.items())] for steps in histories]
    forks = [VersionVector(line[-1], tuple(line[:-1])) for line in lives]
    whole = merged(forks)
    assert whole == merged(rng.sample(2 * forks, 2 * len(forks)))
    furthest = {number: max(steps.get(number, 0) for steps in histories) for number in set().union(*histories)}
    assert whole.evaluations == sum(furthest.values())
    for number, step in furthest.items():
        assert whole.includes(life(number, step)) and not whole.includes(life(number, step + 1))


def test_a_long_line_of_lives_stays_short_and_keeps_its_count():
    lineage = after_restarts(5 * SESSIONS_KEPT)
    assert len(lineage.earlier) == SESSIONS_KEPT
    assert lineage.evaluations == 5 * (5 * SESSIONS_KEPT + 1)
    assert all(lineage.is_past(life(number)) for number in range(1, 5 * SESSIONS_KEPT + 2))
    for restarts in range(4 * SESSIONS_KEPT, 5 * SESSIONS_KEPT):  # these still list sessions beyond the watermark
        assert lineage.merge(after_restarts(restarts)) == lineage


def test_a_version_from_beyond_the_watermark_is_covered_only_once_it_is_merged_and_is_not_counted_again():
    vector = counted = after_restarts(5 * SESSIONS_KEPT)
    for old in map(after_restarts, range(3 * SESSIONS_KEPT)):
        assert not vector.includes(old.current)
        vector = vector.merge(old)
        assert vector.includes(old.current) and VersionVector(life(999)).merge(vector).includes(old.current)
        assert (vector.earlier, vector.evaluations) == (counted.earlier, counted.evaluations)
    assert len(vector.late) == SESSIONS_KEPT


SLOTS = 70  # two strides and a part of one


@st.composite
def manifests(draw, base=None):
    """As in real islands, no candidate is in two places."""
    refs = [an_id(number).ljust(REF_BYTES, b"\1") for number in range(SLOTS + 10)]
    slots = base.members() if base else [*refs[: SLOTS - 5], *[EMPTY_SLOT] * 5]
    for slot, ref in draw(st.lists(st.tuples(st.integers(0, SLOTS - 1), st.sampled_from([*refs, EMPTY_SLOT])))):
        slots = [EMPTY_SLOT if each == ref else each for each in slots]
        slots[slot] = ref
    other_refs = draw(st.lists(st.sampled_from([ref for ref in refs if ref not in slots]), unique=True, max_size=4))
    return Manifest(Head(Stamp(VersionVector(life(1)), 0.0, ()), 0, (), (), tuple(other_refs)), b"".join(slots))


@untimed
@given(st.data())
def test_a_delta_rebuilds_the_manifest_and_names_exactly_what_to_fetch_and_to_delete(data):
    old = data.draw(manifests())
    new = data.draw(manifests(old))
    changes = new.changes_since(old)
    assert old.changed(new.head, changes.slots) == new
    assert all(old.ref_in(slot) != ref and len(ref) == REF_BYTES for slot, ref in changes.slots.items())
    assert (changes.gained, changes.lost) == (new.refs() - old.refs(), old.refs() - new.refs())


@untimed
@given(manifests(), manifests())
def test_storing_a_fork_deletes_no_candidate_of_the_version_beside_it(held, fork):
    stamp = Stamp(VersionVector(life(2)), 0.0, ())
    fork = Manifest(msgspec.structs.replace(fork.head, stamp=stamp), fork.slots)
    vault = SavedStateStore(None)
    vault.manifests, vault._refs = {0: {held.version.session: held}}, {0: held.refs()}
    plan = vault.plan(0, fork)
    assert (plan.kept, plan.unwanted, plan.lacking) == ([held], set(), fork.refs() - held.refs())


def test_a_set_of_ids_keeps_the_recently_used_and_forgets_the_rest():
    ids, all_ids = IdSet(), [an_id(number) for number in range(5 * GENERATION)]
    warm = all_ids[:10]
    for start in range(0, len(all_ids), 100):
        assert not ids.touch(all_ids[start : start + 100])
        ids.add(all_ids[start : start + 100])
        assert ids.touch(warm) == set(warm)
    held = ids.touch(all_ids)
    assert set(all_ids[len(warm) - GENERATION :]) <= held and len(held) <= 2 * GENERATION + 100


@given(st.lists(st.sets(st.integers(0, 40)), max_size=5))
def test_known_ids_merge_to_their_union_and_hold_each_once(sets):
    def same_bucket(number):
        return bytes(2) + an_id(number)[2:]

    mine = KnownIds(store=None)
    for numbers in sets:
        mine.merge({0: (len(numbers), b"".join(same_bucket(number)[-known.MARK_BYTES :] for number in numbers))})
    union = set().union(*sets)
    assert {number for number in range(50) if mine.recent_among([same_bucket(number)])} == union
    assert mine._recent_ids == len(union)
