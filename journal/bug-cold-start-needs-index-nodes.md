# After a full stop, writes wait for index nodes (open)

**Found by** an independent tester (a model), as a regression of [the fix for wrong clocks](bug-minority-of-clocks-sets-time.md). Three replica nodes
started without their three index nodes, and acknowledged no write in 30 s.

**Cause.** The first trusted time needed a strict majority of all six machines.

**Failed attempt.** If most clocks are right, any half includes a right one. So e6c2a58 left out one stopped index machine of an even number of voters, and
the tester's script passed. But exactly half of the clocks could then set a wrong time: the simulator's `HALF_OF_CLOCKS_WRONG` gave a wrong feature value
with seed 2120. The attempt is undone, since a wrong answer is worse than the wait.

Running nodes receive the same frames whether their own clocks or the absent ones are wrong. The next step is to give only replica nodes a vote, which
changes the assumption to "most of their clocks are right".

**Expected failure.** `WrongClocksTest.replicaNodesStartWithoutAsManyIndexNodes`.
