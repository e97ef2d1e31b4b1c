# A fork kept old scores wherever it could not see a change

**Found by** a model that tested the operator's tools.

**How it showed.** The fork of a noisy search had a best of 99.7, where the new fitness is at most 1. That took a corrected data file outside the problem's folder, or an edit of the code in a run that `9c20bd1` had begun.

**Cause.** Unknown was taken for the same: a run file without hashes, and a result without an origin. The digests of files outside the folder were recorded, and not compared.

**Fix.** Scores are kept only on evidence. Both run files must have a hash in common and one hash of all other files: the data outside, and whatever lies in the folders and modules that the source names. If those are too many to read in 5 s, there is none. And the result must name the same code. A noisy problem whose evaluations outlast `init` has no such evidence.

**Test.** `tests/ring/test_forks_keep_no_wrong_score.py`. The test of a fork from 0.2.0 had rationed its problem to five evaluations, and so demanded the old rule. It now allows 50, with the same assertions.

**Cost.** The fork of a run that an earlier release began spends an evaluation on each result, as does that of a slow noisy search. The changelog has the step.

**Tried and failed.** Always scoring again would end the whole kind, and delete the samples. It was not taken: both releases promise that a fork for new keys keeps the scores, and a search of trainings would be trained anew.

The first fix compared only the files that `init` had read, without their names. A model that tested it changed a file that only later structures read, and swapped two others.
What is left is a change that no file shows, or in a file that the source does not name, which the samples also miss. That is what `--rescore` is for.

A later test showed that a problem which writes into a folder that it names, or names one of over 1,000 files, has everything scored again though nothing has changed. That stays: `init` cannot tell such files from data, and the doubt costs only time.
It also changed a file named as `f"data/{name}.csv"`, and one behind a linked folder. Both are now compared.

## Names that are built

**How it showed.** A model that tested the operator's tools edited a file that only bred structures read, as `f"{HERE}/data/{name}.csv"`, `f"set_{name}.csv"` or `f"data_{name}/values.csv"`. The fork kept the old scores, and about 30 entries showed twice their true fitness.

**Cause.** A built name was followed only if it began with a whole folder.

**Fix.** `init` notes the digest of each file in the problem's folder that ends as one of its strings does, such as in `.csv` (`results/nearby.py`). An edit of any has everything scored again. A file that is added or deleted does not, or every export would.

**Test.** `tests/ring/test_forks_after_an_edit_nearby.py`.

**Cost.** `init` reads for up to 2 s more, and the run file lists up to 1,000 more files. An edit of an unrelated file of the same kind has everything scored again.

**Tried and failed.** Rejected without being built: having the peers note every file that they read, as those of a noisy run do. That would be exact, but each worker of every run would hash all its data.

## Files that the scan skipped

**How it showed.** A model that tested that fix kept old scores in three ways. The edited file was beyond the first 1,000, or was staged after `init`, or ended in `.out`.

**Cause.** The scan did not say that it had given up. Only the old run's names were compared, and logs were left out.

**Fix.** A scan that gives up has everything scored again. A path that has all the words of a built name is likely data: the list of those is part of `all_files`, whatever they end in. A launcher's folder is not scanned, as it holds checkpoints.

**Test.** `tests/ring/test_forks_after_an_edit_nearby.py`. On real processes all three forks now score everything again.

**Cost.** A needless rescoring if the problem saves files under built names in its own folder, or if that folder is too large to scan.

**Tried and failed.** Rejected without being built: counting every added file. A table of history that is saved beside the problem would have everything scored again.

### What is left

These still need `--rescore`: a name of which no end is written out, a built name outside the problem's folder whose own folder is not written out, and a file that came after `init` and fits no built name. Only a record of what the old peers read would show them.
