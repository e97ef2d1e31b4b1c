# A candidate that waited for its weights was lost by a restart

**Found by** an earlier model, which left a test that was expected to fail.

**How it showed.** A peer recovered from a copy, was cut off before it had the weights, and restarted. Those members never returned to their islands.

**Cause.** The candidates that were set aside were in no saved version.

**Fix.** The head of a version lists them with their islands, so they are committed, copied and adopted like members. A peer takes back every one whose weights are there, however they came.

**Test.** `tests/peer/test_absent_storage.py`.

**Cost.** One more field at the end of the stored head. Backups left them out until [a later fix](long-absence-deletes-the-islands.md).
