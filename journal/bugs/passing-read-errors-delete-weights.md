# Peers deleted intact weights after their volume had been away

**Found by** a model that tested the copies of weights.

**How it showed.** A volume was unmounted for 3 s, or gave read errors. All three holders then deleted the weights of 20 of 20 acknowledged entries.

**Cause.** The archive forgot an entry whose bundle it could not read, and the collector deleted what that memory no longer named. A read error also renamed the file to a partial one.

**Fix.** The collector spares the bundle of every row that is on the disk. A file is renamed only if its content is wrong. Deleting the rename altogether was considered, but a fetch could then not go on from the first wrong chunk.

The first fix stopped there. The entries were then back only after a restart, and peers still gave up their islands' members, since they answered that they lacked what they could not read.
Now such a file is [unsure](../unreadable-is-not-lost.md), and is read again until it is back.

**Test.** `tests/host/test_unreadable_bundles.py`, `tests/peer/test_passing_errors.py`.

**Cost.** A result whose only file has a bad sector holds up the finish for 2 minutes.
