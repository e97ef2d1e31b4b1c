# Upgrades, and a token on loopback

## What is pinned

The first sample pinned the fields of every struct, messages included. That made each change of the wire edit a test, and protected
nothing: peers of different releases refuse each other. Now only what a database holds is pinned. The sample of format 2 is a ring of four,
three killed and one stopped with an outbox, and the expected answers are those that the same commit gave on reopening it. Two of those
answers differed between runs, as the first island takes migrants and delivered results are promoted even at rest. They are checked by size,
and against the rows on disk.

## Edits of a run file

`launch` keeps a copy of the run file. It refused some differences, applied one, warned of one and ignored the rest. Now one list says which
settings peers need not agree on. Those are copied, and every other difference is refused. Stop rules could have been applied, as `run`
does. But each machine has its own file, and a stale one would undo the others at its next boot.

0.2.0's files lack `islands.founders`, and the search file and the run file gave it different defaults. They share one now. It also left
the terms of the handshake, since the changelog tells users to change it.

## The token

Loopback was taken for private, but a port is not: after a ring stops, any process may have it. Checking the peer's lock first would have
covered `--dir` alone. A challenge by HMAC would have been a second protocol, which a relay to a live peer defeats. The peers already served
TLS on that port, so the client's choice was deleted. The price is a handshake for each connection, and X.509 code in any peer that is asked.

A browser cannot be given the run's authority, so the dashboard does use a challenge. It guards only the viewing key, against accident.
