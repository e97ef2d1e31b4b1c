# A subclass of the pitch problem got 8 founders for 200, and no average

**Found by** a model that tried the product as a user.

**Cause.** The problem was recognised by the name of its factory.

**Fix.** A run recognises it by its identity, which a subclass inherits. The number of founders is filled in when the run is made.

**Test.** `tests/model/test_founders.py`.
