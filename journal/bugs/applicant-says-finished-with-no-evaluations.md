# A newcomer said that the run had finished, with 0 evaluations

**Found by** a model that ran the outside check on starved cores.

**How it showed.** A peer had heard of the finish, and had yet to be let in. Its `status` said finished, with none of the ring's 30 evaluations. A script that waits for the finish took that for the last count.

**Cause.** An applicant tells what it knows, and it knows the config before any counts.

**Fix.** After the finish it refuses with 503 until it is a member, so clients ask the next peer.

**Test.** `tests/ring/test_applicant_after_the_finish.py`.

**Cost.** Such a peer serves no metrics meanwhile.
