# Weights were acknowledged in a bare mount point, and a volume that came back was refused

**Found by** a model that tested the core.

**How it showed.** `bundles/` was a volume, which was mounted 10 s after three peers had restarted. Five submits were acknowledged meanwhile, and the mount hid the weights of all five. No peer could store weights from then on, so the run never finished. A volume that was away for 3 s and came back with another device number caused the same hang.

**Cause.** The shelf took the first folder that it had opened for the true one, for ever. That was the bare mount point in one case, and a mount that no longer existed in the other.

**Fix.** The file `bundles.volume` records the folder's real path and its mount point, if it had a volume of its own when it got weights. Nothing is then kept at that path while the mount is missing, and any volume that is mounted there counts. Comparing inode numbers was considered, but would refuse a copied folder. `os.path.ismount` misses bind mounts within one file system, so the mount table is read.

The first fix, which is in `25f3c4a6`, only marked a folder that was itself a mount point, and took any whole bundle in a plain folder for a copy. A second model broke it twice in 15 minutes: with a link to a folder on a volume, and with old files under the mount point.

**Test.** The tests with `volume` in `tests/peer/test_absent_storage.py`. All four scripts pass with real mounts. That of the late mount repeated its early submits until they were acknowledged, so its copy demands instead that they are not.

**Cost.** A peer whose volume is gone for good keeps no weights until you delete that file, as its error says. A volume that has never been mounted cannot be known of.
