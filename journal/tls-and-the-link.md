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

## As built

One port serves both protocols. Plain HTTP is accepted only from a loopback address. From anywhere else it gets 401
even with the right token. The CLI and the Python client use TLS everywhere, on loopback too. TLS 1.3 is accepted from anywhere.

Each run has its own certificate authority, derived from the secret. A peer signs a certificate for the IP address or
the name at which it is called, so peers can move freely. Every such certificate also names `peer.evoring.invalid`.

| Client | How it trusts a peer |
|---|---|
| CLI, Python | By itself. It trusts the run's authority and no other, and sends the token only after checking it. |
| curl, Prometheus | Save `certificate` to a file, as [the reference](../docs/reference.md#http) shows. Behind NAT, have it check the name `peer.evoring.invalid`. |
| Browser | Use an SSH tunnel to the peer's loopback, or accept the warning; the certificate stays the same across restarts. Importing the authority removes the warning, but lets holders of the secret vouch for any site, so do that only in a profile kept for the purpose. |

Any process may take the port of a peer that has stopped, and only the certificate tells the two apart. So give curl and your own
clients `https://` on loopback too. The targets that launchers write for Prometheus have it. Given a file with only the token, the CLI and the
Python client reach loopback alone, and first have the server prove that it knows the token.

The link holds the viewing key and never the token. Peers keep no access log. The page sets no cookie, so another site
cannot make a browser act for it. Its content security policy allows only its own script and style and requests to its
own peer, and forbids turning strings into markup. An open page sends the key only within a second of a challenge (`GET /v1/proof`, which needs no
credential) that the server has answered with a keyed hash. Opening or reloading a plain `http://` link does send it unchecked.
A browser without the key gets a fixed page that says how to get the link.
