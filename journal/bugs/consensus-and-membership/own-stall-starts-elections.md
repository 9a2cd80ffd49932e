# A node's own stall started elections

**Found by** a developer (a model), with the `scale` drill on six CPUs. With no fault, its 2,000 partitions had up to 3,550 elections a second for
over a minute, unrelated keys were stale, and writes got 503. [Overload](../../write-fairness.md) had caused elections before.

**Cause.** After a stall of its event loop, a node ran its timers before it had read the frames that had arrived meanwhile. Followers dropped their leaders,
and leaders resigned for a lost quorum. The stall also counted as a slow leader's round trip. Each round of elections caused the next stall.

**Fix.** A peer's silence counts only up to the time at which the tick was due, until the loop has run again for as long as it was late, or for 100 ms. A
follower does not campaign against a live leader within 400 ms of its own stall. No safety rule depends on a timeout.

**Failed attempt.** Discounting the silence alone left the pre-votes against a slow leader, which both followers granted.

**Cost.** A stalled node notices a dead leader up to 100 ms and one tick later.

**Test.** `StalledLoopElectionTest`.

**Left.** A leader that stalls for over 300 ms beside running followers is still replaced, since they cannot tell that from a pause. The wrong `DOWN`
states at the start of [1,000 processes](../../thousand-processes.md) were not examined.
