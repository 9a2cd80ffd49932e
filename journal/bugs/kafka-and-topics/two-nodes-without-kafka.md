# A topic's share had no reader if two nodes lacked Kafka

**Found by** an independent tester (a model). **Fixed.**

All keys stayed stale, although the third node reached Kafka.

**Cause.** Each part had one possible standby: the reader of the previous part.

**Fix.** `StandbyChain` continues past each part that has needed a standby.

**Cost.** A part behind another silent one gets its standby 1 s later.

**Test.** `TopicReaderFailoverTest.coversEverySilentPartUpToTheNextWorkingOne`.
