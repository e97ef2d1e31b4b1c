# Room for large weights was measured on the wrong volume

**Found by** a model that tested the core on real peers.

**How it showed.** `bundles/` had its own volume with 76 GB free, and the peer's folder 41 MB. No peer took a copy of 30 MB. Submits got 503, islands had no copies, and the run did not finish.

**Cause.** The free room was asked of the folder above, because `bundles/` may not exist yet. The warning at a launch did the same.

**Fix.** Both measure `bundles/` if it exists.

**Test.** `test_room_is_measured_on_the_volume_that_has_the_bundles` in `tests/host/test_bundles.py`.

**Cost.** None.
