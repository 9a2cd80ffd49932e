# An added key's views serve an erased key's events until the next batch

**Found by** an independent tester (a model). **Open, with no test.** A `FRESH` read of an erased device had 10 payments, and no `incomplete_features`. After `COMPLETE` it had none.

**Steps.** Erase two keys of an entity, and at once add a key of that entity to a stream with recent events of the first. The requested batch runs after the rekey, and its rebuild turns the count from 0 to 10. A replay from the rekey's sealed copies shows it too.

**Cause**, from reading. Since [a batch leaves a later key to the next one](bug-erasure-beside-added-key.md), the rekey stores the erased key's recent copies to detect their resends, in segments that have the earlier batch's id.
`ErasedKeyRows.findErasureTime` then takes the erasure for applied, and does not fold the key. Only the newest erasure is repeated, so a test with one erasure misses it.

**No fix was tried.** That method should compare with `ErasureRepeater.computeMinBatchId`. The earlier change stays, since without it resends counted, and files kept the key after `COMPLETE`.
