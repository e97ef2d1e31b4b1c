# One lost datagram could use up a peer's notice

**Found by** an existing test, when a change elsewhere moved its timing. It had passed by its seed: 9 of the first 10 failed.

**How it showed.** With tiny entries, and the first reply to each peer's pull lost, leaving took 5 to 10 s or failed, where it takes under 2 s. Simulated.

**Cause.** A pull whose reply may be a datagram is retried quickly. But its size was judged by the labels, which charge at least 4,096 bytes, so five tiny entries passed for a large pull and got one try of 9 s.

**Fix.** A pull of entries that all have the least charge gets as many tries as its largest possible size has time for.

**Test.** `test_a_lost_reply_to_a_small_pull_keeps_nobody_from_leaving` in `tests/peer/test_notice.py`, now on four seeds.

**Cost.** Below about 35 kB a second, such a reply may be sent more than once.
