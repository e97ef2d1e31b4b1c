# A peer missed a Ctrl-C that came while it started

**Found by** a model that tried the known faults.

**How it showed.** In 8 of 160 early interrupts of `run`, it exited 1. In the four whose output was read, a peer went on, and was killed after 20 s with a warning that results may be lost. No peer crashed.

**Cause.** Until its event loop ran, a peer's handler only raised `SystemExit`. Python drops an exception that is raised in a finalizer, and imports run many of those.

**Fix.** The handler notes the signal, and the loop acts on it once it runs. During the large imports it raises nothing. Then 70 of 70 interrupts ended cleanly.

**Test.** `tests/launch/test_early_interrupt.py`.

**Cost.** An early Ctrl-C waits for those imports.
