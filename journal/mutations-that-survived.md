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
