# One lost message kept a lost entry from being counted

**Found by** a model that tested recovery.

**How it showed.** If all holders were lost within 3 s of an acknowledgement, and the message to the witnesses too, neither `status` nor `recover` counted the entry.

**Cause.** The witnesses were told once, and did not answer.

**Fix.** They are told until they answer, and the acknowledgement waits for that. After 0.5 s of silence the next peers are told in their place, up to eight, until two without a copy have answered. Without those, two witnesses that were cut off still left the loss uncounted.

**Test.** `tests/peer/test_witnesses_answer.py`.

**Cost.** Up to four more small messages for an acknowledgement, and 0.5 s while a witness has just died. If a whole side of a partition is lost, the other still knows nothing. To the survivors that looks the same as a ring in which nothing was acknowledged, so only refusing acknowledgements during a partition could end it.
