# Reading bundles outside the protocol

## The problem

Downloads, exports, backups, forks, `update`, `minimize` and the check all read `weights` from a record. Once a record only names its bundle, each would get empty bytes and no error.
An export would then hold an empty `weights.bin` with a correct checksum.

## No silent emptiness

`Record.candidate()` now raises for a record with a bundle. A reader must either ask for `without_weights()`, or say where copies are. It then gets a `Candidate` whose field is *unset* until it is read.

| Option | Why not |
|---|---|
| Read the bytes at once | `breed` gets up to 1,000 parents, and most problems read none of their weights |
| A property over the field | msgspec reads slots directly, so `replace`, `asdict` and the encoders would see empty weights |
| **An unset slot, filled on first use** | Chosen. Those functions raise until the field has been read; copying and pickling work |

The cost: a problem that keeps a parent and first reads its weights in a later call may find them collected. That job gets no outcome, and its worker is replaced.
Holding each file open would cure it, but would use up descriptors and disk for problems that keep parents and never read them.

## Downloads

The client asks for one chunk in each request, and checks it against the name in the record. So it inherits the client's failover and the server's budget, and needs no streaming code. Plain HTTP clients get one streamed answer.

The first sketch had the request give the bundle's size. A wrong size would have made a source check a sound file against it and call the file damaged, at the request of someone who may only read.
The peer now looks the record up itself. It keeps the bundle for 60 s after each request.

## The check

A sample is a result with its parents, whose bundles the protocol soon collects, and which a newcomer never had.

| Option | Why not |
|---|---|
| Keep no sample that has bundles | Weights of 256 KiB to 4 MB would lose the test against the best results that they had before |
| Put the bytes back into the sample | Up to 60 MB in the peer's memory, written again every 10 s |
| **Hard links, and a fetch by the newcomer** | Chosen, up to 200 MB a sample. Nothing is written |

A larger sample is repeated only while the peer has its parents anyway, or if the problem does not read them. Otherwise it is forgotten, and the reference or a founder stands alone.

## Forks

An heir confirms a member only once it has the bundle, since `imported` tells the operator that the old folders may go.
A stored verdict does not keep its bundle, or every result that was too poor to keep would stay until the import ends. A reader that finds the bundle gone scores the result again, so large results may be scored more than once.

## Fitted defaults

The default islands of 800 members take 13 GB at 16 MiB, four times over with their copies, and 1,000 leaders reserve the room that submits need.
Comparing a setting with its default cannot tell whether the user wrote it, so `init` reads which keys the file has. The target of 1 GB for the islands is judgement; its effect on the search was not measured.

At first the archive's budget was also raised to 2 GB for any result above 256 KiB. That was wrong: an unchanged search file took ten times the archive that it had in 0.3.0.
It showed on 4 real peers with 8 members of 12 MiB each and slept evaluations, whose [files were counted](bundles-in-the-protocols.md#what-holds-the-disk). Each row is one run.

| `archive.disk_mb` | `archive.size` | The ring's archive | All its weights |
|---|---|---|---|
| At least 2,000 | 50 | 4.4 GB after 20 s, and growing | 8.5 GB, at which the probe gave up |
| Only what 12 results for each copy need, here 453 (chosen) | 5 | 1.0 GB after 25 s, and 1.4 after 65 | 5.7 GB after 65 s |

The price is fewer leaders by default: 25 for 474 at 2 MB, and 5 for 50 here. Nothing changes above 56 MB. A user who sets a larger budget gets the leaders that fit it.
