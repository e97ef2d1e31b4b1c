# No alert fired once discovery had dropped every peer

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** In `promtool`, a running ring's targets all vanished, and `EvoringRingDown` stayed silent.

**Cause.** The rule needed an `up` of 0, and a dropped target has no `up`.

**Fix.** A run that was seen in the last 7 days and has no series now counts as down, unless it had finished.

**Test.** `tests/web/alerts_test.yml`.

**Cost.** The alert lasts 7 days for a run that is abandoned, or whose finish no scrape saw, even if its targets are removed. Silence it then.
