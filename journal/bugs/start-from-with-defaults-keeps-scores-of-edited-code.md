# With `defaults`, `start_from` kept old scores after any edit

**Found by** a model that tested the clients.

**How it showed.** A parameter was added, and a model in another module was mended too. 150 results were kept, of which 6 or 7 were false. A new `version` made no difference.

**Cause.** A new parameter needs an edit, so `defaults` turned off every comparison of code.

**Fix.** It excuses only the function's body, values that are new to it, and code that names a new parameter as a string, an argument or an attribute. Another `version` loses the scores.

**Test.** `tests/optimize/test_kept_scores.py`.

**Cost.** A helper that takes the parameter under another name loses the scores, and the note names it.
A second edit within excused code, or within the script's own helpers that such code calls, is seen only by the four results that are evaluated again. No hash can tell two edits of one function apart.

**Tried and failed.** Rejected: excusing the function's body alone. A parameter is usually passed on to the code that trains, and `defaults` would then keep nothing.
