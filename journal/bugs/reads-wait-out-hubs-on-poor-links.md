# A read timed out at a majority that was well, because its hubs were on poor links

**Found by** the simulator, in seed 42502938.

**How it showed.** Six of 13 peers sent with 10% loss and about 0.7 s of delay. A `top` at one of the other seven got no answer in 10 s.

**Cause.** The slack follows the median round trip, so poor links to half of the others raise it to about 3 s, as an overload would. A reader asked the next hub only after four times the slack. Both hubs were among the six,
so it waited out one and then the other, and never came to ask the majority itself.

**Fix.** In a ring of up to 32, a reader whose own loop does not lag adds at most 1 s for slack. So it does the read itself after 2.2 s.

**Test.** `tests/peer/test_slow_minority.py`. With that one fault on 16 simulated seeds, the slowest read at the seven took 10 s in 5 runs before. After the fix it took 4.5 to 8.0 s.

**Cost.** Up to three reads in place of one, in a small ring whose slack is over 0.25 s. A larger ring is as before: its readers never poll by themselves, since all doing so at once would swamp it.
