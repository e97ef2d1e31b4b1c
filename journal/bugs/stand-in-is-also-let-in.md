# A peer that stood in for a member was also let in as a newcomer

**Found by** a campaign of random scenarios (seed 850001245 with `--elastic`, on `5dd78638`).

**How it showed.** Every member was gone, and `recover` was run at three applicants. The ring then gave one of them a second id. Nobody started that, so an operator had to retire it.

**Cause.** That applicant's request to join was still waiting at another stand-in when it took an absent member's id.

**Fix.** A hub grants no application from the seat of a live stand-in. To ask the live addresses once more before standing in did not help.

**Test.** `test_an_application_that_was_made_before_its_process_stood_in_is_not_granted` in `tests/peer/test_no_member_left.py`.

**Cost.** None is known.
