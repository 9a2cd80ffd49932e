# A restored cluster refused a complete successor of a lost object

**Found by** a review, and reproduced in the simulator. A restore adopted a longer retention and lost an object with an expired event. A replay failed, although the source's successor of that object had all needed events.

**Cause.** `ImportPlanner` required the source's ranges of expired records to equal its own. A restore computes its own range, with the backup's time.

**Fix.** It needs no record of the object that one of its own ranges contains, unless the stream has a windowless `last`.

If the source's horizon rose between the backup and the extension, the successor can lack retained events, and the refusal is right. A summary has only the lowest and highest time, so it cannot show that none was in between.

**Cost.** None.

**Test.** `RestoredRetentionTest#lostObjectIsImportedUnlessItsSourceExpiredMoreBeforeTheExtension`.
