# Healthy rings raised false alarms

**Found by** a model that reviewed the release.

**How it showed.** A pitch run was told to look for swapping. Peers that failed alike were blamed at random. `EvoringRingDown` fired after a clean finish. One error made 156 causes. A noisy function was blamed on a failing disk.

**Cause.** A peer's mean cost mixes its machine with its structures. The limit for failures named whoever was above it by chance. Peers exited before a scrape saw the finish. Only numbers were masked in errors.

**Fix.** A peer is compared with those that have made as many evaluations, and named only if far above the lower quartile. A peer that is scraped waits for one more scrape. Names and paths are masked. A noisy function is refused as such.

**Test.** `tests/model/test_alarms.py`, `test_a_peer_that_is_scraped_exits_only_once_a_scrape_has_seen_the_finish` and `test_a_noisy_function_is_refused_until_it_is_declared`.

More is in [Alarms that are steady and true](../true-alarms.md).
