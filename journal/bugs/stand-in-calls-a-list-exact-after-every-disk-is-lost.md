# A newcomer that stood in called a list exact, after every disk was lost

**Found by** the simulator, with seed 107000382, soon after `recover` had learnt to work at a peer that is no member.

**How it showed.** All members were gone, and `recover` ran at a newcomer with an empty disk. At the finish `top` had 95 results, called 100 ranks exact, and lacked the leaders of the old ring.

**Cause.** A list counts as short of forgotten leaders only if the floor says how many there were. The old ring had not filled its leaderboard, so it had no floor, and no disk with its index was left.

**Fix.** A peer that stands in without an index takes the leaderboard to have been full. No rank is exact until it is so again, as after any loss of most disks. The checker now knows that a stand-in's disk, and that of the member, count as lost.

**Test.** The scenario `elastic-107000382`, which fails with the new checker and the old peer.

**Cost.** If such a run never has `archive.size` results, it calls no rank exact.
