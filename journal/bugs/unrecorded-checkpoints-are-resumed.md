# Checkpoints of unknown code or data were resumed

**Found by** a model that read the code for other cases of a known mistake.

**How it showed.** In a test, a checkpoint whose record was empty was resumed after an update, and scored 111 where the new code gives 222.

**Cause.** A failed write of the record was swallowed, and no entry counted as no change. A folder whose comparison raised during a report was handed out at the next call. A failed copy of another evaluation's folder kept its record.

**Fix.** Files without a record that names their snapshot are cleared. A failed write removes the whole record, and the evaluation goes on. A copy gets its record only when it is whole, and a folder is kept only after its comparison.

**Test.** `tests/host/test_updated_code.py`.

**Cost.** An evaluation that was interrupted under 0.4.0 begins anew if its run has a snapshot, since that record names none. So does one whose disk was full when it read a new input.
