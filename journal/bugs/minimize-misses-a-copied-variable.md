# `minimize` missed a variable that is read from a copy by a computed name

**Found by** a model that reviewed the code, as a known issue.

**How it showed.** Scores of two values of the variable were mixed.

**Cause.** No read from a plain dict can be seen.

**Fix.** If an evaluation copies the environment and gives no program an environment of its own, the whole environment gets a [stamp](../stamps-of-files.md). A copy for a program is left out, or most such searches would not resume in another shell. For those, a variable counts if the code holds its name. Counting pieces of names, such as `gain_`, was built and undone: a model that tested it had `"_dir"` raise a doubt about `XDG_RUNTIME_DIR`. At first any program excused the copy.

**Test.** `tests/optimize/test_unseen_edits.py`. The variable is still missed if a program gets the copy and it is not in `environment=`, which is [a condition](../what-cannot-be-seen.md). A copy whose class reports its reads was rejected, since `dict(os.environ)` makes a plain one, and serializers refuse subclasses.
`f5ef1f08` made the names in every copy report their comparisons, which works in a plain dict too, and passed that test. But `marshal` then refused the copy, so a function that works in a plain call failed (`tests/optimize/test_plain_habits.py`). It was undone.

**Cost.** A change to any variable then raises a doubt.
