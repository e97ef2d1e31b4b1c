# `launch --ids` began an empty folder beside the member's own

**Found by** a model that tried the product as a user.

**How it showed.** Three of seven machines rebooted. `status` advised `launch --ids`, which ignored `peer-m0`, made `peer-ID`, and lost 26 to 30 entries. A plain `launch` then ignored `peer-ID`, and with it what had been acknowledged since.

**Cause.** A launcher found a folder by its name, which says only how the peer was first launched. And the advice did not say to launch a machine as before.

**Fix.** `launch/intact.py` goes by the id in the folder. `--ids` starts the folder that has the member. A plain `launch` that would make a new member takes this machine's stopped ones instead. If two folders have one id, the second is started once the first is up, hands over as any replaced process does, and is then left alone. The advice begins with "Launch them as before".

**Test.** `tests/launch/test_intact_folders.py`.

**Cost.** A launch lists each folder once more.
