# An elite counted as missing while a better result of its structure arrived

**Found by** seed 440000454 on `34c9786c`: a calm ring with a noisy fitness called its front incomplete.

**Cause.** The holders had stored a second, better result of an elite's structure, and kept the first as a repeat under another id. The index still named the first. Asked for it, each holder looked only under the old id, and said no. Until the next poll, the front was incomplete and `top` was not exact from that rank down.

**Fix.** A holder also looks under the repeat's id.

**Test.** `tests/peer/test_holdings.py`.
