# A paused peer whose id had moved woke and called an old `top` exact

**Found by** the black-box scenario `id-moved-from-a-paused-peer`, in 1 of 4 runs. A model that tested the core under load gave the lead.

**How it showed.** In the half second between waking and exiting, the old process called 44 ranks of a 14 s old list exact.

**Cause.** That run was never traced. Reading gave two ways to it. A poll's outcome names peers that have its index, and a peer that is behind pulls from one. The new process agreed under the same id,
so the old one could pull from itself, and then take the outcome for its own old index. And the age of a list came from a loop that reads its clock only once a turn.

**Fix.** A peer never pulls from itself, and the age is told by [the ring's clock](../ring-clock.md).

**Test.** `test_a_poll_that_a_peers_twin_agreed_with_does_not_vouch_for_that_peers_index` in `tests/peer/test_old_answers.py`.

**Cost.** One more pull, when a peer's index has moved on since it agreed.
