# A spare node that is down loses its vote on the time

**Found by** the simulator, in seed 48860 of 100,000. It was not run on separate processes.

**Symptom.** Four of eight clocks had one error of 12 hours. A node with a right clock and no replica started last, and was marked `DOWN` first.
The wrong clocks were then four of seven voters, and `FRESH` answers had empty windows. Two such nodes let three wrong clocks of seven decide.

**Cause.** A node that is down votes only while it hosts something. For other nodes that lasts until their replacement; for a spare one, 3 s.

**Attempt.** Counting every `DOWN` node made the expected failure pass. It was not kept: a node that died and was replaced stays `DOWN` until someone drains it.
With one such node beside three others, a cold start would serve no read while one of the three is down. With three, it would serve none at all.
That takes only ordinary failures, while this bug takes several clocks with one error, and more nodes than replicas.

A node that starts has no means to tell a spare that will return from a node that is gone. A timeout would need the time of the failure in the metadata, and only delay the case.

**Fix.** The metadata records `keepsClockVote` when it marks a node `DOWN`. The leader clears it after the replacement delay, and only while most running
machines agree with cluster time. So a removal never moves the time, and a dead node blocks no later cold start. Requiring a majority of the former voters
would keep the votes forever once half of the machines are switched off. Nodes that an earlier release marked `DOWN` have no flag, and block no upgrade.

**Cost.** A cold start within that delay needs a majority that counts the spare nodes.

**The scenario.** While the bug was open, `HALF_OF_CLOCKS_WRONG` started the spare nodes first. Its order is random again.

**Test.** `SpareNodeClockTest`.
