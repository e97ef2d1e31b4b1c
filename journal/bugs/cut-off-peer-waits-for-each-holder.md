# A peer that was cut off while it fetched its islands idled for 25 s

**Found by** a model that checked records of clients' requests.

**How it showed.** A wiped peer was cut off during its restart, and evaluated nothing for about 25 s.

**Cause.** It asked each holder in turn, and waited for each pull to time out.

**Fix.** A pull is given up once its holder is down and mute. What has arrived is kept for the next try.

**Test.** `tests/peer/test_cut_off_while_fetching.py`.

**Cost.** None.
