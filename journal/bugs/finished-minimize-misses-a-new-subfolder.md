# A finished noisy `minimize` gave its old result after a folder of data was added

**Found by** a model that tested the Python library and joining.

**How it showed.** The function read `data/*/*.txt`. After `data/day2/m.txt` was added, the same call returned the old scores.

**Cause.** Only an evaluation shows whether a new subfolder is read, so that was left to the peers. A finished search starts none.

**Fix.** A new subfolder is a doubt if it holds a file with the extension of one that was read below the listed folder.

**Test.** `tests/optimize/test_command_line_and_paths.py`. A test in `test_files_come_and_go.py` expected the peers' refusal on a resume. It now expects this doubt, and that refusal once the user has vouched.

**Cost.** The doubt also comes if the function would not read that file.
