# A noisy run accepted a machine that lacked one of its data files

**Found by** a model that tested the Python library and joining.

**How it showed.** A function read `../calibration.txt` if it existed, or all of `data/*.csv`, one of which was in `ignore`. A joiner without that file gave about 160 of 400 scores.

**Cause.** Only the files that a machine has were compared.

**Fix.** A new machine that lacks a file which `init` saw read makes up to eight evaluations that do not count. It is refused if one gives a score and the file is still absent.
Refusing at once would turn away every problem that downloads its data or builds a cache. Waiting for the file would keep a load that has done without it.

**Test.** The tests of a new machine in `tests/host/test_other_data.py`.

**Cost.** A cache that those evaluations do not build, or a file on which no score depends, must be copied or listed in `outputs`.

**What is left.** A file that `init` did not see, or that goes later ([a condition](../what-cannot-be-seen.md)). A file is also excused if the machine reads an unknown one with the same extension, since temporary files and shared volumes have other names there.
