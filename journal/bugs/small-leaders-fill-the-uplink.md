# Small leaders filled the uplink, and the copies of the islands fell behind

**Found by** a model that had not written the code, on real peers.

**How it showed.** Five peers made about 600 results of 100 bytes a second (slept), in a search that kept improving. After 15 s one peer's uplink was narrowed to 0.8 Mbit/s, and 38 s or more later it lost its disk.

| Search | How much older its state was than its last evaluation |
|---|---|
| One that keeps improving | 12 s, 17 s and 25 s |
| The same on 0.3.0 | 36 s |
| One that does not improve | 0.4 s |

P2 allows 15 s. The start says `recovered`, and names the state's time. At 2 Mbit/s the copy stayed current, but the peer evaluated nothing in the last 20 s (one run).

**Cause.** The guess was that small leaders, which need no credit, filled the link. A trace of a simulated uplink of 20 KB/s by kind of message showed hardly any.

1. Deltas and the polls' lists of leaders began a queue. Retries then fed it: an offer of 11 KB was sent again every 0.6 s while it still waited. The slack goes by the median of all round trips, and datagrams pass the queue. After 30 s the queue was 110 s long.
2. Each holder whose offer had timed out counted as silent, and was no longer waited for (P7). The peer then evaluated flat out.
3. The timeouts passed for lost packets. On real peers, the [rule for bad networks](smaller-side-idles-after-a-bad-network.md#a-holder-on-the-same-side) therefore began an evaluation every 2 s during a pause.

**Fix.** The timeout of a request that needs a stream follows the last round trip of such a request. If that took over 3 s and no datagram did, the link is *full*. The peer then begins nothing unless some copy is under 6 s old, or all holders are mute.
The rule for bad networks now needs late datagrams as well as lost ones.

**Steps.** Simulated, with five peers of 20 results a second. The figure is the newest copy's greatest age, in seconds, while the peer evaluated.

| Design | 20 KB/s | 40 KB/s |
|---|---|---|
| Before | 41 to 42 (4 seeds) | 15 and growing, after 30 s (3 seeds) |
| Only the pause, after any late answer | 21 to 22 after 30 s, by the third cause (3 seeds) | 34. The queue never drained (1 seed) |
| Only longer timeouts, measured for each peer | 12 to 23 after 30 s (3 seeds) | 13 to 20 (3 seeds) |
| The same, by the least of the last three round trips to any peer | 9 to 33 (4 seeds) | 8 (4 seeds) |
| **Both, by the last round trip** | 7 (16 seeds) | 7. The queue drains, and the peer goes on (4 seeds) |

Telling large requests by their body alone failed on 3 of 8 seeds. One that only its envelope made too large passed for a late datagram.

On five real peers of about 20 results a second (slept, at a load of 3 to 7 a core), `tc` narrowed one uplink, and 50 s later that peer lost its disk. This is how much older its state was than its last evaluation:

| Link | Before | After |
|---|---|---|
| 0.8 Mbit/s | 44 s (one run) | It had every result (three runs) |
| 0.4 Mbit/s | 48 s (one run) | 12 s, 16 s and 17 s |

**Tests.** `tests/peer/test_narrow_uplinks.py`.

**Cost.** Such a peer idles. In the real runs it evaluated next to nothing for the last 20 to 40 s of the 50, even where its copies had caught up. That was not traced.

## Lists of leaders give way

At 0.4 Mbit/s P2 was still missed. A full link showed only once an answer was 3 s late, and replies with lists of leaders, which need no credit, kept it full after the peer had paused.

The link is now *reserved* once large requests take 0.5 s longer than a prompt answer, an offer has been under way for a second, and no copy is current. The peer then withdraws what has not begun, and refuses large replies to polls and pulls of leaders.
These are the newest copy's greatest ages in 60 s at 20 KB/s, simulated on eight seeds. It was not run on real peers.

| Design | Greatest ages | Seconds with an evaluation |
|---|---|---|
| Before | 40 to 47 s | 9 to 11 |
| Reserved after a queue of 1 s, once results have waited for 3.5 s | 12 to 21 s | 6 to 20 |
| **As above** | 7 to 9 s | 15 to 23 |

The test is in `tests/peer/test_narrow_links.py`. While a link is reserved, `top` may call fewer ranks exact.
