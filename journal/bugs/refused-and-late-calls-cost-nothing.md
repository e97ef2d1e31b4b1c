# Refused results and late calls cost nothing

**Found by** a model that tested the clients.

**How it showed.** With `Result(nan, cost=1)`, over 200 were spent of a `stop.cost` of 100. With half of the calls outlasting `timeout_s`, 122 were spent of 60.

**Cause.** A result's cost was read after all that can refuse it. A call that timed out was dropped with its cost.

**Fix.** The cost is read first, and goes with the refusal. A call that times out counts at the price of recent calls.

**Test.** `tests/host/test_paid_calls.py`.

**Why a price.** A late answer could be awaited for its true cost, but a coroutine is cancelled and a thread may never end, while the provider bills both. So the budget needs a price in any case. The sum is exact only if calls cost the same, and a call that times out before any has been answered still counts 0.
