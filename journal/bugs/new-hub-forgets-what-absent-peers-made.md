# A newcomer shared out again what absent peers had spent of the budget

**Found by** a campaign of random scenarios (seed 42025143, `--elastic`, on `35cc440`).

**How it showed** In simulation, a peer began evaluation 125 of a budget of 101.

**Cause** Two members were down, and had made 37 and 19 evaluations. A newcomer became the hub for shares in the moment that it joined. Its progress table was still empty, so it
counted 0 for both, and shared out 58 where 2 were left. A hub that has come back has old rows, and can do the same.

**Fix** If members are absent, a hub that lacks their rows, or has not heard from the ring since its start, first exchanges tables with two peers that have just answered.

**Test** `tests/peer/test_budget_with_absent_peers.py`.

**Cost** One more round trip for such a sharing.
