# `defaults` kept noisy or slow scores after a second edit

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** A score of the old function stayed in `top`.

**Cause.** Code that names the new parameter was trusted where its results could not all be repeated.

**Fix.** That is a doubt, so the scores are kept only on the user's word.

**Test.** `tests/optimize/test_unseen_edits.py`.

**Cost.** Such a call needs the `version` that it names.
