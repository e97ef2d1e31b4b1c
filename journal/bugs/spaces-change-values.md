# Spaces changed the values that they were given

**Found by** a model that reviewed the release.

**How it showed.** Tuples became lists, 1 and 1.0 were one option, and `None` became NaN in the DataFrame. `Int(32, 512, 32)` turned on the log scale.

**Cause.** Options went through JSON, which a structure needs for its id. The third argument of `Int` was `log`, and took any value.

**Fix.** The ring holds a label for each constant, which is mapped back to the object. `log` must be a boolean.

**Test.** `test_every_option_comes_out_as_it_went_in`, `test_values_keep_their_types_in_the_function_the_result_and_the_tables` and `test_a_wrong_space_is_refused`.

More is in [Searching the function that the caller wrote](../the-callers-function.md#spaces).
