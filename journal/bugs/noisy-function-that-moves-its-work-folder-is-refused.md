# A noisy `minimize` took the function's own files for data that came or went

**Found by** a model that tested the [fix for removed and added data](noisy-minimize-mixes-scores-when-a-data-file-is-removed.md), which had caused it.

**How it showed.** Each evaluation copied a template, read a file of the copy, and moved the folder or ran `rm -rf` on it. Another function had a program derive files beside its data, and found them by `glob`.
Both calls raised "changed during the search", and their results could not be loaded.

**Cause.** A file was the function's own only if Python announced its write or removal. A program announces neither, a renamed folder names none of its files, and a copy keeps its template's date.

**Fix.** A listed file may go if its `ctime` is within the call. An older one may go if Python renames its folder, or during the only evaluation that has read it, once that has named it or its folder to a program.
An evaluation has made a file that it reads, if the file came after it started a program or listed the folder. Files with that suffix in that folder are then outputs for all evaluators.

**Test.** `tests/optimize/test_own_files_come_and_go.py`.

**Cost.** One more `stat` for each file that a noisy evaluation opens after it has started a program. If a file's `ctime` changes during the call before it is first read, as by `chmod`, only a lasting edit of it is seen.
See also [what is left](../what-minimize-cannot-see.md).

**Tried and failed.** Rejected: taking every file whose `ctime` is within the call for an output. Data that the function unpacks or links would never be compared at a resume.
Also rejected: judging no file once the function has started a program. A search that runs a simulator would again mix two data sets in silence.
