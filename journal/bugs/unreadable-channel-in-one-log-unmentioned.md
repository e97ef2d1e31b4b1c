# A channel that was text in one log was blanked without a word

**Found by** a model that tried inputs from public bug reports.

**How it showed** Of ten logs, the test flight had `0.31 deg` in the channel that mattered. The skill was 0.96 in validation and 0.03 to 0.05 in the
test, and no command named the channel.

**Cause** A channel that nine tenths of the logs have is used, and filled with NaN in the others. Reasons were shown only for channels that were not
used.

**Fix** `data check`, `run` and `export` name each log that lacks a used channel, and say whether it is text, empty, absent, in another unit or only a
mark for no data.

**Test** `tests/pitch/test_misreadings.py`: `test_a_channel_that_one_log_lacks_is_named`.

**Cost** None.

**Tried and failed** By reasoning: leaving the log out. A sensor that is silent for one flight is routine, and the split of released runs would
change.
