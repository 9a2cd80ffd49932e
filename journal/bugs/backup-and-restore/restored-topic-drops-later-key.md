# A restored topic lost the events of a later key

**Found by** an independent tester (a model). After a backup, a key was added on an existing field. The restored cluster read the topic before the `apply` was repeated, and stored the events with only that key as invalid: a `FRESH` count of 10 instead of 20.

**Cause.** The [hold for later fields](restored-topic-drops-later-field.md) compared only the numbers of fields. It also needed a stored position, which a backup from before the topic's first claim lacks.

**Fix.** It compares the names of the fields and of the keys, and creates the state of a topic that has none.

**Cost.** That stream's views are stale until the `apply` or `accept-loss`.

**Test.** `RestoredTopicTest#topicWaitsForALaterSetting`.
