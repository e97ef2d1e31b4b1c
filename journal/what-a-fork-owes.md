# What a fork owes

The rule still holds. The rows, the separate import of copies and the files named here have been [replaced](seals.md#the-importer).

Five bugs had one cause: only a folder's claimant knew that the folder was unfinished. A folder that was away, unclaimed, or claimed by a peer that had gone
looked like one that was done.

**The rule.** A fork owes the folder of every old member, and every other old folder that a peer has seen. It finishes only when each has been read or given up.

- The run state holds sets of old ids, which merge in any order: the members, and the folders seen, read and damaged (`peer/consensus/imports.py`). Any one old
  folder names the members. Until one has been seen, everything is owed.
- Each peer's row in the progress table says which owed folders it can read, and which it has taken. Who imports the rest is a function of the members' rows
  (`peer/termination/importers.py`). Peers that disagree import a folder twice.
- If no member can read a folder, or it is damaged, the holders of its islands import their copies.
- `configure fork.without=[...]` gives folders up. It is an ordinary setting, so it needed no new command, route or agreement.

The options fell to these arguments, not to measurements.

| Option | Why not |
|---|---|
| List the old members in the fork's run file | `evoring fork` runs where no old folder may be, and a run file does not know who joined |
| Keep the claims, and release them | A link cannot tell a slow claimant from one that is gone, and machines without a shared folder still know nothing of each other |
| Take the copies for the folder, and finish | A mount that is late looks like a dead machine. Copies are seconds behind, and three missing neighbours leave none of some entries |
| `stop` as the only way to give a folder up | A run of three weeks would need attention throughout, and an operator at its end |
| Import every copy at once | Four times the scoring, and each peer's islands would be mixed with its neighbours' |

**Cost.** The run state grows by about 10 bytes, and in a fork by four bits for each old peer. A row grows by one byte, and by up to two bits for each old peer
while folders are owed. A peer takes a folder other than its own only after it has every live member's row, which takes up to a lap of the token.
