# `update` took a member's default for its value

**Found by** a model that tested the latest fixes.

**How it showed.** A rare branch of `breed` shuffled `self.widths`, which had a tuple as its default and a list from the options. No flag was asked for, and 3,551 of 6,006 scores were wrong.

**Cause.** The proof judged values by the text alone.

**Fix.** The evaluator reports which members and variables really hold something mutable, a descriptor or an iterator. [The proof](../rehearsed-updates.md) must pass by those and by the text, which still covers later assignments.

**Test.** `tests/host/test_what_an_update_takes.py`.

**Cost.** A project that uses `setattr` or `globals` needs the flag.
