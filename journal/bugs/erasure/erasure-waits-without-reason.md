# An urgent erasure waited, and the status had no reason

**Found by** an independent tester (a model). **Fixed.**

Beside a view that took 60% of an event loop, an urgent erasure took about 150 s, and `status` had no problem.

**Cause.** A batch rebuilds each feature group on slack, and admission held that back, since live latency was above its baseline. The status has such reasons only for view versions, and the rebuilt group belongs to none.

**Fix.** `ErasureWaits` gives a warning with that reason, or names a replay, a rekey, a split or a node that is down. Live traffic keeps its priority, so the batch is no faster: one run took 117 s.

**Cost.** One optional component in the status message.

**Tests.** `RekeyLimitsTest.statusSays*`.

## The last step, with an object store

An independent tester (a model) saw `PURGING` for 27 to 89 s on tiny data, with no reason. A split waits for the batch, and says so.

**Cause.** A log tail in the store may have an erased key beside later records of any partition. It is deleted once those are sealed and uploaded, and beside writes the next seal takes 30 to 90 s.
The status named objects only after 2 minutes, and nothing in the other steps.

**Fix.** A leader reports such tails at once. If no node has a reason, `ErasureWaits` names the step and the first node that has not finished it.
The batch is no faster, and the status has a warning during most of each batch.

**Test.** `ErasureWaitReasonTest`.
