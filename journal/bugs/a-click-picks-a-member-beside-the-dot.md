# A click on a grey dot picked a member of the front

**Found by** a model that tested the dashboard in a browser.

**How it showed.** In 19 of 50 clicks on dots 7 px or more from a member.

**Cause.** Any member within 16 px came before any other dot.

**Fix.** The nearest dot is picked, unless the pointer is on a member.

**Test.** `test_a_click_on_a_grey_dot_beside_a_member_picks_that_dot` in `tests/web/test_explore.py`.

**Cost.** None.
