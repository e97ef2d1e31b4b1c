# An edited default of a settings class was no change

**Found by** a model that tested the Python library and joining.

**How it showed.** With a pydantic model or a `msgspec.Struct`, 33 of 300 scores were stale.

**Cause.** Members with two underscores were left out, and those libraries keep their defaults there.

**Fix.** They are hashed, with those of the metaclass. As they may hold addresses, a change is a doubt.

**Test.** `tests/optimize/test_doubts.py`, `struct` and `factory`.

**Cost.** None.
