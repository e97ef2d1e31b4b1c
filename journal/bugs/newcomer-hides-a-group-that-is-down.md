# A newcomer made the ring forget the counts of a group that was down

**Found by** reading the census. The simulator confirmed it, with small groups.

**How it showed.** With 9 of 20 peers down, a join left `status` at 542 evaluations of about 700. With 2 down, a budget of 1,200 made 1,232.

**Cause.** A silent group's last sum stands only while the group has the same members. A newcomer in that group became its relay, and answered with its own row alone. A newcomer that doubled the number of groups matched no sum at all,
so the total stood still until the others had made up the difference.

**Fix.** The sum is set apart with its members (`peer/termination/absent.py`). Ids only grow, so the earlier groups follow from the last census's `next_id`, and no list of members travels until one is needed. The budget's shares and the credits of retired members read the same sum.

**Tests.** `test_a_group_that_is_down_stays_counted_when_a_newcomer_joins`, and `test_a_newcomer_in_a_group_that_is_down_does_not_spend_that_groups_evaluations_again`.

**Rejected on paper.** To hand the newcomer the old sum works until the groups split, when no one relay covers it. To keep the total from falling hides the fall, and still counts too few.
