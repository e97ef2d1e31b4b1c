# `start_from` kept scores without their files

**Found by** a model that tested large weights on real peers, and had written none of the code.

**How it showed.** A noisy function returned `files`. After `start_from`, `best.files` was None, with no warning. With or without noise, an export had an empty `weights.bin` and no files at ranks that it called exact.

**Cause.** Kept results travelled in a JSON file, which had no place for a bundle. Only the best was evaluated again, and a noisy winner is often another.

**Fix.** A kept result names its bundle, and the peers copy that from the earlier folder, as a fork does. So the limit of 16 MiB is gone.

**Test.** `tests/optimize/test_whole_answers.py`.

**Cost.** The new folder holds a copy of the earlier leaders. Results whose files the earlier archive had no room for needed [another fix](start-from-exports-empty-weights.md).
