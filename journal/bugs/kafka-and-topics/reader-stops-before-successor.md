# A topic's reader stopped before its successor had caught up

**Found by** an independent tester (a model): on busy CPUs, a topic's views were stale for 1 to 4 s after a node returned. **Fixed.**

**Cause.** The former reader stopped 2 s after its assignment had ended. A standby then needed 1 s of silence, and its own start.

**Fix.** `HandoverRule` suspends the former reader's claims for 400 ms, every 2.4 s, and stops it once a newer claim arrives. It also stops after 30 s, or after 2 s in an initial load.

**Result.** A node returned with no access to Kafka for 12 s. In three runs each, the highest bound fell from 1.7 to 1.9 s to at most 0.8 s.

**Cost.** Two nodes read one part for longer. No test in the project has the real nodes' case.

**Test.** `HandoverRuleTest`.
