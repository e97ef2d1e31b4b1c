"""Code that asks a class for its subclasses depends on them."""

import pytest

from evoring.optimize.resuming.fingerprint import Fingerprint

SOURCE = """
class Model: pass
class Deep(Model):
    def score(self): return {}
class Deeper(Deep):
    def score(self): return {}
def below(kind): return [each for child in kind.__subclasses__() for each in [child, *below(child)]]
def loss(p): return below(Model)[p]().score()
def plain(p): return Model()
"""


def hashes(name, values):
    exec(SOURCE.format(*values), module := {"__name__": "__main__"})
    return Fingerprint(module[name], {}).prints


@pytest.mark.parametrize("edited", [(2, 1), (1, 2)])
def test_an_edit_of_a_subclass_counts_only_for_such_code(edited):
    assert hashes("loss", (1, 1)) == hashes("loss", (1, 1)) != hashes("loss", edited)
    assert hashes("plain", (1, 1)) == hashes("plain", edited)
