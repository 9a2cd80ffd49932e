# An unclean election skipped records with no recorded loss

**Found by** an independent tester (a model). **Fixed.**

With `start: latest` and no record read yet, 30 records that Kafka still had were skipped. In another case, 20 acknowledged records were truncated ahead of a lagging reader. Answers were `FRESH`.

**Cause.** A start offset had no leader epoch, so the consumer did not validate it. End offsets were never validated.

**Fix.** A start is stored with its leader's epoch, and a position without one takes the current epoch. After an election, `EndOffsetProber` asks where the former epoch ends, and records a loss if that is below an end offset that it has seen.

**Cost.** One request for each election. Records that were truncated before any reader saw their offsets leave no trace in Kafka.

**Test.** `TopicSimulationTest.storesALeaderEpochWithAStartAboveOffsetZero` and `recordsALossIfUnreadRecordsAreTruncatedAndTheirOffsetsAreReused`.
