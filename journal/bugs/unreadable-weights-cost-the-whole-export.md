# One leader's unreadable weights cost the whole export

**Found by** reading the code. An export chooses its leaders by the heads of their bundles, and reads the rest later. By then a chunk may prove damaged in every copy. Or a live peer's loan of 60 s has ended, and the result has been displaced.

**Cause.** We suspected that damaged weights would be exported as good. They were not, as each chunk is checked when it is read. But the error ended the export, and a stopped ring then gave no rank below the damaged one.

**Fix.** Such a rank gets no folder. The export says so, and calls only the ranks above it exact. It fails only if no rank is left. Renewing the loans from a second thread would keep a displaced result too, but would not help against damage.

**Test.** `tests/results/test_unreadable_weights.py`. It damages a real file, but stands in for the peer whose loan has ended.
