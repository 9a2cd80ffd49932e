# An urgent erasure waited, and the status had no reason

**Found by** an independent tester (a model). **Fixed.**

Beside a view that took 60% of an event loop, an urgent erasure took about 150 s, and `status` had no problem.

**Cause.** A batch rebuilds each feature group on slack, and admission held that back, since live latency was above its baseline. The status has such reasons only for view versions, and the rebuilt group belongs to none.

**Fix.** `ErasureWaits` gives a warning with that reason, or names a replay, a rekey, a split or a node that is down. Live traffic keeps its priority, so the batch is no faster: one run took 117 s.

**Cost.** One optional component in the status message.

**Tests.** `RekeyLimitsTest.statusSays*`.
