# A read error took peers back to the code from before an update

**Found by** a model that tested power cuts and read errors.

**How it showed.** The update's file could not be opened for 4 s. Three peers went back to the first code, and 760 of 2,294 scores were wrong.

**Cause.** Every `OSError` meant that there was no update, and a peer followed any change of the snapshot.

**Fix.** An error other than absence raises `Unsure`. That alone would not do, since an unmounted volume shows absence, so a running peer also takes only a higher serial.

**Test.** `tests/host/test_updated_code.py`.

**Cost.** A peer that cannot read the file does not start.
