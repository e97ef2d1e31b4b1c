# A drain took a worse result for a copy of one whose weights were away

**Found by** a model that read the hand-over. The simulator confirmed it.

**How it showed.** An archived result's weights were away on all three holders, and a worse result of the same structure took its row. The three were drained within seconds, and the ring kept only the worse one. They exited with 1, but the drain had succeeded.

**Cause.** A leaver [waits for entries without weights](drain-passes-over-absent-weights.md), but looked only at rows, and asked the others only for ids.

**Fix.** It also waits for archived results that are set aside. It asks by result, and only a member that stays counts, with that result or a better one.

**Test.** `test_a_drain_waits_for_the_weights_of_a_result_that_gave_its_row_to_a_worse_one` in `tests/peer/test_one_result_stays.py`.

**Cost.** If the better result's weights are gone for good from every holder, those peers cannot leave, even once the structure has a worse result. They must be stopped and retired.
