# `start_from` and `load` gave the scores of a search whose data had changed

**Found by** a model that tested the clients.

**How it showed.** A noisy call raised because its data was wrong for some seconds. The file was restored, and a search from that folder kept 1,665 results, of which 157 in `top` were impossible.

**Cause.** Only a resume looked for the folder's mark.

**Fix.** A resume, `start_from` and `load` ask one function, `outcome.mixture`. It also reads the evaluators' list, as a kill may come before the mark. `start_from` evaluates the best again, and `load` refuses.

**Test.** `tests/optimize/test_files_come_and_go.py`.

**Cost.** Such a folder's scores can be read only from the command line.
