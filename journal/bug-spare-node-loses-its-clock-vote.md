# A spare node that is down loses its vote on the time (open)

**Found by** the simulator, in seed 48860 of 100,000. It was not run on separate processes.

**Symptom.** Four of eight clocks had one error of 12 hours. A node with a right clock and no replica started last, and was marked `DOWN` first.
The wrong clocks were then four of seven voters, and `FRESH` answers had empty windows. Two such nodes let three wrong clocks of seven decide.

**Cause.** A node that is down votes only while it hosts something. For other nodes that lasts until their replacement; for a spare one, 3 s.

**Attempt.** Counting every `DOWN` node made the expected failure pass. It was not kept: a node that died and was replaced stays `DOWN` until someone drains it.
With one such node beside three others, a cold start would serve no read while one of the three is down. With three, it would serve none at all.
That takes only ordinary failures, while this bug takes several clocks with one error, and more nodes than replicas.

A node that starts has no means to tell a spare that will return from a node that is gone. A timeout would need the time of the failure in the metadata, and only delay the case.

**The scenario.** `HALF_OF_CLOCKS_WRONG` assumed that every machine votes. It now starts the spare nodes with right clocks first. Its errors, delays and checks are unchanged,
and the case that it no longer reaches is the expected failure.

**Test.** `SpareNodeClockTest`.
