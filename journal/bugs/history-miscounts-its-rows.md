# `history` invented missing rows, and called every row an evaluation

**Found by** a model that tested the core, and one that followed the manual.

**How it showed.** After a peer had lost its state, `history` said that 936 rows were missing where 641 were, and blamed peers that had left, though none had. After a fork of 20 evaluations it said that it had written 142.

**Cause.** The ring's total includes the evaluations of lost states. All of the total that no member counted was put down to former members, although the member's own account had those rows too. The second figure was simply the number of rows.

**Fix.** Each member's row and seal say how many it has forgotten, and they are accounted for with that member. Rows of checks, of breeding and of an old run are counted apart.

**Test.** `tests/host/test_history_counts.py`.

**Left.** A peer that lost its state and then left the ring can still have those rows counted twice as missing, since its credit does not say how many it had forgotten.
