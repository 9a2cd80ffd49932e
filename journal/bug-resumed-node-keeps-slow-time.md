# A resumed node kept a slow cluster time

**Found by** an independent tester (a model). One of three nodes stopped for 8 s with both clocks, and another died. The resumed node evaluated
windows 8 s in the past, and answered `FRESH` while a declared source was 6 s behind.

**Cause.** Without a majority that agrees, cluster time runs on the monotonic clock, which had stopped. The dead node's last sample also still counted, and agreed with the slow time.

**Fix.** When `SuspensionDetector` sees a loss, `ClusterClock` discards the other peers' samples and takes the time from a voter, unless a majority agrees first. Until then, the age of a source
uses the highest time that no majority contradicts.

| option | why not |
| --- | --- |
| End the trust in the time. | A loss of 1 ms would make the node unready. |
| Add the measured loss to the offset. | Frames that were queued during the suspension show it in steps, and each step understates it by a round trip. |

**Cost.** One frame to each voter after a loss.

**Limit.** Below feature level 2, peers do not share their time. Sources' ages are then right, but windows stay behind until the clock is corrected or the dead node returns.

**Tests.** `WrongClocksTest`, which has the limit as an expected failure.
