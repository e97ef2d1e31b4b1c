# A smaller side idled after a bad network

**Found by** seed 8830074: a peer finished no evaluation for 14 s, where P7 allows 10. The seed passed again once timing had shifted, so we staged its kind: 15% loss and delays of up to 5 s, and then a partition. That failed on 4 of 8 seeds.

**Cause.** Such a network teaches a peer to try each call more often, and to add up to 4 s to each try. It then takes over 20 s to give up on a peer that is cut off. Two things waited for that:

- A peer pauses while a healthy holder's copy of its islands or history falls behind. A holder counted as healthy until an offer to it had failed.
- A claim was granted by doubt only after all its tries at every replica.

Our first guesses were the budget's shares and a full outbox. A probe also cleared the copies, wrongly: it read the simulator's clock, and not the peer's.

**Fix.** A holder that has answered nothing for 6 s causes no pause. A claim that is 5 s old is granted if an evaluator is idle.

| Code | Seeds that breach P7 | Longest pause, from 11 s after the cut |
|---|---|---|
| Before | 4 of 8 | 14.2 s |
| Mute holders only | 2 of 12 | 8.2 s |
| Both | 0 of 18 | 4.2 s |

All are simulated. A holder on the peer's own side that answers, and is behind because of the bad network, still makes it pause. That keeps P2.

**Test.** `tests/peer/test_cut_in_a_bad_network.py`.

## A holder on the same side

One more byte in the saved state shifted the timing, and the test's first seed then showed another cause. The peer waited 12 s for a holder on its own side, whose copy was late because packets were lost. It still believed that it had a majority.
Making less does not help such a copy. So while packets are being lost, a peer that waits for its copies begins one evaluation 2 s after its last.

Of that scenario's first 200 seeds, 1 and 178 failed before. Seed 178 still did.

## Moderate loss

In seed 178 that rule was off for most of the pause. It went by whether a single try is doubled, which takes a loss of 30% of the calls, and 15% of the packets is 28% of the calls. It now holds from a loss of 16%.
It also needs a datagram that was over a second late, since [a full link](small-leaders-fill-the-uplink.md) causes timeouts too, and there the pause must hold.

| Longest pause after the cut, seeds 0 to 199 | Before | After |
|---|---|---|
| 10 s or more | 2 | 0 |
| The worst | 12 s | Under 9 s |

With 40% loss and delays of up to 0.5 s, the worst of 60 seeds was under 8 s. The margin is small: the rule waits 2 s, and the child's claim up to 5 s.
