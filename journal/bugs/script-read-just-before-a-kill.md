# A checkpoint was not held to what a script had read just before the kill

**Found by** a model that went through the known faults.

**How it showed.** A training resumed after its undeclared data had changed, and scored 5 for 6.

**Cause.** A started Python logs its reads in a file that ends with the evaluator, which looks every 20 ms.

**Fix.** The script also appends the path and its ctime to `reads` in the checkpoints' folder, before it opens the file. The evaluator empties that once it has caught up. A resume clears the checkpoints if a file that is left there has changed. The file is not synced, so this covers a kill and not a power cut.

**Test.** `test_a_checkpoint_is_held_to_a_file_that_a_script_read_just_before_the_kill` in `tests/host/test_wrong_data.py`.

**Cost.** One more `stat` and append for each file that a started Python reads outside its packages.
