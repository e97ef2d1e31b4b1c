# TLS without addresses, and a link without the token

**The problem.** The token must not cross a network in clear text, and trust must come from the run file. But no
address is known when that file is written, a requeued peer comes back at another, and curl, Prometheus and browsers all
check the address that they called. Local scripts want plain HTTP, often from a peer that listens on every interface.

## Certificates

| Option | Verdict |
|---|---|
| One self-signed certificate with a fixed name | Enough for our own client. Every other tool would need an override of the name, which invites `--insecure`. |
| An authority, and a certificate for the peer's address made at start | A wildcard listener has many addresses, and the names that people use for it are unknown. Every peer would pay for X.509 code (its import alone took 57 ms). |
| An authority, and a certificate made when a call arrives, for its local address or its server name | Chosen. A peer that is only called on loopback never loads the code. |

The authority's key is derived from the secret, so the run file needs no third credential. Signatures are deterministic
and dates fixed, so a restart shows the same certificate and a browser's exception should survive it. The key reaches
OpenSSL through a pipe, because a temporary file would fail on a full disk.

The cost: the authority cannot be limited to certain names, so importing it into a browser trusts the holders of the
secret for every site. The docs say so and put a tunnel first.

Checked between two network namespaces, against one wildcard listener: plain HTTP worked on loopback and was refused from
the other side; curl worked by address and by name; the Python client worked; Chromium showed the page after its warning,
and with no warning after an import. Prometheus 2.42 scraped it over TLS at a non-loopback address with the viewing key.

## One port

Choosing the protocol by the listening address would have made `--http 0.0.0.0:PORT` break local scripts, and choosing
by the caller's address would have left no TLS on a shared machine's loopback. So the server peeks at the first byte.

## The link

A link is printed, and so lands in batch logs and browser histories. The usual exchange of a token for a cookie puts the
token there, and cookies ignore ports, so every local web server would receive it. A key in the URL's fragment would
stay out of proxies' logs, but the page would have to be served to anyone. The link therefore carries a derived key that
only reads, the page is one request with everything inlined, and its script sends that key as a bearer token.
