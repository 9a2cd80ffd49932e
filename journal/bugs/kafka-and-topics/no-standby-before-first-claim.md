# One node without Kafka kept a new or restarted topic stale

**Found by** an independent tester (a model). **Fixed.**

No other node read its share after an `apply` or a restart of all nodes.

**Cause.** A part with no claim counted as loading, with no timeout.

**Fix.** A standby also starts if that part's stored positions stand still for 5 s, and stays until the first claim.

**Cost.** Each node loads the topic's state once a second until then.

**Test.** `TopicReaderFailoverTest`.
