# Large weights were not copied where TCP was rejected or large packets vanished

**Found by** a model that tested machines and networks.

**How it showed.** All five peers counted as up, and one evaluated at full speed with no new copy. After losing its disk it resumed from state that was 30 to 56 s old.

**Cause.** A download left TCP only at a timeout, and each download waited for its own. The owner took a holder that could not fetch for an ailing one, and did not wait for it.

**Fix.** The fallback to messages is remembered by address, and a second failed connection in a row leads to it too. A peer with a majority begins nothing once its results have had no copy for 10 s, while some holder answers and has a sound disk.

**Test.** `tests/host/test_bundles.py`.

**Cost.** A second fetch from a source that has gone waits until that is declared down.
