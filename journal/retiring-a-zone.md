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

### The rule as built

- Members that have joined a zone since it fell do not count in deciding whether most of it is down.
- While a lost zone is named, single peers are still retired from zones that are mostly up. They go on counting as down until their zone has replaced them, so small partitions cannot remove a zone piece by piece.
- In a ring of four or more, a peer that is alone in its zone is treated as a machine and not as a zone, unless the order has retired others there.

## Where the decision is made

An ordinary retirement goes into the run state, which needs no consensus, so it also ends the wait after a power cut. For zones that is too weak, since two run states merge into their union.
In the simulator, we cut a peer off 0.3 ms before it wrote "retire zone 4", and healed zone 4 at that moment. The others retired that peer's zone. It came back with its order, and the ring was down to three zones of five.

| Design | That schedule | A zone is lost, and the rest are requeued |
|---|---|---|
| Run state only | Two zones retired | Retired |
| Consensus only | One | Not run. By reasoning never, since voters catch up only when the absent are retired, and consensus needs them caught up |
| Consensus if a majority has caught up, else the run state | Two, if half of the peers have just restarted | Retired |
| The same, and a peer that finds itself retired drops the retirements that it carries | One, but [see below](#three-faults-that-were-left) | Retired |
| **The same, with an order that replaces any earlier one** | One | Retired |

A wrong guess: the run state would be needed only after a power cut, so the plain three quarters would do for it (commit "Let the standing order retire one lost zone, and no second until it is replaced").
But with 4 of 12 lost, one more dead and one restarted, only 6 had caught up, and the order never fired.

## Checks

- `tests/peer/test_lost_zones.py` walks every state that the rule can reach from five small rings, under every count of absent and overdue members. Without the hold, it fails.
- 120 simulated splits that move from one zone to another, at steps of 0.1 s around the first retirement, with a stop asked for meanwhile: never fewer than four zones of five, and one finish each. These did not find the race above, whose window is one round trip.
- A third of 300 simulated peers, with 6% crashing a minute, was retired 4.0 s after the order's time. With 9 real processes that slept, `status` showed it 2.2 s after.

## Three faults that were left

**An order that nobody heard.** Dropping only the retirements of a retired peer was not enough. We had reasoned that its order could still add a zone if that peer came back in time, and a staged run then retired 6, 7, 8 and 9, two zones of five.

| Option | Verdict |
|---|---|
| Drop all retirements from the run state when a zone is named | It could drop an operator's acknowledged `retire`, and two orders of one epoch still add up |
| Keep the standing order's apart, and let the larger win | Not built. An old order for a zone that is back would win, and the ring would wait for the zone that is gone |
| **Keep them apart, let the later win, and let them lapse with the epoch** | Chosen. Each order alone obeys the rule, so no merge breaks it |

A peer that only such an order names goes on working until a config removes it, since being done could not be taken back.
The staging showed a second fault. If the zone that was named came back before the ring had recovered, its order held up that of a zone which was really gone, and the ring waited for an operator. A new order now leaves out those who are back.

**Wear.** Splits that never heal, and each take at most half of a zone, could wear every zone down to one member. The config now counts, by zone, the members that were retired and not replaced there, and they count as absent.
Members that leave with notice are not counted, which was the objection to keeping each zone above half of its size. The price: a ring that loses over half of two zones, one death at a time and with no replacements, needs an operator.

**Lone machines.** Under Slurm a node that is alone on its switch is a zone. A test killed two such nodes of ten, 25 s apart, and the second was never retired. Such a zone now counts only in a ring of under four, where its loss needs the exemption.
To name a zone only if retiring it needed the exemption was the first idea. With five or more zones none does, so splits could have taken one after another. The count of wear tells a lone machine from the last of a zone.

The walk over all states now demands that no second zone falls below half of its first size.
