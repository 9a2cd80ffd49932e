# Mutations that survived

A run of all mutations showed that later fixes had made some detectors miss their rule. No rule was missing from the product.

| mutation | why it survived | detector now |
| --- | --- | --- |
| `equivalent-times-without-order` | `first` now reads exact times for another reason, and the test's `last` came from a segment that is read exactly in any case. | `DenseReplayTest.usesExactTimesForTheLastValueOfAWholeSegment` |
| `learner-report` | None of 2,000 seeds of `HIDDEN_PROMOTION` failed. The likely cause is that promotions have a further step, which its fixed delays miss. | `HiddenMembershipTest`, which waits for the promotion itself |
| `committed-removal` | None of 2,000 seeds of `UNCOMMITTED_REMOVAL` failed. The likely cause is that a voter which still campaigns is no longer removed after 1 s. | `HiddenMembershipTest`, which pauses that voter |
| `tasks-wait-for-heap` | `FoldHeapTest` had at most 27 open sections with and without the rule, below its limit of 80. | `HeapReservationsTest.tasksTakeTurnsBetweenTheirSteps` |

## The pair scenarios formed no pair

`learner-before-voter` also survived `HIDDEN_PROMOTION`, and the guess about fixed delays was wrong. In six of six traces, the scenario's first wait timed out.
Both scenarios cut a voter from its leader only, and such a voter is no longer removed after 1 s. They now cut all of its links, and fail unless the removal follows.
They detect `committed-removal` and `learner-report` with seed 1, and `learner-before-voter` with seed 26. `HiddenMembershipTest` stays.

## The run before release 0.3.0

All rules had not run together since shards, append rounds and shared folds. Again no rule was missing from the product, but tests had stopped reaching theirs. `mutate --check` cannot show that, since it only matches text.

| mutation | why it survived | now |
| --- | --- | --- |
| `down-node-stays-clock-voter`, `estimate-lost-time`, `id-of-moved-directory` | A later rule covers the test's case too. | Each has a test of the case that only it covers. |
| `surrogate-is-no-first-key` | The test ended before the erasure's batch, so no record had a surrogate. | The test also waits for the batch. |
| `capped-replay-is-preempted` | A build's first slice needs no permit, so the capped replays of one segment ended at once. | The test has 12 segments, and asserts that they still run. |
| `needed-entries-exceed-memory-limit`, `full-tail-keeps-reads-fresh` | `FullTailTest` no longer needs an overflow, also with three times the burst. The cause was not traced. | `FollowerStateTest` |
| `collection-reads-foreign-manifests` | Not traced. | `CollectionTaskTest` |
| `position-is-not-before-the-base` | The update journal keeps the same bound. | The redundant bound is deleted. The mutation now removes the journal's, which `PastOffsetTest` detects. |
| `backfill-has-its-own-job` | A pause now throttles tasks, not a job, so the job id affects only fairness. | `HistoryLookupTest` checks the job id. |

Three other mutants no longer compiled, and `pair-keeps-leader` had to follow a changed rule.

## The last survivors

| mutation | why it survived | detector now |
| --- | --- | --- |
| `own-stall-is-no-slow-leader` | On links of 1 ms, a fresh frame cancels the pre-vote before its grants arrive. | `StalledLoopElectionTest` also delays the links by 20 to 50 ms. |
| `shutdown-covers-second-leader` | A leader that is paused or cut off beside an unresponsive voter keeps its term, so the test had no second leader. | `RestartWithSecondFaultTest` transfers the leadership after 8 s. The removal then ends after 18 s. |
| `campaign-waits-for-round-trip` | Late grants count for a repeated pre-vote too, so the rule saves requests and no election. | `ElectionTimerTest` |
| `heartbeats-before-leader-append` | A write wakes an idle group, which applies the heartbeats too. The rule matters only between the ticks of a group that is not idle. | `PendingRecordsTest` measures the proof's age at each append: at most 28 ms with the rule, and 34 ms without. |
| `topic-compacted-batch` | Its first test needed a property that only Maven sets. | `FetchedBatchesTest` |
| `heartbeat-omits-stored-counts` | It had been deleted, since its cost stayed within a cluster test's limit. | `ReplayProgressTest` |
| `duplicate-waits` | A write of only duplicates also waits for a proof, and for the earlier writes of its queue. The rule still matters if the proof arrives before the write appends an alias. | `DuplicateCommitTest` |
| `follower-keeps-batch-id` | A copy without a batch id gets its exact age, which also identifies a client's own copy. Only the batch id identifies the copy of a concurrent write. | `ResentBackfillTest.copyOfAConcurrentWriteIsAlreadyPresentAtTheNextLeader` |
| `idle-limit-refuses-requests` | A measurement also refuses the test's Kafka batch, which exceeds the share's maximum. | `RequestMemoryTest`, with a request between the idle limit and the maximum |
