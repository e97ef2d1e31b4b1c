# Membership in epochs

## The problem

The roster was fixed. A run could not start with 8 of 10 machines or use one that came free. Retiring left the majority as large as it
was, so with 5 of 10 left nothing could be read, stopped or retired. Stop rules were last-writer-wins over one peer's view: 5 of 20
concurrent pairs lost a change, and an acknowledged extension could be undone. Placement derived from N, so going from 600 peers to 601
would have moved 99.5% of the copies.

## One agreed value, by Paxos inside the register

The config is decided by single-decree Paxos, once for each epoch. An acceptor's state is two maxima, so it is merged, synced and recovered
like the best. The acceptor has no code at all: a proposer writes a state with the register's read-and-write-back, and a pure function of
what came back says what to write next. This is Disk Paxos with the register as the disk.

It looks wrong that gossip can make an acceptor take in a proposal after it has promised more. It is harmless, because the proposer counts
nothing but a state that it has read back whole, and that state shows the higher promise. [The enumeration](agreement-checked.md) checks it.

| Option | Why not |
|---|---|
| A committee of 7 owns the roster | Loses the best with 4 disks, and is on the smaller side in 29% of 60/40 splits |
| Gossip alone | No agreed "every peer", so no P5 |
| Merge removals as a lattice | Two removals that were each approved merge into a roster that nobody was |
| The config inside every quorum round | About 20 KB at 600 peers, on every token hop. Rounds carry its epoch and digest instead; a peer nearly always has the config already, as the last proposal |

## Decisions on the way

**Ids are small integers from the config.** Random ids would need no agreement, and a newcomer could evolve before it is admitted. But at
31 bits one run in 200 would give a newcomer a live peer's id, and at 40 bits nobody wants to type one. Ids are never reused, so sets of
peers are packed as lists when that is shorter than a bitmap.

**A wiped peer finds its id by its seat**, a hash of its machine and folder. Without that, the standard churn (1% of the peers back with an
empty disk each minute) would leave a dead member behind each time, and the majority would be gone in about 70 minutes.

**A ring is founded by one voter.** With ids or without, the waiting processes report to the one with the lowest nonce, which writes the
first config. Had all of them been voters, any one that died in that second would have blocked the ring. A roster that is all there still
starts as before, because hearing from everyone is the only proof that a run has not begun.

**A newcomer's first incarnation stays out of the crash vector.** 300 joining at once would otherwise keep the digests unequal, and reads
refused, until every table had every row. Leaving all non-voters out is unsafe: one may have voted in a joint round that its stale helper
does not know of. A first incarnation has no earlier one that could have.

**Leaving needs no protocol of its own.** A leaver holds no segment and is nobody's successor, so ordinary repair empties it. Each holder
of its islands adopts them. That makes three copies of them in other islands, but needs no message and no chosen heir, and serves a retired
peer, and a retired peer's own return, in the same way. Readiness need not name an epoch: a peer that took something and then leaves has to
hand it on itself.

**Retiring is a fact first.** After a power cut the ring waits to hear from the very peer that the operator gives up, so no config can be
decided. Any majority can write the fact, which ends the wait, and the next config removes the peer. That deleted the tier between voting
and caught up, and its rule of a tenth. The price: stop rules can no longer change during that wait.

**Histories that fork do not stop the ring.** The plan was to stop loudly on a mismatch of hashes. Only the loss of a majority's disks can
cause one, and then three machines started from old backups could stop 600. So the later epoch wins, with an event and a line in the
status. Rings that were founded apart have different random names, drop each other's messages, and say so.

**Placement.** A newcomer halves the widest segment. A leaver's segment goes to its predecessor, and one that gets wider than two shares
is spread over its neighbours. Segments are named by their range of keys, so those that a change does not touch keep their confirmations.

## What failed

- **One voter was a majority.** An independent check cut the founder off a second after `start`. It was still the only voter, since the others
  were copying an archive that had just begun, and it retired all six. Killed instead, it left the ring without a majority. Two old voters
  could likewise retire nine newcomers. Paxos was never at risk, but the promise is about members. Retiring and finishing now need most of all
  members, founding members copy nothing, and `start` answers once they vote. Making every member count in every quorum would have let 300
  newcomers that die at once stop the reads.
- **A drained peer came back.** Killed between its removal and its exit, it could not tell that from a retirement, and joined again. It now notes on
  its disk that it has asked to go.
- **Leaving waited for three timers**: the 2 s of deltas, the 1 s look at others' copies and the 2 s of repair. A drill that cuts another peer's power
  2 s after a SIGTERM failed now and then, which was first put down to load. A leaver now wakes whichever is behind, and is removed about 1 s after the signal.
- **A ghost member.** A newcomer joined, died and was retired within 5 s, and a hedged copy of its application then admitted it again. A list
  of former nonces would overflow when 500 leave at once. The config names the last epoch that removed anyone, and an older application must be made again.
- Applicants ask at join addresses. A reply from there counted as a sign of life of the peer's *old* address, which was then never found
  dead. A stored random scenario caught it: three damaged disks never caught up.
