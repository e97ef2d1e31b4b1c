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

## On a real ring the meter was half blind

The stand-in did its work inside the handler. A real peer does it in other tasks, on the disk's thread and in decoding
other peers' answers, none of which the meter sees. Six real peers, 50 ms slept evaluations, about 2,500 entries, 200
connections for 4 s; the flooded peer's CPU, of which about 6 points are its own work:

| Flood | Metered only | With prices for lookups, polls and rows | Answers a second then |
|---|---|---|---|
| `best` | 29% | 27% | 1,457 |
| `get` | 40 to 49% | 33% | about 600 |
| `weights`, 25 KB | 52% | 27% | 329 |
| A miss | 67% | 25% | 306 |
| `top?k=10000` | 85% | 15% | about 10; the rest got 429 |
| Pages | 100% | 35% | about 29; the rest got 429 |

Peak memory over the series fell from 289 MB to 114, because a listing is paid for before it starts and few are under way
at once. No peer was suspected in either series. Charging the whole process's CPU was weighed instead of prices, and
dropped: a peer busy with repair would have refused ordinary clients. The `kestrel` mix of requests, sent open-loop to one
peer with a new connection each, was never refused at 300 or at 500 a second (10 s each; p99 0.29 s, on a loaded machine).

The prices broke the test of stalled downloads: eight 16 MB answers at once now overdraw the budget, and some get 429
before they reach the slots under test. That is intended, so the test now lifts the budget and keeps its assertions.

## What is left

The shares add up to 35% of a core, and a flood that uses both took 37%. Smaller shares would start to slow a hot peer's
few hundred requests a second. Prices are fixed, so on a much slower machine the real share is larger.
Neither the evaluation of a submit nor the work of answering another peer's lookups is charged. Strangers who hold all 400 connections delay new clients by seconds, though
not those already connected. [The last table](#the-bounds-and-the-last-measurement) was taken again after these prices, on a core
of its own; the worst flood took 41%. An earlier repeat, while other jobs shared the pinned core (load 39), gave the evaluator as
little as 3% and lags of up to 0.5 s.

## The bounds, and the last measurement

| What | Limit | Past it |
|---|---|---|
| Request body | 256 KiB, within 10 s | 413; 408 |
| Request line or header | 8 KiB | 400 |
| All headers | About 32 KiB | No more is read, and the connection times out |
| Submits in flight at a peer | 64 | 503 |
| Requests in flight | 256 | 429 |
| Downloads of weights and of full pages | 8 at once, each within 30 s | The others wait; the slow one is cut off |
| Connections | 400 | New ones wait, and are closed after 2 s if clients fill the table. Those silent for 0.5 s are closed, strangers first. |
| Time to show a token; idle time after that | 10 s; 75 s | Closed |
| CPU for requests with a token | 20% of the peer's cores, and at most 70% of one | Requests wait their turn, and get 429 after 1 s |
| CPU for accepting, for handshakes, and for all that has shown no token | 15% of them, and at most 25% of one | They wait their turn; a handshake at most 1 s |

Rate is limited in CPU time, so cheap requests can come faster than costly ones. Keep connections open: a TLS handshake
costs as much as 2 to 20 requests, depending on the curve that the system's OpenSSL prefers. An open TLS connection takes
about 30 KB of the peer's memory, whatever it has carried ([method](disk-and-memory.md#memory-under-tls-clients)).

`python -m tests.web.flood CORE` pins the real server, around a stand-in for one peer of 600, to one core of a Xeon
virtual machine beside a spinning evaluator, and floods it with wrk for 5 s. Lag is the worst delay of a 10 ms timer on
the peer's event loop; a peer is suspected after about 3 s of silence. The last column is the worst wait of an ordinary
client that connects anew for each request. Each cell is the worst of three runs, with no other job on that core.

| Flood | Answers a second | Evaluator's share of the core | Worst lag | Another client waits |
|---|---|---|---|---|
| `best`, 64 connections | 1,517 | 80% | 4 ms | 0.05 s |
| `best`, 2,000 connections | 1,552 | 59% | 44 ms | 2.1 s |
| `best`, pipelined | 1,860 | 78% | 30 ms | 0.06 s |
| `best`, a new connection each | 1,047 | 67% | 4 ms | 0.07 s |
| `best`, a TLS handshake (P-384) each | 53 | 83% | 56 ms | 1.2 s |
| `ring`, 300 connections | 675 | 77% | 61 ms | 0.5 s |
| `/metrics`, 300 connections | 280 | 76% | 85 ms | 1.1 s, or 429 |
| Oversized submits | 13 | 87% | 108 ms | 1.1 s, or 429 |
| No token, 300 connections | 1,092 | 83% | 40 ms | 0.09 s |
| No token, 8 MB bodies | 150 | 81% | 30 ms | 0.4 s |
| 2,000 silent connections | 0 | 91% | 28 ms | 2.5 s |

So a flood leaves heartbeats alone, but can take two fifths of the flooded peer's evaluation time. Lookups also cost the peers
that hold the entries. On a real ring of 4 with 20,000 entries of 25 KB, 200 connections that asked for the same full page
brought the flooded peer to 28% of a core and the holder to 39%, from about 5% (the worst of three floods of 8 s).
