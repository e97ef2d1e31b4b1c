# A wiped peer behind a poor link said `lost`, with all its holders up

**Found by** a model that checked a record of clients' requests.

**How it showed.** With 20 MB of islands, and 20% loss or a link of 5 Mbit/s, the peer idled for 64 to 79 s. It then said that no copy was found, and began again. The copy was merged only once the link was mended.

**Cause.** One batch that timed out threw away all that had arrived, and repair and three other peers' copies shared the link. The wait of 60 s counted from the first try.

**Fix.** What has arrived is kept, and the wait counts from the last batch that did. Meanwhile the peer fetches no copies for others.

**Test.** `tests/peer/test_slow_restore.py`, in which one batch in four arrives.

**Cost.** A peer waits for as long as its copy keeps arriving, and evaluates nothing meanwhile. Its predecessors' islands lack one copy for that long.

**Tried and failed.** With only the first two changes it said nothing wrong, but at 5 Mbit/s it was still idle after 150 s, behind 60 MB of others' islands.
