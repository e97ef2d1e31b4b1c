# A file that was first read along with a changed one was never noted

**Found by** a test on real peers, which failed in 2 of 6 runs.

**How it showed.** A shipped file was edited between two calls of `minimize`. The caller read it, and kept the score. Its peer had the file's fingerprint, but no digest.

**Cause.** A peer noted files only for a fingerprint that it did not know. But a change to any input first led to a test, which accepted all the worker's fingerprints, and compared only the files that were known. Here another file had been written again with the same bytes, and it was chance whether one evaluation met both. Every run that notes files had this hole: noisy ones, slow ones and those of `minimize`. A noisy run then took scores from an edited file without a word.

**Fix.** A process remembers which inputs it has tried to note, apart from the fingerprints, and vouches for no outcome with any other. It does not note for an evaluation under which a file changed, as that may yet prove to be an output.

Deciding before the test what is new was weighed, and not built. It would miss a file that the test itself reads first, and a crash between the test and the note.

**Cost.** After each start, one more request to a worker for the digests of the undeclared files, and again as each further one is read. It was not measured.

**Test.** `tests/host/test_other_data.py`, `test_a_file_is_noted_though_its_first_reader_also_finds_another_touched`, which needs no chance. The test that found it passed 10 of 10 runs after the fix.
