# A retry's position was below its session

**Found by** an independent tester (a model). A client read a count of 4, and then decided on an event that a producer had stored. Its hedge returned `FRESH` with a count of 0.

**Cause.** A retry took any duplicate for its own copy, and no client compared a position with the session.

**Fix.** A position below what the session had observed at the event's first send becomes a `latest` read. Java's `Session` and Python's remember that first send for 2 s, so later reads do not cost a retry its position. A token carries the last 16, as entries that earlier releases take for unused partitions. Python also checks its recent results and writes, which a token with `~` may omit.

**Failed attempt.** Taking an HTTP retry's token for its first send. A recorded history showed that callers who pass each token on then lost their positions.

**Rejected.** A `latest` read whenever the token omits the partition. Every hedge of a concurrent client would then count its own event.

**Cost.** A map entry for each key of a decision, for 2 s. A token grows by up to about 200 bytes.

**Test.** `DecisionPositionTest`, `SessionRulesIntegrationTest` and `test_sessions.py`.
