# A waiting machine that restarts passes no entries on

**Found by** two models that tested the fixes to the ring. It is open.

**How it showed.** A replacement had copied all entries while it waited to join, and the last member was lost. After a restart it refused `recover`, and gave nothing to a second replacement. All 20 entries went when it was lost too. `start --anew` there brings them back.

**Cause.** An applicant never saves the config.

**Fix.** None was tried. A saved config would have to be told from a member's, since an applicant has promised nothing.

**Test.** `tests/known_issues/test_last_copies.py`.

**Cost.** None.
