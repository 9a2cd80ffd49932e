# After a full stop, writes wait for index nodes (partly open)

**Found by** an independent tester (a model), as a regression of [the fix for wrong clocks](../clocks-and-sources/minority-of-clocks-sets-time.md). Three replica nodes
started without their three index nodes, and acknowledged no write in 30 s.

**Cause.** The first trusted time needed a strict majority of all six machines.

**Failed attempt.** If most clocks are right, any half includes a right one. So e6c2a58 left out one stopped index machine of an even number of voters, and
the tester's script passed. But exactly half of the clocks could then set a wrong time: the simulator's `HALF_OF_CLOCKS_WRONG` gave a wrong feature value
with seed 2120. The attempt is undone, since a wrong answer is worse than the wait.

**Rejected idea.** If only replica machines voted, two wrong clocks of six would set the time. That is a minority.

**Fix.** The failed attempt's argument holds under the documented assumption, but it used the time for everything. Now exactly half of the machines
can set a time that allows only writes and routing (`ClusterClock.allowsWrites`). They must include every machine with a replica node, all agree, and hear
no other machine for 10 s. That time answers no read, expires nothing and is shared with no peer. It ends when another machine completes a majority, or a clock contradicts it.

**Cost.** Writes begin 10 s later than in c74e9a4. If the assumption fails because all replica machines have the same wrong time, and all other machines
stay down for those 10 s, writes are validated and stamped by it. `HALF_OF_CLOCKS_WRONG` starts its nodes at most 1.5 s apart, so it does not reach that case. [`ClockLimitsTest`](../../limits-of-clocks.md) does.

**What cannot be fixed.** With more index machines than replica machines, the replicas are a minority, and receive the same frames whether their clocks are
right or all wrong. A slow time would reject valid events and cap their order, and a fast one would block reads, so they wait.

**Tests.** `WrongClocksTest.replicaNodesStartWithoutAsManyIndexNodes` and `timeOfHalfOfTheMachinesServesNoRead`.
`replicaNodesStartWithoutMoreIndexNodes` is the expected failure.
