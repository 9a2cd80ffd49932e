# A restore was stale if an older backup was restored first

**Found by** an independent tester (a model). A topic was replaced between two backups. After a restore of the first, a restore of the second was `STALE`, and reported a topic change that had not happened.

**Cause.** The first restore counts as a replacement, and its catalog has the earlier topic. [An earlier fix](bug-restored-later-topic-is-not-held.md) had removed the check that skips a stream with an earlier topic generation.

**Fix.** `LaterTopics.hasEarlierTopic` restores that check. What such a replacement read from the earlier topic is not reported.

**Test.** `RestoredTopicTest#replacementWithAnEarlierTopicIsNoChange`. The check also covers the topic case of `#uploadFromBeforeTheBackupIsNoChange`, so that test got a second case that only the version comparison passes.
