# Seventeen simulated scenarios failed through faults of the checker and the audit

**Found by** campaigns on `fe6ec43`, `7334a86` and `0493294`. Each seed's recorded history passes the corrected checker. The first was replayed on its commit with the corrected audit.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 111001159 | Entries were on two disks | Two processes at one place had become two members, and the audit read one disk | It reads both |
| 113000150 | An exact list lacked a leader that a leaver had handed over | The ring shrank to two members, lost both disks, and grew again. The checker went by the copies due at the ends of that span | It asks whether all copies may have been lost in between, as for P1 |
| 131005127 | The count of evaluations was short | It was exact. Four peers logged `left` in two lives, and the checker added their work twice | Each life counts once |
| 131005502 | Entries that leavers had handed over were lost | Of the two members that stayed, one had a full disk, so the leavers warned of `few_copies`. `recover` then gave up the other | That is excused if the leaver warned, some heir's disk was lost, and every other could not save |
| 131007502, 131008252, 131005699 | Peers had no vote 30 s after the last fault | Most disks were lost, so the ring rightly waited for `recover`. The checker did not count snapshots from before the founding, nor a founder that crashed just before it | Both count as empty |
| 131001308, 131001318, 131002514, 131002942, 131006045, 131009421, 133000514, 133001470, 133002326 | `recover` gave up a member in reach | Every member was gone, and the operator ran `recover` at two applicants. The second had no way to learn the address of the first | That is excused if the member is such a stand-in, and no join address of the applicant was a member |
| 133001002 | The space "ran out" early | An operator had stopped the run. Its only member was retired, so the checker asked nobody for the reason | It then asks the retired members |

**Test.** `tests/proving/check/test_narrow_excuses.py`. The first two rows have no test of their own. Short scripts with a twin did not make it a second member.

**Cost.** Four checks excuse more, each only after an injected fault. One excuses less: a peer's own `recovered` event had allowed it to skip epochs. That now takes a recorded `recover` that is under way or was cut short.
