# Retiring a lost zone

The standing order acted only while three quarters of the voters were up. With three zones it therefore never retired a lost one. At 2,016 peers the median `best` went from 72 to 385 ms until that was done by hand.

## The rule

A zone has *fallen* if most of its members are absent. One fallen zone is left out of the count of three quarters, and a majority of all is still needed. It is retired once most of it is overdue, so that it goes in one step.
The config that removes most of a zone names it. While it does, nobody is retired from another fallen zone.

| Option | Verdict |
|---|---|
| Lower the margin to a bare majority | Each split could halve the ring |
| Count a zone as fallen only if all of it is absent | One survivor, or one newcomer there, would stop the order |
| Hold every retirement while a zone is lost | One ordinary death would then hold up the finish, with nobody on call |
| Keep each other zone above half of its former size | The same, once half of the machines have left with notice |
| **Hold only other zones that have fallen** | Chosen. Its price is below |

The name goes when over half of the zone's number vote there again, when the ring has its former size, or when the order is given again. That needed no new command.

## Where the decision is made

An ordinary retirement goes into the run state, which needs no consensus, so it also ends the wait after a power cut. For zones that is too weak, since two run states merge into their union.
In the simulator, we cut a peer off 0.3 ms before it wrote "retire zone 4", and healed zone 4 at that moment. The others retired that peer's zone. It came back with its order, and the ring was down to three zones of five.

| Design | That schedule | A zone is lost, and the rest are requeued |
|---|---|---|
| Run state only | Two zones retired | Retired |
| Consensus only | One | Not run. By reasoning never, since voters catch up only when the absent are retired, and consensus needs them caught up |
| Consensus if a majority has caught up, else the run state | Two, if half of the peers have just restarted | Retired |
| **The same, and a peer that finds itself retired drops the retirements that it carries** | One | Retired |

A wrong guess: the run state would be needed only after a power cut, so the plain three quarters would do for it (commit "Let the standing order retire one lost zone, and no second until it is replaced").
But with 4 of 12 lost, one more dead and one restarted, only 6 had caught up, and the order never fired.

## Checks

- `tests/peer/test_lost_zones.py` walks every state that the rule can reach from five small rings, under every count of absent and overdue members. Without the hold, it fails.
- 120 simulated splits that move from one zone to another, at steps of 0.1 s around the first retirement, with a stop asked for meanwhile: never fewer than four zones of five, and one finish each. These did not find the race above, whose window is one round trip.
- A third of 300 simulated peers, with 6% crashing a minute, was retired 4.0 s after the order's time. With 9 real processes that slept, `status` showed it 2.2 s after.

## What is left

- Splits that never heal, and each take at most half of a zone, can wear a second zone down to one member. They look like ordinary deaths, and each needs three quarters of the voters.
- By reasoning only: while no majority has caught up, a peer could write an order that nobody hears of, and return after another zone has been retired without being retired itself. The zone that it named would be retired too, and would rejoin if it is up.
  Dropping such orders at every peer would close that, but could also drop an operator's acknowledged `retire`.
