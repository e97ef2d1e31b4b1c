# With two Prometheus servers, neither saw the finish

**Found by** a model that tested the clients.

**How it showed.** They scraped every 30 s, 2 s apart, and the peers exited 7 s after the stop.

**Cause.** The last gap between any two scrapes was taken for the interval.

**Fix.** Each host, and each connection that is reused, is waited for. The interval is the longest gap, and a minute until a minute has been seen.

**Test.** `tests/web/test_scrapers.py`.

**Cost.** A server that vanishes in its first minute holds the exit up for 91 s.
