# The sampled clocks could outvote most machines

**Found by** an independent tester (a model), by reading. The simulator confirmed it with 8 wrong clocks of 17.

**Cause.** A node polled at most 15 machines, so 8 were a majority. With two machines each node voted, so the machine with more nodes decided.

**Fix.** `ClockVoterSet` has the sampled peers, and one peer of every machine. The sample may move the time by less than 1 s from the offset that all
machines last confirmed. A larger move, and the first time, need a majority of all machines. Of two running machines, that is both.

Polling all machines all the time would keep 500,000 connections open among 1,000. Now a node does so only while it needs them, and idle connections
close after 30 s. At feature level 2, a starting node waits 100 ms for each machine before its own, so most adopt a peer's time first.

**Cost.** At level 1, each start connects to every machine once. Two running machines whose clocks differ by over 1 s cannot start together, since neither
can tell which is right. While one of two machines is down, the other's nodes decide, as before.

**Tests.** `WrongClocksTest.eightWrongClocksOfSeventeenChangeNoTime`, `ClusterClockTest.machineWithMostNodesDoesNotOutvoteTheOther` and `ClockVotersTest`.
