# A slow store stopped an erasure and all segment uploads

**Found by** an independent tester (a model). With 50 ms of S3 latency, an erasure stayed `PURGING`, no segment was uploaded, and `status` had no problem.

**Cause.** A purge's next collection was due 3 s after the start of the last. One that took longer was thus always due, and the leader never uploaded the segments that would make its tails obsolete. The same held for a regular collection that failed late.

**Fix.** Both intervals start when a collection ends or fails. `status` names a purge of objects that has taken over 2 minutes.

**Cost.** A purge takes 3 s more than its collections for each pass.

**Tests.** `SlowStorePurgeTest`.
