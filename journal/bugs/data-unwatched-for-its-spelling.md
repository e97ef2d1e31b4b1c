# Data was not watched because of how its path is spelt

**Found by** a model that tested unusual paths.

**How it showed.** `minimize` returned the old best after its data was corrected, if the path had a no-break space, lay under `/run/media` or `/usr`, or passed through a folder like `data-packages`. Below such a folder, code did not come from the snapshot either.

**Cause.** Names that are not printable were skipped, as bytes that are no UTF-8 cannot be stored. The other two were guesses at what is installed.

**Fix.** Only those bytes are replaced, and reversibly. A file in the system's folders is data if the user's code names it. Only `site-packages` and `dist-packages` hold packages.

**Test.** `tests/optimize/test_spelling_of_paths.py`.

**Cost.** A noisy run now refuses machines on which such a file differs.
