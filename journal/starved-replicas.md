# Starved replicas and READY

## Problem

On 100 machines at the full load, all three replays stood at 99% for over three minutes. Eighteen nodes had permits for about 0.1 core, while the other nodes' replay threads were idle.
`READY` waited for every running replica, and the starved nodes spent their few permits on folds that a peer could have done.

## Changes

| change | in `SharedReplayTest` |
| --- | --- |
| A `BuildStatus` offers the node's mean allowance while its replica could start the fold. A node leaves the fold to a peer that offers three times its own. | The starved one of three nodes folds under a fifth of the events, instead of a third. |
| Once two replicas of each partition serve a version, the others have a tenth of the replay's time, and at least 5 s. | A version whose third replica gets no CPU time is `READY` within 12 s, instead of never. |
| The late node continues as `REPAIR` work, which has a minimum byte rate, and stays ready. | |

A running fold already moves when a peer measures it as slow, so that has no new rule.

## Options

| option | why not |
| --- | --- |
| `READY` as soon as two replicas serve | Every promotion would meet a third replica that refuses reads for its last seconds. |
| Treat the late node as a restarted one | `RECOVERY` has no limit on CPU time, and makes the node unready. It is the node that can least afford that. |
| Report "starved" to the metadata leader | A node can also be late for its disk, its network or a restart. The elapsed time covers all causes. |

A node repairs only if all of its replicas were serving voters when the version became `READY`. Otherwise it recovers as before, so that a restart or a move never counts a replica without the version as complete.
A regrouping still waits for every replica, since it deletes the rows that reads use.

## At full size

In the [15-minute run](paced-cluster.md), the last node finished the card view after 539 s, and 90% after 454: 1.19 times. The device view had 1.18, and the merchant view 1.15.
The first reading was 1.4 times. That node had finished after 412 s, and the summary counted its recovery from the run's crash as a replay. The real last three were neighbors with 59 to 67 replicas, whose replay threads were busy to the end.
