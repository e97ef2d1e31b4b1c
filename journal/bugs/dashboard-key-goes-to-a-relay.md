# An open dashboard sent its key to a process that relayed a live peer's proof

**Found by** the fix of [the same fault in clients](token-sent-to-dead-peers-port.md).

**How it showed.** A page was open over plain HTTP, and its peer stopped. A mock took the port and passed the page's challenge on to another peer. In Chromium, the page then sent it the viewing key.

**Cause.** The proof named no peer, and what followed it was the key itself. A proof also held for a second, in which the port could change hands.

**Fix.** The page never sends the key. It signs each request's path, with the time and the *place* that came with the peer's proof, and the peer takes that for 60 s. The place is the address that the peer listens on, as the peer knows it. The page keeps the first that it hears, and asks nothing of a peer with another. So it works through a tunnel, and goes on when its peer is back on the same port. Over TLS the browser checks the certificate, and the place is the same for all peers.

**Test.** `tests/web/test_relayed_dashboard.py`, in Chromium.

**Cost.** One HMAC for each request. A page that was opened before the upgrade must be reloaded. Whoever takes a tunnel's port, and has a way of their own to that same peer's loopback port, is a tunnel: they see the answers that the page asks for while it is open.

**Tried and failed.** By reasoning: a proof of the address that the page has dialled refuses every tunnel. A number drawn by each process would end the page at each restart. Opening or reloading the link cannot be made safe over plain HTTP: whoever has the port serves the page, and its script can read a fragment or the browser's storage as well as a query.
