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
- **"This boot saw the run waiting" does not prove a first start**, and **voting again without the last tenth can lower the best.**
  Both have one cause and one cure: see [sure peers](sure-peers.md).
