# One register for everything that must be certain

## The problem

The best must never go down for any client, although any peer may come back with an empty or old disk. The start, the stop,
retiring and finishing need the same certainty. The first design had a poll for each.

## The choice

All of them are one value, the *facts*, whose fields only grow. One operation, the ballot, writes the asker's facts and reads the
others'. Reading the best, catching up, gathering done reports and every operator's decision are that operation, so there is
one piece of quorum logic to get right.

**Crash vectors by digest.** A peer may confirm a write, lose its disk, catch up from peers that the write has not reached, and
still be counted. The published cure (Michael and others, DISC 2017, known to us from the first design's notes) sends a vector of
every peer's boot with each answer. At 600 peers that is 5 KB, and no longer a datagram.

| Option | Verdict |
|---|---|
| The whole vector in each answer | TCP for every vote |
| Report only the boots registered in the last few seconds | Small, but safety would rest on clocks |
| A vote counts only if the voter's vector has the asker's digest | 8 bytes, and stricter than needed. Chosen |

The risk was to liveness, since a majority must agree on all boots for a moment. A ballot therefore carries the last few boots,
abstainers answer with theirs, and boots are broadcast in batches. On 600 real peers, with 120 crashes and 30 peers rejoining at
once, all 14,159 reads of the best were answered, with a p99 of 151 ms.

## Where the first design was wrong, or at odds with itself

- **Starting takes two steps.** With one, a start that reached a minority lets a peer evolve, lose its disk, hear "waiting" from
  the majority and report `new`.
- **"This boot saw the run waiting" does not prove a first start.** Nine of ten disks were wiped, the nine said `new`, the tenth
  returned, and the run went on. We first compared the run's age with the boot's, then also looked for the peer's own done
  report; random scenarios defeated each. Now the starter tells everyone a random id first, and only a boot that was told the
  id of the start that took effect may say `new`.
- **A ring that looks as if it were waiting may not say that the archive is empty.** The independent check read 404 for 20 s
  from nine wiped peers while the tenth held the best. It is now a 503 until every peer has answered.
- **Voting again after a power cut without the last tenth has a price.** The independent check split ten peers six to four, set
  a record on the six, cut the power, brought five of them back from old copies and kept the sixth away. The nine showed an
  older best. Only five disks were lost, which is not a majority. An old copy of the same boot cannot be told from a good disk,
  and the four hold no evidence if they were simply down. The only full cure is to wait for every peer, which makes the best
  unreadable after any power cut that one machine in 600 does not survive. We kept the rule and made it stricter where loss *can*
  be seen (empty disks, and boots that the disk does not know). The guarantees now say that an absent peer counts as a lost disk.

  Two narrower cures were thought through and not built. Reads could be refused after such a recovery until each absent peer has been
  heard from or retired, while finishing and steering go on. That keeps the promise whole, and costs one operator's command after a
  power cut. Or a value could be shown only once a majority *and a tenth* have synced it, but then seven peers of twelve could show no
  new record. The first is the one to build.
