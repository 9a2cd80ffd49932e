# A process that was replaced during a move formed a second quorum

**Found by** a review, and reproduced in the simulator in four variants.

**Symptom.** A paused voter or learner was replaced while its group had a learner. After the move, the former process resumed and reached
one voter. They elected a second leader, and committed other entries than the rest of the group.

**Cause.** [The earlier rules](superseded-process-votes.md) rely on every voter having adopted the replacement. But a voter's start does not
wait for a learner, and a learner's start needs only a majority.

## Fix

| counterexample | rule |
| --- | --- |
| One of the next voters knows only the former process. | `IncarnationCheck`: a leader changes the voters, other than to a pair, only once their reports name the processes that it has adopted. |
| The former process never reached that voter, so it looks like a restart. | If either is no voter in the replica's own log, a leader or candidate counts as a known member only after contact. Otherwise the replica repeats the restart rule. |

The reports are requested after all kept voters have stored the previous membership. So before a voter of four is removed, each start has
either reached all four, or is seen in the reports. The check also gives every current process contact with every voter, so the second rule
blocks no healthy replica.

A first version took a late report as contact, and as the known membership. A resumed learner that had not reached its vote floor then
learned of its own promotion, and voted. The restart rule also kept confirmations from before a further reporter became necessary. It now
discards them; no test shows that this is needed.

## Rejected

- **Waiting for learners at a start.** A dead learner would block every restart in its group.
- **Ignoring a restarted peer until it asks for a report.** After `recover`, it never asks.

## Cost

A promotion, and the removal of a fourth voter, each take one more step of 50 ms. They wait while two of the next voters have not reached each
other since either started. The messages are unchanged.

**Test.** `ReplacedProcessDuringMoveTest`; `scripts/mutate incarnations-of-next-voters uncontacted-learner`.
