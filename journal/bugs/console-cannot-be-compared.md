# A console for printing could not be compared

**Found by** a model that tested the fixes of `minimize`.

**How it showed.** A noisy function that printed through a global console of `rich` was refused at its next call.

**Cause.** The console has state that no pickle holds.

**Fix.** It counts as stateless, as a logger does, and so does a progress bar of `rich`.

**Test.** `tests/optimize/test_hidden_values.py`.

**Cost.** None.
