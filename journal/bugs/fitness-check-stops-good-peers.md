# The check of the fitness stopped good peers, and let wrong ones vote

**Found by** a model that reviewed the design, and a model that reviewed the release.

**How it showed.** Refused newcomers took the majority. Float32 rounding stopped peers after a requeue. One result that was 1% off barred an id for good, in 4 of 6 simulated seeds. A data outage during a check stopped the peer.

**Cause.** Newcomers were voters before they were checked. A peer's own best was its yardstick, which failed on one bit where a loss had converged to 0. A failed evaluation counted as a difference.

**Fix.** A machine is checked before it applies, against a reference that also scales the tolerance. A score that differs is tried again, and a failed evaluation until it works.

**Test.** `test_wrong_newcomers_never_apply_and_a_right_one_joins`, `test_rounding_stops_nobody_even_where_the_fitness_is_zero`, `test_a_fluke_in_a_check_or_a_record_stops_nobody_and_is_not_kept` and `test_missing_data_is_no_difference`.

More is in [One fitness for the whole run](../one-fitness.md).
