# A former leader stayed behind after a cut

**Found by** an independent tester (a model), on separate processes.

**Symptom.** After a 12 s cut had healed, the former leader's replica stayed behind for up to 38 s.

**Cause.** Its log ended in uncommitted entries. It rejected the leader's probe at its last index, and asked for entries after its commit index.
But if the next append arrived before that reply left, it started beyond the log, and replaced the request by the last index. The leader
then sent the same probe again, for as long as two appends shared each reply.

**Fix.** A reply reports the lowest index of all rejections of one probe. **Cost.** None.

**Test.** `FollowerStateTest`.
