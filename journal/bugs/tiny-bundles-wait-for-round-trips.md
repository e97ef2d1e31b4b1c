# Tiny bundles waited for each other's round trips

**Found by** simulated campaigns: seed 441002203, and five of the [14 that failed after 0.4.0](../open-failures.md#after-040).

**How it showed.** In a ring without faults, `front` and `niches` said that they were incomplete until 12 to 33 s after the start. The whole ring copied about 45 results a second.

**Cause.** A fetch takes three round trips, whatever its size. A peer ran six at a time and served eight, which suits bundles that fill the link. These had 3 bytes to 8 KB, so with round trips of 60 ms a peer fetched about 30 a second, and elites queued for their copies.

**Fix.** A bundle under 128 KB counts as that share of a turn, and as at least 0.3. So a peer fetches up to 20 and serves up to 27, with no more bytes under way than before.

We did not send such bundles within the write itself, which would save more. That is a second way for bytes to move, with its own failures.

**Test.** `tests/peer/test_queued_fetches.py`. All six seeds pass with this change, and five of them were seen to fail on the code just before it.

**Cost.** Up to 14 more fetches and 19 more senders at once, each with its connection and thread. A ring that makes elites over three times as fast would again have incomplete lists, and say so.
