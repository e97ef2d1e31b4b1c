# A variable whose name began like a volatile one was not compared

A finished run was continued with another `TERMINAL_PENALTY`. It exited 0 with a best of -0.51, though its own function cannot exceed -1.

A worker's fingerprint leaves out the variables that differ at each launch, so that a restart needs no check. It matched them by prefix, among them `TERM`, `TMP` and `_`.
They are now matched by exact name. A name that the list lacks costs one repeated evaluation at a restart, and never a wrong score.

`tests/ring/test_variables.py` has the case.
