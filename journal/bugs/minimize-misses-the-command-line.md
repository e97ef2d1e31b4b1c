# `minimize` neither compared nor sent the command line

**Found by** a model that tested the Python library and joining.

**How it showed.** A noisy function got an option from `parse_args()`. After that option changed, the search resumed and listed 30 results of each function. A joined machine used the default, and gave 146 of 400 scores.

**Cause.** `sys.argv` is a library's member, which counts by its name. New processes had no arguments.

**Fix.** If the function's code names `argv` or one of argparse's `parse_` methods, other arguments are a doubt, and joiners are sent them with a note. Otherwise they stay here, as one may be a password. A notebook's kernel has none that count. New processes on the caller's machine always get them.

**Test.** `tests/optimize/test_command_line_and_paths.py`.

**Cost.** Such a function's search has a doubt even if only the budget on its command line has changed.

**What is left.** A library that reads the arguments by itself, as absl's flags do, is like [any other setting of a library](minimize-misses-settings-of-libraries.md).
