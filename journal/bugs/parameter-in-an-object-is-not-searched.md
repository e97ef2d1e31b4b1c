# A parameter inside a dataclass was not searched

**Found by** a model that tried the product as a user.

**How it showed.** `Network(use_dropout=Choice([True, False]))` gave the function the `Choice` itself, which counts as true.

**Cause.** All but dicts, lists and tuples were constants.

**Fix.** Each constant's pickle is searched for parameters. A dataclass or a namespace becomes a table of its fields and its class, so that `Adam(rate)` and `Plain(rate)` are different structures. Any other object is refused by its path, since setting an attribute would skip its constructor.

**Test.** `tests/optimize/test_objects_in_a_space.py`.
