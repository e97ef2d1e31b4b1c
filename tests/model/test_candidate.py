"""One structure has one id, and a record shows any damage."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from evoring.model import limits
from evoring.model.candidate import Result, canonical, parse_id, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.record import seal

untimed = settings(deadline=None)
finite = st.floats(allow_nan=False, allow_infinity=False)
structures = st.recursive(
    st.none() | st.booleans() | st.integers() | finite | st.text(),
    lambda inner: st.lists(inner, max_size=4) | st.dictionaries(st.text(max_size=3), inner, max_size=4),
    max_leaves=12,
)


def respelt(value):
    if isinstance(value, dict):
        return {key: respelt(value[key]) for key in reversed(value)}
    if isinstance(value, list):
        return tuple(map(respelt, value))
    return float(value) if type(value) is int and float(value) == value else value


@untimed
@given(structures)
def test_an_id_depends_on_the_whole_value_and_not_on_its_spelling(structure):
    assert json.loads(canonical(structure)) == structure
    assert (
        structure_id(respelt(structure)) == structure_id(json.loads(json.dumps(structure))) == structure_id(structure)
    )
    assert parse_id(structure_id(structure).hex()) == structure_id(structure)


def test_ids_are_part_of_the_format():
    assert canonical({"b": [1.0, -0.0, 0.1, 1e-7, None], "a": "é"}) == '{"a":"é","b":[1,0,0.1,1e-7,null]}'.encode()
    assert structure_id({"x": 1}).hex() == "baf059ca269223ef0e10bac9eb71ee58"


def test_values_that_python_confuses_have_ids_of_their_own():
    distinct = [0, False, None, "", [], {}, 1, True, "1", [1], [1, 2], [2, 1], 2**53, 2**53 + 1]
    assert len({structure_id(each) for each in distinct}) == len(distinct)


def nested(depth):
    return [nested(depth - 1)] if depth else 0


@pytest.mark.parametrize(
    "structure",
    [float("nan"), [float("inf")], {1: 2}, {1}, b"", nested(limits.STRUCTURE_DEPTH + 1), "x" * limits.STRUCTURE_BYTES],
    ids=["nan", "infinity", "key", "set", "bytes", "deep", "large"],
)
def test_what_is_not_small_json_is_refused(structure):
    with pytest.raises(InvalidInput):
        structure_id(structure)


@untimed
@given(finite, st.binary(max_size=50), st.integers(min_value=0))
def test_a_record_gives_back_its_result_and_shows_a_flipped_bit(fitness, weights, place):
    record = seal(structure_id([1]), b"[1]", (structure_id([0]),), Result(fitness, weights, {"m": 0.5}))
    candidate = record.candidate()
    assert record.is_intact()
    assert (candidate.structure, candidate.fitness, candidate.weights) == ([1], fitness, weights)
    assert (candidate.metrics, candidate.parents) == ({"m": 0.5}, (structure_id([0]).hex(),))
    for field in ("id", "body", "digest"):
        damaged = bytearray(getattr(record, field))
        damaged[place // 8 % len(damaged)] ^= 1 << place % 8
        assert not replace(record, **{field: bytes(damaged)}).is_intact()
