# An evaluation with a scratch file of a fixed name gets other structures' scores

**Found by** a model that tested the clients.

**How it showed** A function wrote input.txt and ran a simulator on it. With three workers, 7 of 9 calls of `minimize` returned with 21 to 31 of 100 scores wrong. The other two were refused with the advice `noisy=True`.

**Cause** All evaluators share one working folder, and only one repeat at the start looked for a difference. Problem classes have the same evaluators.

**Fix** `host/evaluator/scratch.py`. An evaluation claims each file that it writes in place, without waiting. If another evaluation wanted the same claim, and the file was then read, by Python or by a program, the
outcome is dropped and the evaluation is made again. From then on evaluations take turns at that file, for as long as they use it so. The wait is no part of the timeout. The same holds for a file that a program writes and the evaluation reads.
That a program has read a file shows in its command or in the file's access time. A claim is an abstract socket, which leaves nothing behind and ends with its process.

**Test** `tests/optimize/test_scratch_files.py`, which also has eight uses of files that must cost no evaluation.

**Cost** Such a function runs on one core at a time, and each evaluator makes one or two evaluations twice. A cache that two evaluations fill at once costs each a repeat. Every evaluation passes one more audit hook, and opens a socket for each file that it writes in place. Neither was timed.

**Tried and failed** The first version only repeated, under a turn. An evaluator that had not yet met a clash held its claim through a long evaluation, while the other used up its 20 tries; so that one now waits for the claim too.
Rejected without a trial: refusing, since a false alarm would then stop a right function, where now it only costs time; a lock at every write, which would serialize the first evaluations of all that write a log or fill a cache;
and a working folder for each evaluator, which breaks relative paths to data and outputs.

## What is left

The name of a program's output is known only when Python reads it. So an evaluator's first evaluation may read another's output unnoticed. Repeating every first evaluation would narrow that, and cost each evaluator of a right
training script a whole training. Also unseen: files that only native code, programs or forks touch; a scratch file that is renamed into place or read before it is written; one that a program finds by itself on a volume without access times;
and evaluators of other machines or network namespaces in a shared folder. Reports that a disturbed evaluation has made stay in the rungs.
