# Large reads of an erased key's group ended every node

**Found by** an independent tester (a model). With a pending erasure of a `group_by` value, six readers of a 900 KB answer ended all three nodes. No release had it.

**Cause.** Without a permit for a large answer, a list is cut off, and the read is repeated later. The marking of features on a stream without the erased key parsed that output on the event loop.

**Fix.** It skips an output that was cut off, as the masking does.

**Test.** `PendingErasureTest#largeAnswersOfAnErasedGroupEndNoNode`.
