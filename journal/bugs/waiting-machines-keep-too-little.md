# Machines that waited to join took no large weights, and passed nothing on

**Found by** a model that tested the core.

**How it showed.** A ring of three lost two machines, got a replacement at once, and lost the third 45 s later. With weights of 300 KB, all 20 acknowledged entries were gone after `recover`.
With small weights they were gone too, if a second replacement had waited beside the first for 45 s and the first was then lost.

**Cause.** A peer without an id calls its source by address, under the same number that stands for its own missing id. So the fetch of a large bundle took its only source for itself. And only members offered their entries to those that wait.

**Fix.** A source that is named by its address is never taken for the peer itself. An applicant that has waited for 10 s and has acknowledged entries lets other applicants copy them.

**Test.** `test_each_machine_that_waits_takes_the_entries_with_their_weights` in `tests/peer/test_shelter.py`.

**Cost.** Applicants that know each other compare their entries every 10 s.

A member that cannot let applicants in also tells them of each other, and they save those addresses (`test_a_waiting_machine_that_knows_only_lost_ones_finds_the_one_that_recovered_the_ring`). One that no member or applicant has ever answered knows of nobody, and has no entries either.
