# One migrator

## The problem

Each part of the peer read its own older formats, so about 35 files knew of them. A peer upgraded some values as it opened its database and others as it read them. Tools
laid temporary views over the file, and the salvage had a third way. A change of format had to be made in all three.

## Where the commit point is

| Option | Verdict |
|---|---|
| Build a new folder or database beside the old one, and rename it | Not built. A folder [tells that it is no backup](lost-disks.md) by its database's inode, so that mark would have to be handed on in the same atomic step. |
| A command that the user runs | Not built. It would have to run on every machine, and again for any old disk that returns. |
| **One SQLite transaction in place, as the file is opened** | Chosen. The format's number is set in that transaction. A full disk is an ordinary failed open, which the peer tries again. |

The price is that a step may change no other file of the folder, and that the log needs room for all that the steps rewrite. The folder gets its new label first, so an earlier release refuses it even if the migration has yet to succeed.

Tools run the same steps on a temporary copy. Views were cheaper, but each step would have needed a second form.

## Damage

A step that reads a damaged table could drop rows in silence, so the migrator first runs SQLite's own check. A database that fails is rescued row by row into the tables of format 3, and that copy takes the usual steps.
So no step needs a form for damage, though each must expect missing rows.

Steps cannot be run twice, so a damaged format number has become dangerous. Format 4 keeps a copy of it in a row, and a number of 0 in a database that has tables counts as damage.

## What is not carried over

0.2.0's cache of evaluated ids is dropped. It kept the last 8 bytes of each id, and today's table is divided by the first two. A run from that release may so evaluate a structure a second time, as it may whenever that cache forgets.

Three fields of the config keep their places although nothing sets them now. A config's digest names it in its successors and on other disks, so a migration must not change it.

## Checks

`tests/stored/test_migration.py` takes a database that each release wrote. It kills the process with 8 MB of the transaction in the log, fills the database before each step, and damages an index, the format number and each value in turn.
A peer and a tool must end with the same rows. The tests run whatever steps are listed, so a new step needs none of its own for these faults.

Once, on real processes: a database of 0.3.0 with 8,000 entries (202 MB, in the page cache) took 0.16 s for a peer and 0.21 s for a tool, before any step rewrote entries. Twelve SIGKILLs spread over that time left format 3 eleven times and format 4 once,
and no entry was missing. A peer whose tmpfs was full said so, stayed up, and reported `resumed` once there was room.

A structure test keeps the names of earlier formats out of all other code, and lists the few exceptions. It reads words, so it cannot see the code that allows for a field being unset.
That stays where no step could fill the field in: a result's origin, the nonce of a member's grant, and the session of a row of history.
