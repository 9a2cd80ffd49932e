# After a full stop, writes waited for index nodes

**Found by** an independent tester (a model), as a regression of [the fix for wrong clocks](bug-minority-of-clocks-sets-time.md). Three replica nodes
started without their three index nodes, and acknowledged no write in 30 s.

**Cause.** The first trusted time needed a strict majority of all six machines.

**Fix.** If most clocks are right, any half includes a right one. So with an even number of voters, one machine whose nodes are all index nodes and down does not count.

**Cost.** While such a machine is down, exactly half of the clocks can set a wrong time. The start also waits until the metadata marks it as down.

**Still open.** With fewer than half of the machines, writes wait. Their clocks could all be wrong while most clocks are right, and the running nodes
would receive the same frames. Excluding all index nodes that are down would store that wrong time in the logs, which is worse.

**Tests.** `WrongClocksTest`, which has the open part as an expected failure.
