# A restored ring gave an id out twice, and a healthy peer exited for good

**Found by** the simulator's random scenarios with changing members (seeds 8703807, 8701222 and 8702021).

**How it showed.** Most disks were restored from backups while later members were away. Such rings also revived epoch 0, or showed old rules.

**Cause.** The restored peers took their old epoch for the present. Two peers with one number were then taken for twins. Epoch 0 was [the config of every empty disk](empty-peers-retire-the-ring.md).

**Fix.** A twin must have the same grant, and a peer whose id has gone to another applies again. No config exists before the founding. Restored files are now told from the original; a snapshot of a whole disk cannot be, and shows its old state until a later member reaches it.

**Test.** `test_no_peer_exits_when_restored_founders_take_a_newcomer_and_the_later_members_return`, `test_restored_founders_wait_for_the_members_that_joined_later` and `test_empty_peers_of_the_roster_neither_answer_nor_begin_again`. In turn, they fail when grants are not compared (with snapshots), when restored files pass for the original, and when empty peers take the roster for their config.

More is in [Recovering a ring that has lost its majority](../recover.md#becoming-one-ring-again) and [Telling a lost disk from a good one](../lost-disks.md).
