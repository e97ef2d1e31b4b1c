# A dashboard's link gives its key to whoever has the port

**Found by** the fix of [the same fault in an open page](dashboard-key-goes-to-a-relay.md).

**How it showed.** A mock took the loopback port of a stopped peer. Chromium opened the link, and sent it the read-only key.

**Cause.** The link is plain HTTP, so the browser does not know who answers.

**Fix.** A link's key is a time and a MAC of that time and the peer's address. A peer takes it only if it had started by then, so the key of a process that has ended opens nothing. `dashboard_link` asks the peer for it.

- The page trades it once for the lasting viewing key, which it keeps in memory and never sends. So it outlives a restart, and then renews its own address for a reload.
- The page makes links to other members from the start times in the ledger. A random key for each process would have needed a request across origins, which an untrusted certificate forbids, or a new field in gossip. Only one machine's clock is compared with itself. If that is set back across a restart, the old link goes on working.
- The name of the page's Web Lock held the key, and any later page on that port could have listed it. It is now a MAC.
- Prometheus keeps the viewing key, which `evoring viewing-key` prints.

**What failed first.** `d4d9a056` put the key into the link's fragment, which a browser does not send. That passed the first test, whose mock only listens. A mock that served one line of script still got the key, and the page had to be served to anybody. So it was taken back.

Whoever has the port serves the page, and can read the whole link. In 0.5.0 three other ways were rejected by reasoning, of which the second has now been built:

| Way | Why not |
|---|---|
| `https://` on loopback | The browser warns of the peer and of the impostor alike, so users would learn to accept both |
| A key that dies with its peer's process | The link that `run` printed would fail after each restart, and Prometheus uses that key too |
| A `file://` page that checks the peer first | It cannot be opened through a tunnel, and a reload passes it by |

**Test.** `tests/web/test_dashboard_link.py`, with both mocks.

**Cost.** A printed link fails after its peer's restart, and the page that refuses it says how to get another.
