# A read timed out at a majority that was well, because its hubs were on poor links

**Found by** the simulator, in seed 42502938.

**How it showed.** Six of 13 peers sent with 10% loss and about 0.7 s of delay. A `top` at one of the other seven got no answer in 10 s.

**Cause.** The slack follows the median round trip, so poor links to half of the others raise it to about 3 s, as an overload would. A reader asked the next hub only after four times the slack. Both hubs were among the six,
so it waited out one and then the other, and never came to ask the majority itself.

**Fix.** A reader whose own loop does not lag, and that has quick answers from some peers, adds about 1 s at most for slack. So in a ring of up to 32 it does the read itself after 2.2 s.

**Test.** `tests/peer/test_slow_minority.py`. With that one fault on 16 simulated seeds, the slowest read at the seven took 10 s in 5 runs before. After the fix it took 4.5 to 8.0 s.

**Cost.** Up to three reads in place of one, in a small ring whose slack is over 0.25 s.

## In a ring of over 32

**Found by** a model that tried the same fault on larger simulated rings. There, readers do not poll in a hub's place, since all doing so at once would swamp the ring.

**How it showed.** With 45% of 48 peers on such links, two hubs among them, reads at the others timed out in 3 of 4 seeds. With 30%, they did in 1 of 3.

**Cause.** There were three. A reader stopped at two hubs that answered its ping, however slowly. A hub that was well spaced its rounds by the slack, and its relays waited twice the slack for peers that the quorum did not need.
And `top` waited without a limit for a hub's poll of the leaders.

**Fix.** A peer also keeps its quickest recent round trip. An answer that takes 0.25 s more than four times that has come over a poor link, unless the peer itself is overloaded. The pauses in a read are held to that time, but for the last
wave of a poll. A reader goes on asking until it has two hubs that are not on poor links. Before the finish, `top` waits 2.5 s for a poll, and then calls no rank exact.

**Test.** `tests/peer/test_poor_links_in_a_large_ring.py`. With 45% of 130 simulated peers on such links, all 495 reads at the others were answered in 4 seeds. The slowest took 6.9 s, where the first six hubs were all poor.

**Cost.** While the usual hub is on a poor link, up to 12 hubs do the work of one. `top` still calls no rank exact while a peer that is up answers every poll too late.

**Tried and failed.** Each part alone left timeouts at 130 peers. Asking first the hubs that were not known to be poor did too, since a peer remembers only 16 round trips. A slack from the quickest quarter of the round trips was
rejected on paper: a ring on three distant sites needs the timeouts that the median gives.
