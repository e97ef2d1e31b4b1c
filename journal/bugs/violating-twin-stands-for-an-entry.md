# A result with a violation stood for an archived entry

**Found by** reading the code, and then on four real peers. The constraint was measured with noise, and about a fifth of the results were feasible. Each half of the ring ran while the other was down, so most of the 576 structures were evaluated twice.

- A restore of its backup lost 51 of the 216 archived entries, and a fork lost 46. Neither said so. Without the constraint, none of 576 was lost.
- In a run in which only the constraint was noisy, an export from the backup or the stopped disks gave the violating result for some entries.

**Cause.** The archive had the feasible result, and an island had the other. An import took whichever record of an id scored better, and then rightly refused to archive it. A seal also lets an island's member stand for a leader of the same id and score, and it cannot see a violation without reading the record.

**Fix.** Whoever reads an entry from a seal passes over records with a violation. Sorting entries before members would have been simpler for imports, but it would drop a better feasible result that is only on an island, and cannot tell two of one score apart.

**Tests.** `tests/results/test_violating_twins.py`.
