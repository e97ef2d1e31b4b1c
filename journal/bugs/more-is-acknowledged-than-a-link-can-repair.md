# More was acknowledged than a link could copy again in 30 s

**Found by** a model that audited the exceptions to the guarantees.

**How it showed.** In the simulator, a ring on links of 0.2 MB/s acknowledged 12 MB in one segment, which its last holder needs 60 s to send. A ring of three also acknowledged submits with two copies while its third member was still leaving.

**Cause.** Only the disks' room limited acknowledgements, and a member stopped counting as soon as it began to leave.

**Fix.** A holder reserves room for a submit, and pins leaders, only while its link sends the pinned bytes of all its segments in 25 s. It measures that with padding (`archive/link.py`), and trusts the result for five minutes, up to twice the size that it measured for. Submits and promotions also wait while members that are up are leaving, if too few stay.

The speed of ordinary copies was rejected as the only measure, by reading. Small batches wait for round trips, so it would refuse submits on quick links.

The first fix counted one segment. A model that tested the core then had 309 entries acknowledged, which took a link 62 s, since the last peer of three has the last copy of three segments.
With all three counted, one run still acknowledged 448. The first probe of 41 KB can pass within the burst that a rate limiter allows, and once showed 4.8 MB/s on a link of 0.5 MB/s. Hence the limit of twice the size.
As more peers now measure, a probe also sends nothing more once it is late, and more than its size only to a receiver that has overtaken another. After one that was too low, only a submit has it repeated within 24 s.
On a slow disk, a promotion waits up to half a second for a probe. Refusing it meanwhile took a finish on slow disks over 30 s, on two seeds of three. Waiting on every disk took one seed of five from 47 evaluations to 40 in `test_narrow_uplinks.py`, which was not traced.

A further tester had 611 acknowledged, since a neighbour behind the same uplink answered the probes. They now go to the peers that share least with the sender, and one receiver of three cannot pass a probe alone.
The next tester had 258 acknowledged and lost 157, since quick loans to a neighbour stood in for a probe. That shortcut is removed.

Concurrent submits of 2 MB got past a slow link with a deep queue. The holder refused them, but its answers came late and were passed over. Waiting 3 s for them failed, in d97d4570: two real runs acknowledged 24 and 52 s of the link.
Now a result of over 256 KB needs an answer from every holder that is believed up. Five real runs of three peers, with one link of 4 or 8 Mbit/s, acknowledged 20 to 24 s of it, against 8, 22, 40, 44 and 68 s before. Without the limit, both versions acknowledged 99 submits.

A holder's first 3 MB were not measured at first. Measuring from 1 MB on, with a second's worth, made three peers on links of 1 Mbit/s send 2.9 MB of padding in a minute, against their test's limit of 1.1 MB.
Now a probe has at least 120 KB, and as much more time as that takes. So one probe of a sound link lasts up to 6 MB.

**Test.** `tests/peer/test_repairable_acknowledgements.py`.

**Cost.** A full archive needs three times the speed that one segment would. Once a holder has over 1 MB, it sends a 25th of that, and at least 120 KB, every five minutes, whenever that has doubled, and every few seconds while its link is too slow. Submits are then refused with 503.
A large submit waits until a dead holder is found out, and is refused after 15 s at a peer that cannot reach a live one.

**What is left.** The first megabyte of a holder is not measured, which is too much for a link below 0.27 Mbit/s (`tests/known_issues/test_unmeasured_links.py`). A small submit still passes over a silent holder, so that a crash does not delay it.
Peers that share an uplink each count on all of it, and two near peers can still pass a probe if no zone names their site. Dividing the speed among the peers of a machine or zone was rejected by reading: nothing says which of them share a link, so sound rings would refuse submits. A finish archives every leader, whatever the link. Holding that back would add no copy, and would keep the run from ending. A link can also slow down later, and a segment grows when the ring shrinks. A submit that is already on its way when members begin to leave is logged as archived with fewer copies, though its answer waits.

**Later.** [A change of design](../measuring-links-together.md) took up what this page leaves open, and its tests have left `tests/known_issues`.
