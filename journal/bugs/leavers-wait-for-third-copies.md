# Leavers missed their notice while their heirs fetched third copies

**Found by** [the wave on real machines](../release-on-many-machines.md#the-wave), and by random simulations (seeds 440200583 and 440700209).

**How it showed.** Most of a wave exited as members, having "too little time to hand over" islands.
It was staged with 24 simulated peers in two zones 2 ms apart, of which two are wide. Links of 2 MB/s stand for the real heirs' full event loops, and half get 9.8 s.

**Cause.** A trace of each copy showed five things.

1. A leaver waited until its own state, and each that it held, had three copies. All those copies ran at once and shared the heirs' links, so none was whole until nearly all were.
2. A passed-on copy had nearly the lowest priority at its sender. One took 9.6 s, where others took 2.
3. A leaver counted only the holders of the present config. A join thus undid its work.
4. A leaver adopted the state of each peer that left before it, and then had to hand over its own again.
5. A state's bundles came two at a time, each after three round trips. At 1.6 MB and 40 ms, that is a fifth of the link.

**Fix.** `peer/island_replication/precedence.py` has the rule.

- A leaver marks the copies that give a state two holders that stay, in two zones. An heir lets other new copies wait for those, up to 30 s each. Changes to a copy never wait (P2).
- A leaver still waits for three copies until the last quarter of its time. From then on two in two zones are enough, so that any one disk or zone can be lost (P9). Archive entries always need all their copies (P1), and so does everything in a drain.
- For a peer with notice, an owner that stays is one of those copies. That at first held in a drain too, which thus left two holders where it had left three. `tests/peer/test_holders_after_a_drain.py` demands the third.
- Earlier holders that stay count, a leaver's passed-on copies go as first copies, and it does not adopt the state of a process that it saw leave.
- A leaver offers its other copies only after the urgent ones, whose bundles also come from the owner and from other leavers. Without those two, a shift of timing failed two of the four tests.
- Up to six small bundles of a state come at once.

| Simulated: leavers that left, of 12 | Seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Before | 9 | 2 | 7 | 3 |
| With causes 1, 3 and 5 removed | 9 | 9 | 12 | 12 |
| With all five | 12 | 12 | 12 | 12 |

Letting owners that stay mark their copies too failed. Newcomers' copies then competed with the leavers', and neither peer of seed 440200583 left.

**Test.** `tests/peer/test_notice_on_full_links.py`. The fix has not run on real machines.

**Cost.** After a wave that fills the links, a state can have two copies until its owner, or the peers that adopt it, have made more. The leaver gives up at most the last quarter of its time to copy.
An owner whose third copy waits for over 10 s pauses its evaluations.

**What is left.** [Weights of 100 MB](../heavy-waves.md#what-was-left-then) still miss the notice.

**Later.** [A change of design](../leaving-with-two-copies.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
