# Old disks served an erased key

**Found by** a review, and reproduced by an independent tester (a model). Three nodes started from earlier snapshots, and served a key whose erasure was in the object store.
So did a partition that was recovered before the metadata.

**Cause.** Only a recorded loss imported the store's erasures. Three old disks record none, and a recovered partition served before any leader had.

**Fix.** Each starting process lists `erasures/` (`ErasureCheck`). An erasure is stored after its commit, so a node whose catalog lacks one of its own cluster's serves nothing until it has caught up.
If the metadata leader lacks one, it records a loss, which imports them. That delta is void unless the leader's metadata was the newest.

**What cannot be fixed.** If the store does not answer, the nodes have the same disks and messages as after a power loss during an outage of the store. They must serve then, and so do here.
They repeat the listing until it succeeds. Without a store there is no evidence at all. Release 0.3.0 stored no owner, so its erasures could be a rehearsal's, and are no evidence either.

**Cost.** One listing at each start, for which reads wait up to 3 s, and during an outage of the store all 3 s.

**Tests.** `OldDiskErasureTest`, whose `oldDisksNeverServeTheKeyDuringAnOutageOfTheStore` is expected to fail.

Checked by a review (a model): the proof holds while the store is silent, since restarts must not depend on it; the 3 s are a choice. The fix was incomplete: one failed listing ended the wait, and the key was served for 5 s. Reads now wait while it is repeated (`oldDisksNeverServeTheKeyIfTheStoreAnswersWithinTheListingTimeout`).
