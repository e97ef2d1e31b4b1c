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
- Comparing only the names that are read would differ between right machines if evaluations sample their files. It would also miss files that native code reads after Python has read the first.
- Dropping the checkpoints at every change of a named file would keep an evaluation that rewrites it from ever ending on a machine that is often requeued. The price is that a second change, during one structure's evaluation, is missed.

## Scripts, hidden data and second reports

The first fix left three cases, and said that only scanning source could settle two of them. That was a wrong guess.

**What a Python script uses.** A `sitecustomize` on `PYTHONPATH` gives each Python that the problem starts an audit hook, which appends to a nameless file of the worker. The worker reads it at each report and at the end of the evaluation, and every 20 ms while the evaluation has checkpoints. So a kill within 20 ms of a script's first read can leave that file out of the checkpoints' record. A Python starts in 15 ms with the hook, and in 12 without (the best of 60 starts of `python -c pass`, on a busy machine). Two options were judged without being built:

- inotify on the project's folder does not say who has opened a file. A `grep` during an evaluation would turn notes into data, and their next edit would stop a noisy run.
- Counting the modules beside a script misses its data, and has a machine refused for an edit of a plotting script.

**Hidden folders outside the project.** The call stack shows who chose the path. It is data if the user's code opens it, or if the library function that the user's code called has it, or a hidden folder above it, among its arguments. A library that assigns its cache to such a parameter is mistaken for the user. The test of a library's cache had read that cache from the problem's own code, which no rule but one about source can tell from data, so it now reads it from an installed module.

**A second report.** The run has only the digest of a listing. The worker takes out the unread files one by one, newest first, up to 1,000, and the listing is the same if one of these digests is the run's. Times give only the order, so wrong ones cannot make a wrong machine pass. Here inotify fits, since a read by a stranger only brings the stricter comparison back: once any process has read a file of the listing that is no input, nothing is taken out. Without that watch, the test with native reads accepts the wrong machine.

**What is left** A library that finds data in a hidden folder by itself makes the same calls as one that reads its cache, so the [contract](../../docs/guarantees.md#one-fitness-function) leaves it out, with Pythons that ignore `PYTHONPATH`.

**Tests** `tests/host/test_wrong_data.py`, `test_other_data.py`, `test_scripts.py` and `test_outputs_beside_data.py`; `tests/optimize/test_files_come_and_go.py` and `test_own_files_come_and_go.py`.
