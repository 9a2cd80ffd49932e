# A restore was stale if an older backup was restored first

**Found by** an independent tester (a model). A topic was replaced between two backups. After a restore of the first, a restore of the second was `STALE`, and reported a topic change that had not happened.

**Cause.** The first restore counts as a replacement, and its catalog has the earlier topic. [An earlier fix](restored-later-topic-is-not-held.md) had removed the check that skips a stream with an earlier topic generation.

**Fix.** `LaterTopics.hasKnownTopic` takes a lower generation for no topic change. What such a replacement read from the earlier topic is not reported.

**A defect of the first fix,** found by an independent tester (a model): it skipped the whole stream. A replacement that had moved to the backup's topic in fewer steps got a field, and the next restore read 50 records without it.
The fields and settings now always count. From feature level 4, so does another topic that the replacement took after the backup's last topic change, unless it was the stream's first.

**Test.** `RestoredTopicTest#replacementWithAnEarlierTopicIsNoChange` and `#replacementWithALowerGenerationKeepsItsChanges`. The check also covers the topic case of `#uploadFromBeforeTheBackupIsNoChange`, so that test got a second case that only the version comparison passes.
