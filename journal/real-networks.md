# Addresses that change, NAT, and blocked UDP

**Problem.** Three faults of ordinary networks were silent in 0.5.0, in tests with network namespaces.

| Fault | What happened |
|---|---|
| A machine's address changed | Its peer stayed bound to the old one, and evaluated alone. The finish waited for it |
| A machine was behind NAT | It said "Looking for a ring to join" for ever |
| UDP was blocked | Every peer was alone |

## A changed address

A peer already resumed at any address, so only the launcher was at fault. Every 2 s it now tries to bind its address, and restarts its peers if it has another (`launch/own_address.py`). The ring was whole again within 10 s of the change of a name's address.

- A name is looked up again as soon as its address has gone. Looking it up all the time would cost a name server 300 questions a second for 600 machines.
- A plain address that has been gone for 10 s is replaced by the one from which the machine reaches the ring. The launcher returns to the given one when that is back. It never moves from a private address to a public one, since a cluster's own network may only be down.
- The same look at the routing table made `--host` optional. That also covers a machine that reboots with another lease.
- A peer with `--leave-on-exit` is killed, since it takes any other signal for notice. That costs the evaluations in flight.

Rebinding the sockets within the peer would keep those evaluations. But its address is in its row, its envelopes, its HTTP server and its seat, and a restart is a path that is already well tested.

## Being told

A peer asks up to three members on other machines to dial it back (`host/network/reach.py`). They report to wherever the datagram came from, which passes NAT.

| Outcome, in two rounds of 4 s | It is told |
|---|---|
| A report of a failed dial, which saw another source address | It is behind NAT |
| A report of a failed dial | Its port is closed |
| No report, but its own TCP connection is taken | UDP is blocked |

A paused process also takes connections and answers no datagram. So the warning says that, and nothing but the warning depends on it. Machines of one ring ask once as they start, and again only while every member elsewhere seems to be down.

The first draft asked again when no datagram had come from another machine. That put a line on the path of every datagram, and missed UDP that is blocked only on the way out.

**Not done.** Such a machine still cannot take part, as that needs relays. The ring does not show it in `status`, since it never became a member. A member whose TCP port is closed later is named by `status`, as before, and not by this.

## A warning that only newcomers got

A member asked to be dialled back again once every row of another machine said "down". But a peer declares another down only on a third one's testimony, and one whose UDP is blocked gets none. So in a ring of five it was never told, while the test passed: it blocked UDP before the first probe had got through. It now goes by the members that it reaches. That was not enough where only outgoing datagrams are dropped, as the peer then still takes all others to be up. So it also asks again whenever it has had to refute being down.
