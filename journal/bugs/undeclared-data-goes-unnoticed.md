# Changes of undeclared data that 0.3.0 noticed went unnoticed

**Found by** a model that ran the tests which had been deleted with the guessing of inputs.

**How it showed** Nine of them failed. Checkpoints of wrong data were resumed, noisy searches mixed two versions of their data, and a report beside listed cases had a right machine refused.

**Cause** [The snapshot](../snapshot.md) was taken to make the guessing needless. But `minimize` and runs that have begun have no snapshot, and the smaller net took every doubtful file for an output.

**Fix** Each rule rests on something that the process is seen to do. No Python source is scanned.

| Case | Rule |
|---|---|
| Checkpoints, and a file that is open for update or only named | Its size and digest are entered. One that has only grown is a log. Any other change costs the checkpoints once |
| A named file changes under an evaluation of an exact run | If it has outlasted an evaluation, the worker is tested. The third harmless change makes it an output |
| A named file without write permission | It is data, as a program is |
| A shell script | It is a command that is kept in a file, so its words count, without comments and `echo`. A program that changes under the first evaluation to run the script is one that the script builds |
| A mapped file | An input that is still open after its first use gets one `stat` for each evaluation and report |
| A new subfolder | The subfolders of a listed folder are a listing too, if the problem enters all of them |
| A report beside listed cases | A listing is the same if the names that are read are exactly those that it had |
| A file that goes during a call | It is used up only if Python removes it, it came during the call, or it went under the first evaluation to read it and that ran a program |
| A hidden folder in a project without a snapshot | It is data, unless the project is the home folder |

The notes of a pure evaluation now take 1.0 µs, and took 0.5 (the best of 7 timings of 100,000 calls in one process, on a busy machine).

**Options that were not built**

- Giving a listing up once the problem passes over a file, as 0.3.0 did, would hide every case that is added later.
- Comparing only the names that are read would differ between right machines if evaluations sample their files. It would also miss files that native code reads after Python has read the first. So a listing that was never read whole is compared whole, and a second report still has a right machine refused.
- Dropping the checkpoints at every change of a named file would keep an evaluation that rewrites it from ever ending on a machine that is often requeued. The price is that a second change, during one structure's evaluation, is missed.

**What is left** What a Python script imports or opens in another process could be known only by scanning its source. So could the difference between data and a library's cache in a hidden folder outside the project.

**Tests** `tests/host/test_wrong_data.py`, `test_other_data.py` and `test_outputs_beside_data.py`; `tests/optimize/test_files_come_and_go.py` and `test_own_files_come_and_go.py`. What is left is in `tests/known_issues/test_undeclared_data.py`.
