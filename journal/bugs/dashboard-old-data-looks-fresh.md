# Old data on the dashboard looked fresh

**Found by** a model that tested the dashboard.

**How it showed** A tab that came back after 15 s looked healthy for 6 s, though its peer was paused. A pause within a refresh showed "6 / 6" beside
"reaches 1 of 6 peers".

**Cause** Nothing was marked until a request had failed, and the verdict was read before the other answers.

**Fix** The page turns grey and says "checking" when it is seen again with old data, after a sleep, and when a later read of a refresh newly fails. It
then reads the verdict again.

**Test** `tests/web/test_dashboard_truth.py`, in Chromium: the last two.

**Cost** One more refresh for each new failure.
