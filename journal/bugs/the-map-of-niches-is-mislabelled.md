# The map of niches had one side on both axes, and 28% for 29 cells of 100

**Found by** a model that tested the dashboard in a browser.

**How it showed.** On a grid of 4x5x5, after choosing "Side 1 across".

**Cause.** The two menus were independent. And 100 * 0.29 is just below 29, and was rounded down.

**Fix.** Choosing the other axis's side swaps them. Percentages allow for that rounding error.

**Test.** `test_choosing_the_other_axis_swaps_them_and_the_share_of_cells_is_right` in `tests/web/test_explore.py`.

**Cost.** None.
