# A restored topic's references became invalid

**Found by** an independent tester (a model). Payments came over HTTP after the backup, and their chargebacks from a topic. The restored cluster read the topic again before the payments were resent, and stored 10 chargebacks that had counted as invalid.

**Cause.** A topic's record waits for a missing event only while a source of the referenced stream lags. Direct writes have no source.

**Fix.** The topic waits until `accept-loss`, as [for a lookup](restored-topic-looks-up-lost-rows.md).

**Test.** `RestoredTopicTest#topicWithAReferenceWaitsWhileItsReferencedStreamIsResent`.
