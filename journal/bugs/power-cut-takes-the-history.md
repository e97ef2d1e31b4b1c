# A power cut took the whole history of a single machine

**Found by** a model that tested power cuts.

**How it showed.** 28 s into `minimize`, 879 evaluations counted and the history had no row.

**Cause.** A segment was synced only when it was closed, and the folder's names never.

**Fix.** Rows are synced 5 s after they are written, and so is the name of each new or replaced file.

**Test.** `tests/host/test_history_durability.py`.

**Cost.** One sync every 5 s or so, on the history's thread.
