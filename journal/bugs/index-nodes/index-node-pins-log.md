# An index node's pin got live writes refused

**Found by** a review, as three leads against promise 5. The simulator confirmed one, and showed a fourth case.

| lead | result |
| --- | --- |
| An index node with a full disk renews its pin on the feeder's log. | Confirmed: the feeder reached the memory limit at which it refuses live writes. |
| The copy of a base gets no permits. | The same. |
| A paused replay renews the pin. | Refuted. The feeder offers no rows of a paused version, so the pin expires after 1 s. |
| A replay with a low `--max-rate` fills the disk with replaced segments. | Refuted. It keeps them only while 1 GiB is free above `disk_reserve`. After their deletion it still ends with every event. |

**Cause.** A pin held up to three seals, 12 MiB, in each partition, which together exceed the node's share for logs. Pins did yield, but only once
live writes were refused, and each log checks that every 100 to 500 ms. Clients retry, so the effect was a delay.

**Fix.** Logs drop their sealed entries at 85% of the share; writes are refused at 96%. An index node that waits for disk space says so,
and then pins nothing and starts no merge. Without that second rule the logs stay above two thirds of the share, where backfill stops.

**Declined.** An expiry for pins would restart every copy that takes longer. Dropping entries at two thirds would send slightly late followers
to history during each backfill, which runs at that limit. Neither was measured.

**Tests.** `RetainedLogTest`, `FoldHeapTest.cappedReplayLosesSupersededSegmentsBeforeTheDiskIsFull`.
