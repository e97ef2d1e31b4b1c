# One lost message kept a lost entry from being counted

**Found by** a model that tested recovery.

**How it showed.** If all holders were lost within 3 s of an acknowledgement, and the message to the witnesses too, neither `status` nor `recover` counted the entry.

**Cause.** The witnesses were told once, and did not answer.

**Fix.** They are told until they answer, and the acknowledgement waits up to 0.5 s for that.

**Test.** `tests/peer/test_witnesses_answer.py`.

**Cost.** Up to four more small messages for an acknowledgement, and 0.5 s while a witness has just died. A witness that is cut off still knows nothing. To the survivors that looks the same as a ring in which nothing was acknowledged, so only refusing acknowledgements during a partition could end it.
