# A submit whose result found no room was evaluated again at each try

**Found by** a model that tested the fixes for submits, as a lead that quick evaluations did not show.

**How it showed.** 40 clients submitted results of twice the usual size, near the archive's limit. With evaluations of 8 s, 14 of the first 18 results were dropped with 503, and their clients were told to try again. There the room ran out first. In the simulator, where the others archived nothing, the next try was evaluated again.

**Cause.** A submit reserves the usual size. If its result is larger, and [others have reserved the rest](submits-that-fail-make-a-good-one-get-507.md), it gives up after 5 s, and nothing kept the result.

**Fix.** The peer keeps the latest 64 MB of such results in memory, where a submit at any peer finds them (`peer/search/earlier.py`). That also serves a client that got 507 and has raised `archive.disk_mb`.

**Test.** `test_a_result_that_others_reservations_kept_out_is_not_evaluated_again` in `tests/peer/test_submits_and_children.py`.

**Cost.** That memory. A result's size is known only once it is evaluated, so one evaluation can still end in 507.

**Tried and failed.** Letting an evaluated submit take the reservations of others was rejected: a submit of the usual size would then be evaluated in vain.
