# `start_from` revived a refuted fluke

**Found by** a model that tested whether answers are true.

**How it showed.** A fluke's false score was in the next search's `top`. If it beat every true score, all earlier scores were thrown away as another function's.

**Cause.** The history keeps a fluke's first row, and its readers took that for the result.

**Fix.** `optimize/refuted.py` gives a row the outcome of its repeats, if none of them gives its score and two agree. `start_from`, the lower ranks of `top`, `history()`, `to_optuna()` and the samples that check a function all read through it. Writing a mark into the history was rejected, since folders of earlier releases would lack it.

**Test.** `tests/optimize/test_refuted_rows.py`.

**Cost.** `start_from` reads the history twice.

**What is left.** `evoring history` writes the rows as they were made: the first score, and its repeats as checks.

**What the fix broke.** After an edit of a data file, the checks that noticed it passed for a fluke's repeats, and a true row got the edited data's score. A model that tested the fix found that. A peer's repeats now count only while its checks of other structures give their earlier scores (`test_repeats_refute_nothing_while_the_machine_gets_another_structure_wrong_too`).
The same script showed that a resume could draw such a check as its sample, and was then refused. It now draws them only if it has no other rows (`test_a_resume_takes_no_check_for_its_sample`).
