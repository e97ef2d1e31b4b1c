# A peer that had joined again kept `top` inexact for good

**Found by** seed 440300279 with `--elastic --zones --peers 4-9` on `9b110506`: after the finish, 3 ranks were exact where 73 were due. In seed 440301287, with the same options, the front stayed incomplete.

**Cause.** A peer with large weights was cut off, retired, and let in again under a new id, all during one evaluation. While the result's bundle was synced, the outbox noted it as expected, so that no list would be exact without it.
The result was then ignored, as is every job of an earlier id, but the note stayed. A wild record that was held for its check could do the same.

**Fix.** The note goes when the result is ignored, or its bundle cannot be synced.

**Test.** `tests/peer/test_jobs_of_a_former_id.py`.
