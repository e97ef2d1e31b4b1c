# A fork mixed old and new scores, though a sample had scored differently

**Found by** a model that tested the operator's tools.

**How it showed.** An environment variable changed the fitness of a fifth of the structures. Some folders' samples showed it, and the others kept their scores: 21 to 39 of about 290 entries were stale, from as high as rank 2.

**Cause.** Each folder was judged by its own three results, and nothing told the ring.

**Fix.** The verdict is part of the run state. No score is kept until every folder in reach has been sampled, and one sample that differs has everything scored again. So a ring of 600 goes by 1,800 results, not by three.

A sample speaks for the ring only if it should have repeated: it has its parents, and the same code. If a folder comes late and differs, the scores that were kept cannot be taken back, since the best must not fall. `status` and `run` then say so, and advise `fork --rescore`.

**Test.** `tests/peer/test_samples.py`.

**Cost.** Imports begin once the slowest peer has scored its samples. Folders that a peer reads in turn are opened twice. The wait ends after 20 s without a new sample, so one hung file server holds up only its own peers.
