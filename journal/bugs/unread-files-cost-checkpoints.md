# Files that nothing had read cost checkpoints

**Found by** models that tested training jobs with undeclared data.

**How it showed.** An interrupted evaluation began again from its first step in two cases, although its data was the same. In a third, a noisy run refused a sound machine.

1. Its command named a file that the program rewrites, as in `date | tee last.txt`.
2. It listed `cases/case_*.txt`, a `report_1.txt` lay beside those, and a `report_2.txt` came.
3. As in the second case, but the user also read the first report.

**Cause.** A program's output looks like data that has changed, and a report like a case that only native code reads. Only the files' states were compared, and those cannot tell the two apart.

**Fix.** While an evaluation keeps checkpoints, inotify shows what is read (`trials/sightings.py`), and the checkpoints' record keeps that.

1. A named file is an output if the first process to open it after the command began writes it, with no read before.
2. A listing may gain names if nothing has read a file that Python passed over, before the kill or since, and if the evaluation has again read all that it had read there.
3. A problem with no native code, program or connection cannot read unseen, so there the reader was another.

**Tried and rejected.**

- To let every added or named file pass, and leave it to the repeats. Repeats bypass checkpoints, so they would never show one that was trained on wrong data. Two tests of such data would have had to go.
- To go by the time of the last access. evoring's own hashing moves it, and many mounts do not keep it.
- To ask fanotify who has read a report. That takes a second group for each evaluator, of 128 for the user. A wide machine would then lack them where they guard scores.

**Test.** `tests/host/test_files_beside_checkpoints.py`, which also shows that a new case or an edit still costs the checkpoints, whoever reads it.

**Cost.** An exact run that lists an undeclared folder takes one more inotify instance in each evaluator, until an evaluation ends without having had checkpoints. Named files take another.

**What is left.**

- The reader of a report cannot be told in a problem with native code or programs. A look at one and a new one then still cost the checkpoints, or make a noisy run refuse the machine until the folder is declared.
- Another evaluator may hash a named file before the program writes it. That is a read, so the checkpoints are lost once, as before.
- An edit in place, between a command's start and its first read of that file, passes for the program's write.
- A read by native code is recorded within 0.1 s, or before Python next uses a file. A kill in between loses that record.
