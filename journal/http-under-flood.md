# HTTP on the heartbeat's event loop

**The problem.** HTTP shares an event loop with heartbeats, and a core with an evaluator that runs at lower priority.
Whatever HTTP takes, evaluation loses. `python -m tests.web.flood CORE --unpaced` shows it with the budgets switched
off: under every flood that sends anything, the evaluator kept 10 to 14% of its core, and the loop stalled for up to
1.8 s. All figures here are of the real server around a stand-in peer, 5 s a flood, on a shared 32-core Xeon VM.

## Options

- **A rate limit that answers 429.** Unpaced, the server gave 10,400 refusals a second (401) against 9,800 answers, at
  the same 88 to 90% of the core. Refusing is no cheaper than answering, so a refusal protects nothing.
- **A limit on the count of requests.** A `best` cost 0.1 ms, a scrape 0.8 ms and an oversized submit about 70 ms. No
  one count is both generous for the first and safe for the last.
- **A separate process or thread.** Not built. Importing aiohttp alone makes a 36 MB process, out of 120 MB for a peer
  and its evaluator. A thread at low priority could be descheduled while holding the interpreter's lock.
- **Budgets of CPU time, with waiting.** Chosen. Each step of a handler is timed with the thread's CPU clock, work
  inside libraries has a small fixed price, and a connection is not read while its budget is overdrawn. Connections that
  have shown no token spend a separate budget, so they cannot slow those that have.

## What was wrong on the way

| Guess | What the flood showed | Change | After |
|---|---|---|---|
| A TLS handshake costs 0.4 ms | The evaluator kept 21%. A handshake cost 2.15 ms, because this machine's OpenSSL settings prefer P-384 (X25519: 0.24 ms). | Handshakes are timed. Pinning X25519 would have overridden a site's policy. | 83% |
| Accepting can wait in line like the rest | One accept for each round of 300 strangers: a new client waited 2.6 s. | Accepting goes to the head of the line. | 0.08 s |
| Closing connections while the table is full makes it rotate | 398 of 400 stayed for good and 2 rotated: a wait of over 5 s, the whole flood. | Once clients fill the table, every answer closes its connection for 1 s. | 2.2 s |
| An answer is freed once it is sent | aiohttp keeps each connection's last answer: 77 MB with 300 readers of `ring`. It could have been 16 MB of weights each. | The body is dropped after sending. | 42 MB |
| Turns can be given in batches that double while they prove cheap | Cheap reads grew the batch, then a batch of costly submits stalled the loop for 1.18 s. | Each woken request checks the balance again, and keeps its place if it is spent. | 98 ms |
| A late request can be refused when its turn comes | Behind costly work the turn did not come within the client's 15 s. | The wait itself times out after 1 s. | 1.1 s |

One alarm was false: 189 MB under oversized submits came from the stand-in, which kept every call's arguments.

## What is left

The shares add up to 35% of a core, and a flood that uses both took 37%. Smaller shares would start to slow a hot peer's
few hundred requests a second. Work that a request causes in the peer's other tasks, or on other peers, is not
timed; only the bounds on requests limit it. Strangers who hold all 400 connections delay new clients by seconds, though
not those already connected. The final table is in [docs/security.md](../docs/security.md).
