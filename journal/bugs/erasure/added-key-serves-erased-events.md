# An added key's views served an erased key's events until the next batch

**Found by** an independent tester (a model). **Fixed.** A `FRESH` read of an erased device had 10 payments, and no `incomplete_features`. After `COMPLETE` it had none.

**Steps.** Erase two keys of an entity, and at once add a key of that entity to a stream with recent events of the first. The requested batch runs after the rekey, and its rebuild turned the count from 0 to 10.

**Cause.** Since [a batch leaves a later key to the next one](erasure-beside-added-key.md), the rekey stores the erased key's recent copies to detect their resends, in segments that have the earlier batch's id.
Reads took every erasure through that id for applied. Only the newest erasure is repeated, so a test with one erasure missed it.
The same comparison let other entities' views show the erased value of the added key's field.

**Fix.** `PendingErasures` decides for folds, masking and distinct counts. An erasure is pending while a stream of the group has a key of its entity that the group's batch did not search.
A view's program skips such a key too, or it would count the key and its surrogate as two values after a restart. The `apply` that adds the key also requests the next batch, so no catalog has only the key.

**Cost.** Until that batch, a read of such an erased key folds its events since the erasure, in the views over that stream.

**Tests.** `AddedKeyErasureTest.batchThatPrecedesTheKeyRevealsNoErasedEvent` and `otherEntityHasTheSurrogateFromTheAdditionOfTheKey`.
