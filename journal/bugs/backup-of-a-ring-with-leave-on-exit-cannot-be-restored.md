# The backup of a ring with `--leave-on-exit` could not be restored

**Found by** a model that tested the operator's tools.

**How it showed.** Each machine's folder was copied while its peer was stopped, as the manual says. Restored on new machines, all four peers waited to be let in, and each refused `recover`. `status` advised new folders and `start --anew`, after which 40 of 40 acknowledged entries gave 404.

**Cause.** Each stop was a leave, so every copy was a former member's, and `recover` needed a member. The same held for any ring whose last members were gone while drained folders, or waiting machines with copies of its entries, were left.

**Fix.** `recover` works at a peer that is no member. That peer asks every address that it knows, and refuses if a member answers. Otherwise it starts the id of an absent member, as `launch --ids` would, with its disk counted as lost. An ordinary `recover` follows, and the other peers join with what they hold. `status` no longer advises new folders.

**Test.** `tests/peer/test_no_member_left.py`. The finder's script gets all 40 entries back.

**Cost.** The lost entries cannot be counted, as the others have yet to join, and `recover` says so. At first it gave a count: 33 in that run, where none were lost. A confirmed `recover` at a newcomer that is only cut off now makes a second ring, as one at a member always did.

**Tried and failed.** At first, if `recover` was confirmed at two peers that knew nothing of each other and both took one id, one of them exited when they met. That was 1 of 100 elastic seeds (81). It now joins as a newcomer. Considered and rejected: having the waiting peers write a config among themselves. That would be a second way to decide an epoch, beside Paxos.
