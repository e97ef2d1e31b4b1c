# Too few ranks stay exact after weights that counted as lost are back

**Found by** a model that wrote a test of a drain, in simulation. It is open.

**How it showed.** The weights of all three peers of a finished ring were away until they counted as lost. Every entry came back with them, but `top` called only two of three ranks exact.

**Cause.** By reading, `Outbox.give_up` leaves a mark, since the lost result may have displaced others. Only better results clear it.

**Fix.** None was tried. The mark could go if it said whether anything was displaced, which changes the saved state.

**Test.** `tests/known_issues/test_returned_weights.py`.

**Cost.** None.
