# A fork took a restart for a move to another folder, and missed a real move

**Found by** a model that tested the fixes to forks. A model that tested the operator's tools found two more ways to the missed move.

**How it showed.** A peer restarted on a full disk. A fork that had every folder then waited for an operator. In the other case an id had moved, and the replaced machine booted after the ring had stopped. A fork that got its folder did not wait for the replacement's, and so could lack an acknowledged entry.

The same happened if the machine had restarted once, cut off, before it was replaced, or if a stopped peer's folder was copied to the new machine. After three such moves, 24 of 100 acknowledged entries gave 404, and every peer had logged `imported`.

**Cause.** A state did not say in which folder it was made. The fork guessed from the time of the latest start, and from the count of starts that reported a loss.

**Fix.** Each state names the time at which its id moved into its folder (`peer/snapshots/residence.py`). A start keeps the time on its disk, unless that disk has no state, is a copy, or takes in a state from a later move. A folder is abandoned only if a neighbour's copy names a later move.

**Test.** `tests/peer/test_abandoned_folders.py`. On real processes the first fork now finishes, and the second names the folder that it waits for. A fork of a rolling backup still finishes.

**Cost.** One more number in each state. A peer that is moved by copying its folder now counts as moved, so a fork waits for that copy.

States of formats 1 and 2 name no move. The last start that reported a loss stands in for it in format 2. So a fork of such folders, if no later release has run in them, still asks for `fork.without` after a restart on a full disk. Nothing stored there tells that from a move.

**Tried and failed.** Rejected without being built: a random name for each folder. Names have no order, so a fork would need the whole descent of every copy to tell the last folder from an earlier one. Also rejected: the time at which a folder was made. An id that returns to its first folder, say after one start on a disk that was not mounted, would wait for the second for ever.

## What is left

A model that tested this fix started a folder alone, after the ring had stopped, in two ways that mislead a fork. Neither lost an acknowledged entry in its runs.

- An abandoned folder that counts as a copy, as after `chmod -R`, takes the latest move. The fork does not wait for the live folder.
- A restored backup runs until it has more evaluations than the original. The neighbours' copies of the later islands are not imported.

A version would have to say which work it descends from. Calling a folder stale whenever a copy names another move would also import a former holder's old copy, if that is read first.

[Seals](../seals.md#the-importer) have since ended both, and the wait in format 2. A folder of format 2 is now named by its host, so a move within one host is not seen there; its neighbours' copies are imported in any case.
