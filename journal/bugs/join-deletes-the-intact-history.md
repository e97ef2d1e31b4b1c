# A join deleted the intact copy of a file of the history

**Found by** a model that tested the copies of weights and history.

**How it showed.** With one bit flipped in one of two copies, four joins cost 17 rows.

**Cause.** A copy's version was the count in its trailer, so a damaged one was confirmed, and the intact one dropped on its word.

**Fix.** Before a copy is dropped or leaves, each holder reads its own, and fills its gaps from that copy. Confirming only the rows before the first gap was considered, but a block that every copy lacks would then keep all later rows from being copied.

**Test.** `tests/host/test_history_durability.py`.

**Cost.** Holders read each file once more when it moves.
