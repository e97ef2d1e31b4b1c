# Results that waited for a second evaluation were saved nowhere

**Found by** a model that reviewed the design, and the simulator's random scenarios (seeds 8804003 and 8808838).

**How it showed.** With 10 s evaluations and SIGTERM every 17 s, a real ring kept 0 of 7 results and exited 0. A crash, a leave or Ctrl-C on `minimize` lost them too.

**Cause.** A peer held a doubtful result, and all later ones, outside its saved state while other peers evaluated it again.

**Fix.** The vote on results is deleted, and a machine's evaluator is tested against a reference instead. Only a wild record is still held, by its worker, and it is in the spool meanwhile.

**Test.** The scenario `long-evaluations-interrupted`, and `test_a_wild_record_outlives_a_kill_during_its_check_unless_the_machine_is_wrong`.

More is in [One fitness for the whole run](../one-fitness.md#the-vote-and-why-it-went).
