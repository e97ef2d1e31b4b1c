# On a narrow link, fetches of large weights began again for ever

**Found by** a model that tested recent fixes on real peers. Release 0.4.0 has it too.

**How it showed.** A peer with an uplink of 4 to 12 Mbit/s had the last copies of entries that needed 8 to 12 s of it. The link was full for 45 s, and hardly a file arrived. When that peer was lost, so were 6 to 9 acknowledged entries (P1).

**Cause.** Two borrowers want 12 turns, and a lender gives 8. A fetch went to the end of the queue after 4 s, but only whole chunks of 1 MiB outlast a turn. The delays of requests also shuffled fetches that had begun together.
The simulator keeps every byte of a fetch, and so never showed it.

**Fix.** A fetch goes to the end only once 1.6 MB have come. Until then, only one whose deadline is about a second earlier takes its turn.

**Test.** `tests/peer/test_short_turns.py`. On real peers, nothing was lost at 4 or 10 Mbit/s.

**Cost.** Below about 26 Mbit/s, a fetch may wait longer for its turn, even a more urgent one.
