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

## Feature level 1

Peers do not share their time at level 1, so windows stayed 8 s behind there. But every frame has its sender's monotonic clock, which kept
counting. `TimeLossEstimator` remembers cluster time minus that clock, and does not update it from frames that may have been queued. The estimate is
therefore absolute: steps do not add up their errors, and two peers' reports of one loss do not count twice.

An estimate of 1 s or more ends the trust in the time, so the node neither answers nor stamps events by the slow one. It also ignores queued
samples, since those of a dead peer would agree with the stopped clock. If no majority and no peer sets the time in 500 ms, the estimate does. Applying it at once would
let one peer's monotonic clock, if it jumped, move the time of healthy nodes.

**Cost.** A resumed node refuses requests for one round trip, or for 500 ms at level 1 if its wall clock is outvoted.

**Tests.** `WrongClocksTest` and `ClusterClockTest`.
