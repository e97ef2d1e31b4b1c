# Finishing by token

## The problem

The run must end only after every peer has reported done, must really end while peers keep crashing, and must never be
ended by the smaller side of a split. With 17 of 600 peers down at any time, the chance that all are up at once is about
2 in 10^8, so no rule may need that. The published designs below were weighed from the first design's notes.

## Designs weighed

| Design | Why ours differs |
|---|---|
| Dijkstra's EWD840, Safra's counters | They detect that no message is in flight, assuming that none is lost. One lost message blocks for ever, and a counter reset by a restart can end the run early. |
| Fault-tolerant Safra | It assumes that crashed peers never return and that the detector is perfect. Each side of a split would write the other off. |
| Misra's two tokens | Losing both is fatal, and it needs an intact ring. |
| Totem (Corosync) | We took numbered tokens and resending by the last sender. Its timeout grows with the ring, to 392 s at 600, and a loss re-forms the whole ring. |

Termination detection with crash and recovery cannot be solved in general, so we changed the problem. *Done* is durable and
final, and is reported only once every result has been acknowledged. A migrant never wakes a peer. Nothing is left in
flight to count, and the set of done peers only grows.

## Where it departs from the first design

- **Done reports travel by ballot, not on the token.** The first design broadcast each report, which is 360,000 messages
  when 600 peers stop together. The holder already had to send a pulse; it now holds a ballot too, and done reports
  merge by OR on the way back. Finishing then takes one pulse, whatever the length of a lap.
- **Watchers send no messages.** Instead of "the token has advanced" notices, a peer resends the token when the peer that it
  passed it to goes down. That makes duplicates, so they must die. Counting *hops* fails: a copy that skips fewer dead peers
  counts more hops at the same place, and both copies could circle for ever. Counting *ring positions travelled* gives
  all copies one coordinate, and the one behind dies at the first peer that has seen the other.
- **A peer's row does not ride its heartbeats.** A peer that the token has not visited for three laps swaps ledgers with a
  random peer. That covers the bad link at no cost when all is well.

## What failed

- The first run never finished: the loop that waits for done rang its own bell, and spun without yielding.
- A peer that merged a fork after it had stopped inherited waiting children that nothing took up, and so was never done
  (random scenarios 260 and 516), or was done but busy for ever (372). Absorbing a state now always feeds the breeder.
- A healthy ring logged `token_replaced` 4.5 s after its start, because the first token came from the timer. The peer that
  starts the run now makes it.
