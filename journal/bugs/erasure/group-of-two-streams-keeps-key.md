# A group over two streams kept an erased key's events

**Found by** an independent tester (a model). A view grouped by `card_id`, which was a key in only one of its two streams. Until the batch, the erased card's group kept all its counts.

**Cause.** `ErasedGroups` folded a group from its later records only if the field was the entity's key in every stream, since the fold also drops the other streams' earlier records.

**Fix.** One such stream suffices. The features of the others are named as incomplete.

**Cost.** Until the batch, those features of that one group lack their earlier events. An exact answer would have to merge the folded row with the stored one, at an offset that the stored one may have left.

**Test.** `PendingErasureTest#groupLosesTheKeysEventsBesideAStreamWithoutThatKey`.
