# A command that the ring had forgotten was repeated

**Found by** a model that tried the known faults.

**How it showed.** A client set `archive.size` to 5, and its answer was lost. Another set it to 7, 256 times. The first then tried again, and set it back to 5.

**Cause.** The ring [keeps the ids of 256 commands](command-whose-answer-is-lost-is-applied-twice.md), and the client took up any later revision, however far on.

**Fix.** The client stops with `Unsure` if the ring does not know the id, and has had over 64 commands since a try that may have taken effect. Each command first asks for the revision, by naming one that no run has. Beginning with 0 or a cached revision was rejected: in an old ring, one dead peer would then stop every command.

**Test.** `tests/ring/test_lost_answers.py`.

**Cost.** Every command takes two requests, as most did before. Stops take up ids and make no revision, so a repeat is still possible after many `continue`s with over three stops before each.
