# Small leaders fill the uplink, and the copies of the islands fall behind

**Found by** a model that had not written the code, on real peers. It is open.

**How it showed.** Five peers made about 600 results of 100 bytes a second (slept), in a search that kept improving. After 15 s one peer's uplink was narrowed to 0.8 Mbit/s, and 38 s or more later it lost its disk.

| Search | How much older its state was than its last evaluation |
|---|---|
| One that keeps improving | 12 s, 17 s and 25 s |
| The same on 0.3.0 | 36 s |
| One that does not improve | 0.4 s |

P2 allows 15 s. The start says `recovered`, and names the state's time. At 2 Mbit/s the copy stayed current, but the peer evaluated nothing in the last 20 s (one run).

**Likely cause.** This is from reading the code, and was not traced. Small leaders are sent without credit, and their owner passes on those of other peers however much it slows down itself. Offers of the islands then time out.
A holder that has not answered is no longer waited for, since it may be cut off (P7). In all three runs the peer all but paused, and then went on.

**Test.** `tests/known_issues/test_narrow_links.py`, which is expected to fail.
