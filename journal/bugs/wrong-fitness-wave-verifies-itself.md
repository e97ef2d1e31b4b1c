# Machines with another fitness function confirmed each other

**Found by** a model that reviewed the design.

**How it showed.** Eight stale machines that joined together made all of the top 50 wrong. A simulated newcomer that was cut off for 5 s confirmed itself, and the best was 100.998 where true values are below 1.

**Cause.** The judges of a result were whoever was near. With too few, a peer reproduced its own result and was then trusted.

**Fix.** A machine must reproduce the run's reference before it applies.

**Test.** `test_wrong_newcomers_never_apply_and_a_right_one_joins` and `test_a_wave_of_machines_with_stale_data_never_joins`.

More is in [One fitness for the whole run](../one-fitness.md).
