# An old disk kept the events of an accepted loss

**Found by** a review, and reproduced in the simulator. A follower started from a disk copy that preceded `accept-loss --object`, after that batch. While its downloads were slow, it replayed a new view version from its own segments, and then counted 200 events where the other replicas counted 0.

**Cause.** A replica rewrites each segment that lacks a batch. The erasure of a lost object removes no record, so the rewrite kept them all and marked the segment as current.

**Fix.** A follower does not rewrite a segment that lacks the complete batch of an accepted loss. It downloads the manifest's object instead (`SegmentSet.precedesAcceptedLoss`). No fold reads such a segment.

A leader still rewrites: if all replicas have old disks, the object may be deleted, and the local segment is the only copy. So an old disk that leads before its downloads have ended can keep the records.

**Cost.** Such a follower downloads all of its local history again, since the erasure has only a hash of the object's key.

**Test.** `ObjectStoreTest#diskFromBeforeAnAcceptedLossAgreesWithTheOtherReplicas`
