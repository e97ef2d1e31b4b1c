# A rename into a declared output fails, and a rotated one loses lines

**Found by** a model that tested the snapshot.

**How it showed** With `TMPDIR` on another file system, `os.replace("x.part", "models/x")` failed in every evaluation. A declared log under `RotatingFileHandler` kept 47 of 204 lines.

**Cause** A rename cannot cross file systems. And it renamed the link and not the log, so the next log overwrote the real one.

**Fix** In an evaluator with declared outputs, `os.rename` and `os.replace` move the output's own file, and cross file systems by a copy that is renamed into place. `mv` crosses them by itself. Native code still gets the error.

**Test** `tests/host/test_working_folder.py::test_a_declared_log_that_is_rotated_loses_no_line`
