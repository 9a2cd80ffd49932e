# One request for many views of a key

**Problem.** After their [groups were combined](combined-groups.md), 100 views of a card had the rows of one. But a decision was still 100 reads, each with its attempts, clocks and position in the client. At 1,800 decisions a second, 0.2% were timely.

| option | assessment |
| --- | --- |
| The node returns the whole group, and the client cuts out each view. | A client's catalog has no groups, and derived features run on the node. Rejected. |
| The answer has an error for each view that fails. | The client could not then try that view at another replica, or bind a new version's request fields. Rejected. |
| **The node answers all views at one offset, or none.** | Chosen. After an answer with none, the decision starts again with separate reads, so each view gets its usual retries and cause. |

`SharedReads` joins eight or more reads of one key, unless another read of that key lies between them, since a key's offsets must not fall within a decision.
Views with a costly or large row stay separate, so that no view waits for another's budget. The node checks each view, evaluates each group once, and indexes its values once.

A node of 0.4.0 skips the further names and answers the first view. The client sees that from the first byte, and shares nothing for a minute. So the field needs no feature level.

## What failed

- The first rule shared the views of one group. It never applied, since clients do not know the groups.
- An independent tester (a model) found that the new start lost every position of the decision: for 133 of 400 decisions beside a 2 MB view, and 4 of 400 during an upgrade. The new reads now take over the cancelled ones' state of the write.
- The first test of that passed without the fix, because the client had learned of the promotion before it sent the decision.

## Result

One run of the tester's script, with three nodes on four CPUs and the client on two, at 1,800 decisions with `write` a second:

| 200 features | timely | p50; p99, ms | cores of the nodes; of the client |
| --- | --- | --- | --- |
| in one view | 100% | 10; 24 | 2.24; 0.44 |
| in 100 views | 100% | 8; 27 | 2.20; 0.57 |
