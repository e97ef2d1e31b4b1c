# Outputs ruined what was at their path

**Found by** reading the commands that write files, and by a model that tested the operator's tools.

**How it showed.** An export replaced a private or current folder. A failed plot, prediction or download ruined the earlier file. Parquet on a full disk gave a traceback. After a kill, an old incomplete backup passed for the later one.

**Cause.** Files were written under their final names, folders were renamed over, and seals had no order.

**Fix.** `whole_file` and `whole_folder` serve all of these commands, and each seal has a serial number. A plot also scales a fitness near the largest float.

**Test.** `tests/stored/test_output_paths.py`.

**Cost.** A file's folder must be writable. A kill just as files move into an existing folder can leave some of them; an export's manifest comes last.
