# `--host NAME` was resolved once, to its first address

**Found by** a model that tested deployments against mocks of Slurm, Kubernetes and systemd.

**How it showed.** After the address changed, the launcher tried the old one for ever. A newcomer whose name also had an IPv6 address never met an IPv4 ring.

**Cause.** The launcher kept the first answer that it got at its start.

**Fix.** It resolves the name at each start of a peer. Of two kinds of address it takes that at which a known peer listens, then that which most of them have, and else IPv4.

**Test.** `tests/launch/test_host_names.py`.

**Cost.** A new ring on such names uses IPv4. Such a name can delay a start by 4 s.
