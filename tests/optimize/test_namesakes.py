"""Every option of a choice reaches the function, however its objects are named."""

from random import Random

import pytest

from evoring import Choice, Float, List
from evoring.optimize.spaces.encoding import Encoding, space_of


class Scale:
    def __repr__(self):
        return "Scale()"


SHAPES = {
    "dict": (lambda each: {"f": each, "x": Float(0, 1)}, lambda value: value["f"]),
    "tuple": (lambda each: (Float(0, 1), each), lambda value: value[1]),
    "list": (lambda each: List((each, Float(0, 1)), 1, 2), lambda value: value[-1][0]),
    "choice": (lambda each: Choice([each]), lambda value: value),
    "inner choice": (lambda each: {"f": Choice([each]), "x": Float(0, 1)}, lambda value: value["f"]),
}


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("objects", [[lambda: 1, lambda: 2, lambda: 3], [Scale(), Scale(), Scale()], [1, 1.0]])
def test_each_object_is_given_and_found_again(shape, objects):
    wrap, unwrap = SHAPES[shape]
    encoding, rng, given = Encoding(Choice(map(wrap, objects))), Random(0), set()
    for _ in range(50):
        structure = encoding.decode([rng.random() for _ in encoding.axes])
        given.add(id(unwrap(value := encoding.value(structure))))
        assert encoding.structure(value) == structure
        Encoding(space_of(encoding.outline())).encode(structure)
    assert given == set(map(id, objects))


def test_choices_within_a_choice():
    objects = [Scale() for _ in range(5)]
    encoding, rng = Encoding(Choice([objects[0], Choice(objects[1:3]), Choice(objects[3:])])), Random(0)
    values = [encoding.value(encoding.decode([rng.random() for _ in encoding.axes])) for _ in range(99)]
    assert set(map(id, values)) == set(map(id, objects))


def test_options_that_differ_elsewhere_keep_the_labels_that_folders_have():
    encoding = Encoding(Choice({"kind": kind, "f": Scale(), "x": Float(0, 1)} for kind in "ab"))
    assert encoding.decode([0.9, 0.5, 0.5]) == {"kind": "b", "f": "Scale()", "x": 0.5}


@pytest.mark.parametrize(("first", "second"), [({"kind": "a"}, {"kind": "b"}), ({"a": 0}, {"b": 0})])
def test_so_do_options_that_hold_a_choice(first, second):
    encoding = Encoding(Choice([first | {"gamma": Choice([0.1, 1])}, second | {"gamma": Choice([0.5, 1.0])}]))
    assert encoding.decode([0.9, 0.9, 0.9]) == second | {"gamma": 1}
