# Accepting a former topic's loss discarded the restore's report

**Found by** an independent tester (a model). After a backup, a stream moved to another topic, and Kafka deleted the former topic's records. The restored cluster needed two `accept-loss` commands to get the former topic on time, and then answered `FRESH` with 50 of 100 events.

**Cause.** `TopicRoutes.acceptLoss` took the [restore's report](restored-later-topic-is-not-held.md) before the topic's own loss.

**Fix.** Each command accepts one loss: the topic's, else a wait for a schema, else the restore's.

**Cost.** For a stream with a topic, accepting the restore's loss first reads the topic's state and the cluster's status.

**Test.** `TopicRoutesTest#acceptsTheTopicLossBeforeTheRestoreLoss`.
