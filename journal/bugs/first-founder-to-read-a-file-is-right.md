# Of founders that differed in a file that `init` had not seen, the first to read it was taken as right

**Found by** a model that read the code for faults.

**How it showed.** The wrong founder finished an evaluation first, and the right one was refused. By reading, two that finished together each kept their own.

**Cause.** A slow `init` sees no evaluation end, so the digest came from the first reader. A reader told the others only after it had asked them.

**Fix.** In a noisy or slow run, `init` also records the files in the folders that the problem names, up to 1,000 and for 5 s. Such a digest counts once some peer reads the file. A first reader tells its digests before it asks, so two that differ cannot both stay.

**Test.** `test_a_right_founder_stays_though_a_wrong_one_reads_the_data_first` in `tests/ring/test_right_machines_stay.py`. No test shows the two that finish together.

**Cost.** The run file grows by about 80 bytes for each such file, and `init` takes up to 5 s more.

**Tried and failed.** Going by most was rejected: two founders have no majority, and the others' workers are busy for hours when the first asks.
