"""Of several results of one structure, a fork takes the one that the ring would keep, or doubts its ranks."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock

import pytest

from evoring import Result
from evoring.model.record import seal
from evoring.peer.archive.lookup import Found, Summary
from evoring.peer.archive.store import label_of
from evoring.peer.consensus.run_state import RunState
from evoring.peer.storage.leaders import Coverage
from evoring.results.fork.intake import Intake
from evoring.results.fork.part import Item, Part
from evoring.results.fork.reading import Reader

ID = bytes(16)


def result(fitness, weights=b""):
    return seal(ID, b"1", (), Result(fitness, weights))


@pytest.fixture(params=[1.0, -1.0])
def node(request):
    """Its list `archived` has what the import has sent to the archive."""
    node = MagicMock(archived=[])
    node.ctx.sign, node.index.coverage, node.state.old_leaders = request.param, Coverage(), set()
    node.register.puts_imports_off, node.register.run_state = False, RunState()
    node.replicator.until, node.lookup.find_nearby = AsyncMock(), AsyncMock(return_value=None)
    node.migration.send_with_receipt = AsyncMock(side_effect=node.archived.append)
    node.index.get = lambda _: label_of(node.archived[-1], request.param) if node.archived else None
    return node


@pytest.mark.parametrize(("held", "brought", "outcome"), [(0, 1, "added"), (1, 0, "known"), (1, 1, "known")])
def test_of_two_equal_scores_the_higher_checksum_is_imported(node, held, brought, outcome):
    tied = sorted((result(1.0, b"a"), result(1.0, b"b")), key=lambda each: each.checksum)
    summary = Summary(1.0, b"1", {}, (), None, tied[held].size, checksum=tied[held].checksum)
    node.lookup.find_nearby.return_value = Found(summary, True, [0])
    assert asyncio.run(Intake(node).add(tied[brought], (), True, None)) == outcome
    assert node.archived == [tied[brought]] * (outcome == "added")


@pytest.mark.parametrize("comes_later", [False, True])
def test_a_leader_without_weights_stays_absent_though_a_worse_result_is_taken(node, comes_later):
    better, worse = (result(score * node.ctx.sign) for score in (2.0, 1.0))
    intake, item = Intake(node), Item((better.ref, worse.ref), archived=True)
    part = MagicMock(has_copies=True, is_dropped=lambda _: False, is_doubted=lambda _: False)
    part.seal.sign, part.read = node.ctx.sign, lambda item: better if item.refs[0] == better.ref else worse
    reader = Reader(MagicMock(call=AsyncMock(side_effect=lambda work: work())), intake, MagicMock())

    def take_a_part(*with_weights):
        intake.with_bundles = lambda records, _: nullcontext(tuple(each for each in records if each in with_weights))
        intake.expected.add((2.0, ID))
        assert asyncio.run(reader._take(part, item)) is None
        return intake.remember_the_absent()

    assert take_a_part(worse) == {(2.0, ID)}
    assert node.archived == [worse]
    assert take_a_part(better if comes_later else worse) == (set() if comes_later else {(2.0, ID)})


@pytest.mark.parametrize(
    ("score", "noisy", "is_rescored"), [(2.0, False, True), (1.0, False, False), (2.0, True, False)]
)
def test_a_member_of_an_island_above_every_leader_is_scored_again(node, score, noisy, is_rescored):
    sign, part, intake = node.ctx.sign, object.__new__(Part), MagicMock(add=AsyncMock(return_value="added"))
    part.id, part.seal = 0, MagicMock(sign=sign, results={}, entries=list)
    part.seal.board.leaders, intake.run.problem.noisy = [label_of(result(sign), sign)], noisy
    reader, member = Reader(MagicMock(), intake, MagicMock()), result(score * sign)
    reader._may_keep = lambda _: True
    asyncio.run(reader._add(part, Item((member.ref,)), member))
    assert (intake.add.call_args.args[-1] is not None) == is_rescored


def test_a_restore_takes_the_worse_result_if_a_doubted_one_cannot_be_scored_again():
    better, worse = result(2.0), result(1.0)
    intake = MagicMock(add=AsyncMock(side_effect=["failed", "added"]), with_bundles=lambda each, _: nullcontext(each))
    part = MagicMock(is_dropped=lambda _: False, is_doubted=lambda record: record is better)
    part.read = lambda item: better if item.refs[0] == better.ref else worse
    reader = Reader(MagicMock(call=AsyncMock(side_effect=lambda work: work())), intake, MagicMock())
    assert asyncio.run(reader._take(part, Item((better.ref, worse.ref), archived=True))) is None
    assert [call.args[0] for call in intake.add.call_args_list] == [better, worse]


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(
    ("old_weights", "weights", "parents", "has_rescore", "is_scored"),
    [
        (b"old", b"new", (), True, True),
        (b"old", b"old", (), True, False),
        (b"old", b"new", (), False, False),
        (b"old", b"new", (bytes([1] * 16),), False, True),
        (b"", b"", (bytes([1] * 16),), True, False),
    ],
)
def test_a_model_is_scored_again_though_the_new_search_has_trained_its_structure(
    node, is_held, old_weights, weights, parents, has_rescore, is_scored
):
    old, scored = result(5.0, old_weights), result(2.0 * node.ctx.sign, old_weights)
    twin, rescore = seal(ID, b"1", parents, Result(node.ctx.sign, weights)), AsyncMock(return_value=scored)
    found = Found(Summary(twin.fitness, b"1", {}, parents, None, twin.size), True, [0])
    node.has_rescore, node.state.outbox.records = has_rescore, {ID: twin} if is_held else {}
    node.lookup.find_nearby.return_value, node.lookup.fetch = None if is_held else found, AsyncMock(return_value=twin)
    node.records.verdict = AsyncMock(side_effect=lambda record: record)
    asyncio.run(Intake(node).add(old, (), True, rescore))
    assert (rescore.called, node.archived) == (is_scored, [scored] if is_scored else [twin] * is_held)
