# Peers deleted intact weights after their volume had been away

**Found by** a model that tested the copies of weights.

**How it showed.** A volume was unmounted for 3 s, or gave read errors. All three holders then deleted the weights of 20 of 20 acknowledged entries.

**Cause.** The archive forgot an entry whose bundle it could not read, and the collector deleted what that memory no longer named. A read error also renamed the file to a partial one.

**Fix.** The collector spares the bundle of every row that is on the disk. A file is renamed only if its content is wrong. Deleting the rename altogether was considered, but a fetch could then not go on from the first wrong chunk.

**Test.** `tests/host/test_unreadable_bundles.py`.

**Cost.** A damaged file stays until its row is written again, which may be never for a displaced entry. Counting these bundles among those that must be whole was tried first, and failed `test_files_that_come_to_harm_under_intact_rows_are_fetched_again`, so they are listed apart. A running peer does not yet look again at a file that has returned, so if no holder could read it, the entry is back only after a restart.
