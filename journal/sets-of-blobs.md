# Sets of blobs: one way to copy

## The problem

Entries, islands, the history, the best and the index each had their own copying, with its own timeouts, batch sizes and idea of who had confirmed what. Each had been patched for slow disks, narrow links or lost packets, and the patches helped no other kind. Three tests of 0.3.0 on real processes then lost acknowledged data:

- With 100,000 entries, [repair was quadratic](bugs/repair-is-quadratic.md).
- With candidates of 12 MiB, three holders asked for one each at once. The sender's queue dropped a reply, and its asker waited 75 s.
- With syncs of 8 s, [a copy waited for several syncs in a row](bugs/slow-disks-repair-too-slowly.md).

The common cause is that nothing controlled the flow. A receiver could not tell a slow transfer from a lost one, so it guessed with timeouts, and a sender answered whoever asked.

## The decision

`peer/replication/` has one service, in three layers.

| Layer | Its job | What it replaced |
|---|---|---|
| Transfer | Pulls with credit in bytes, and resumable chunks | Five ways to fetch, the read-ahead, and the rescue in datagrams |
| Offers | Work in the background, whose state the sender can ask for. Writes share syncs | Turns of 4 s, timeouts that grew with the size, and the write-behind |
| Keeper | Holders by one rule, confirmations, stand-ins and the hand-over | That logic in repair, passed-on islands, the history, the index's heirs and the courier |

A peer's own islands use the first two layers and the hand-over, but keep their own choice of holders. Their deltas also serve as pings, and a third holder is replaced only after a wait. The best is still fetched by every peer for itself, now through the transfer: offers to everyone would cost its holders a message for each member.

Details that matter:

- **The sender has credit too.** A batch holds one of eight slots until its receiver reports it. Credit at the receivers alone would not bound a sender that 600 peers ask for the best.
- **Priority sets the size of a turn, and not its order.** Strict priority would starve the history, and ageing would idle a fast link.
- **The sender ranks a transfer,** since only it knows whether it has the last copy. That replaced the offers that were marked as put off.
- **New results and changes of up to 500 KB are still pushed.** They are nearly all the traffic of a calm ring, and a pull would add four messages to each.
- **Evaluation slows for any healthy holder.** Before, only the newest copy counted. On a link of 12 Mbit/s the third copy lacked up to 146 results, and now 29. A holder that took two rows of history a second was 470 rows behind after 150 s, and now 62 (simulated).
- **Members that have died are not sent** once the offered version is 5 s old. In one simulated run on a narrow link, their share of the credit fell from 6% to 3%. That happens only once between two confirmations, since [a copy that chases newer versions never ends](bugs/copies-of-islands-never-catch-up.md).

## The hash

A ref rested on a CRC-32, so two results of one id could share a name. For 25 KB, SHA-256 took 17.5 µs, BLAKE2b 28.5 µs and CRC-32 5.5 µs. The evaluator therefore hashes once, the digest travels with the record, and peers check the CRC, which covers the digest.

Replacing the CRC was rejected. It would triple the cost of each check on the loop, and old spools could not be read. Old records get no digest either: a peer whose copy is damaged could not compute one, and could then not ask for that record by name.

## Syncs in a row

A repair waits for two: the one under way at the receiver, and its own. That needs reads that never wait for a sync, promotions that run beside the pull, and room for a whole segment that is not yet synced. A quick disk gets only 8 MB of that room, since votes wait for the same transactions. It grows to 200 MB once a sync has taken 1.5 s. So the 30 s hold up to about 13 s a sync.

The first of the two cannot be saved within one database, since SQLite has one writer at a time and a commit holds that place until its sync returns. A second file for repairs would move the limit to about 26 s a sync, if the disk served both at once. That was not built.

## Results

On real processes that shared three cores, with slept evaluations and slept syncs, one run each:

| Case | 0.3.0 | Now |
|---|---|---|
| 100,000 entries on four peers; one disk is replaced | 9,000 to 15,000 lost after 35 s | A third copy of all within 5 s, and the new disk full within 10 s |
| The same with 500,000, which were written to the disks beforehand | Not run | Within 12 s and 27 s. The new peer's loop spent 32 µs an entry |
| Syncs of 12 s; holders die 31 s apart | 36 of 36 lost, with 8 s | None lost |
| 40% of packets lost; holders die 35 s apart | Not run | None lost |

## What failed

- **Doubling and halving one batch size** oscillated between 32 and 512 KB every 4 s on a narrow link. Each time that small batches had emptied the queue, the link passed for idle and patient transfers got whole slots, so the last copy missed its 30 s. The size now follows each large batch's own size and time, and a link counts as full for 3 s.
- **Asking for 16 names at first** left a second sender one entry of 3 MB, since the first had claimed the rest. With batches of 512 KB as well, a simulated repair at 40% loss ran at 2.3 MB a second and was late. It now begins with 4 names, and batches reach 1 MB.
- **Pulling a large new entry for each write that named it** filled a slow link with doubles, as the writer hedged. Writes now share one pull, and the hedge waits for a full link.
- **Trusting any transfer that moves** lost entries that 0.3.0 kept, as a model that tested the service on real peers found. Two new holders that received at 2 Mbit/s got no stand-in, and 98 of 134 entries were lost. A sender at that speed kept its claim on entries of 4 MB from a fast one, and 2 of 9 were lost. A new holder now gets a stand-in after 8 s, each receiver's batches are sized apart, and a sender with nothing else to do takes over claims that are 5 s old (`tests/peer/test_uneven_links.py`).
- We expected to delete more than we added. The source grew by about 600 lines, since flow control, resuming and the two new kinds of back-pressure did not exist before.

## Room for later

`holders_by` is the one function that places a keeper's sets, so zones go there. A pull already names a byte range, so a blob that is a plain file needs only a source that reads ranges.
