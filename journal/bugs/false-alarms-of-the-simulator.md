# Sixteen simulated scenarios failed through faults of the checker and the simulated operator

**Found by** campaigns on `3d17761` and, for the last four rows, later commits. Each seed passes on its commit with only these corrections, the first three with the same fingerprint.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 42000639 | A peer "stopped with no rule met" | It logged `stopping` and took new rules in the same instant. The checker went by time, and judged by the new rules | It goes by the order of the log. That also catches a wrong stop which the new rules would have hidden |
| 42507189 | A lone peer on an old disk "showed a stale epoch" | The first process on that disk died before it read it. The next launch counted as intact, so the checker kept demanding epochs that no disk had | The loss counts when some process first reads the disk |
| 42006716 | A retirement "on the smaller side", with 3 of 5 members | The checker left out members that were retired and not yet removed. The guarantee and the ring count all members | So does the checker |
| 42009284, 42022121 | `retire` was refused in the audit | Exactly half of a finished ring's members were up, so the refusal was right. It named `recover`, but the simulated operator followed only what `status` advised | Once the faults have ended, it follows the refusal of a scripted `retire` too. No check changed |
| 80001516, 80001653, 80002970, 81003631, 84000156 | A peer "never voted", or a run "never finished" | A process on an empty disk was still in the long evaluation that checks its fitness, or just out of it, at the audit. In the last, the operator's stop was spent before any process had passed | The last stop waits for the checks of applicants, and 10 s more. No check changed |
| 83000490 | A leader was "archived only after the finish" | In a noisy run, a retired peer brought a better result for a structure whose earlier one had fallen below the floor. The checker took the earlier one's copies for the leader's | It counts only the copies of results that rank |
| 85000442 | Peers were "retired unasked" | A `recover` had given them up. The checker looked only at the latest process at the asked place, a twin that knew of no ring | It looks at each process there |
| 85000677, 85000711, 85000825, 85000912 | Applicants stayed "no member" after every member had gone | After the finish an applicant refuses `status`, and the simulated operator ignored the advice in the refusal | It follows that. No check changed |

**Test.** `tests/proving/check/test_what_a_peer_knew.py`, `test_late_leaders.py` and `test_recover_beside_a_twin.py` beside it, `test_retired_members_count_for_both_sides_until_they_are_removed` and `tests/proving/sim/test_operator.py`.

**Cost.** The third check is not only stricter. With 3 of 7 members retired and not removed, it now accepts a finish by them and one other, and refuses one by the remaining 3. It did the reverse. Only a majority of all
members is safe, since one side may not have heard of a retirement. The test that stated the old rule was replaced.
