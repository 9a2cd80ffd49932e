# A late read of a topic counted different events once

**Found by** an independent tester (a model). **Fixed**, except for the first copies under "Open".

An initial load counted 30 records, a day apart with one id, as 1. Read live, each counted.

**Cause.** The 2 minutes for a resend counted from the log's acceptance, and a load accepts all days within seconds.

**Fix.** A write carries the Kafka timestamp of each record that is read over 3 s late. The leader keeps it beside the recent id, and a resend with another event time must be within the window by both clocks. Writing the load as backfill rows was rejected: a restamped resend would count twice.

**Cost.** 4 bytes for each recent id of a table with late records, and an optional field of a write, which an earlier leader skips. Only the appending leader has the timestamps. For 2 minutes after an election, a late record is compared by event time instead, and a live one matches by its id alone.

## A resend that is read minutes after its first copy

Two restamped copies still counted twice if a restore or a stall lay between their reads. Ids leave memory after 2 minutes, and a segment's filter needs the event's second.

**Fix.** For a record that is read over 5 s late, the leader also searches history by key and id. `IdentityFilter` is built on demand for the segments that were written
since the record's window began and overlap it in event time. A match must have been appended in or after that window. Its event time stands for its send time, and must be within the window
of the resend's event time or timestamp.

| option | why not |
| --- | --- |
| Probe the stored filter for each second of the window. | 250 probes for each record, and as many times the false positives. |
| The reader reads the previous 2 minutes again. | It misses a resend in a Kafka partition that lags the first copy's. |
| Match by the first copy's log append time alone. | An id that a load has stored would then swallow a different event that is sent during the load. |

**Cost.** One scan of each such segment's keys and ids, 2 bytes of cache for each of its records, and a history lookup for each late write. It was not measured. No format changes.

**Open.** A first copy whose event time is far from both of the resend's times is missed. So is such a copy that was itself read late, if its partition changes its leader before the resend. Only a send time in the log and in segments would tell it from a reused id.

**Failed attempt.** The leader stored the send time as the event time of an alias, for each event that was over 5 s from it. That needs no new format, and counted the resend once.
But an alias is also a copy by its time. An hourly event that reuses its id, and is sent an hour late, was then a `DUPLICATE` of the previous one's alias: `idWhoseEventTimeIsTheSendTimeOfAnEarlierEventCountsAgain` failed.
It also stores each late event twice, and keeps its fields past its retention.

**Second failed attempt.** A new record kind, with no fields, held the key, the id and the send time of each live event that was over 5 s from it. It matched only by send time, so all of `LateTopicResendTest` passed.
Recent ids, scans and the collection of erased ids skipped it, and any batch of erasures with its key deleted it. With such records for every stream, 60 simulator seeds with key changes passed. It was not kept, for these results in the simulator:

| case | without | with |
| --- | --- | --- |
| An event arrives 100 s before the end of a retention of 1 h. Its key is on disk 30 minutes later. | no | yes, since the new record expires by the send time |
| History of 200,000 events with a UUID and two fields, each 10 s late | 5.1 MB | 7.7 MB, and twice the offsets |
| A first copy that was read late, a restart, and then the resend | counts twice | counts twice, since the table of recent ids loses its send times |

So every topic with a delay upstream would keep keys past their retention and store half as much again, and a part of the bug would remain.

**Not built.** A send time column would have none of those faults. It needs a segment version, a field in each log entry, and an index of segments by that time.

**Tests.** `LateTopicResendTest`, whose `resendOfAnEventWithAnOldTimeCountsOnce` and `resendOfALoadedEventWithAnOldTimeCountsOnceAfterARestart` are expected to fail; `RecentIdsTest`; and `TopicIntegrationTest.countsAndEvaluatesALoadedRecordAsIfItHadBeenReadLive`.
