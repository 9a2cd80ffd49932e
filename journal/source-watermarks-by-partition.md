# Source watermarks by partition

## Problem

A source had one watermark, which its oldest unacknowledged event held. With one stalled partition of 20, all 189 keys of
the healthy partitions were `REFUSED`. Under a Kafka producer the same stall left those keys 25 s behind, and `FRESH`.

## Decisions

| question | choice | rejected, and why |
| --- | --- | --- |
| What does a report hold? | One time, and lower ones for up to 256 partitions. The client lists only those over 250 ms behind. | A time for every partition: 2,000 values 20 times a second, flooded to every node. |
| How do reports combine? | The greater value in each partition, with the instant of its first receipt. | The newest report: reports cross on their way. One receipt instant for all: a fast producer clock would hide a held partition. |
| When does a key stop holding its partition? | At its own acknowledgment. | At the event's result: an event with one stalled key has none for 110 s, and would hold its healthy keys' partitions. |
| How does an HTTP producer learn the partitions? | A short `timeout_ms`, and `pending_partitions` in each `UNKNOWN` result. | State on the node: the producer may use any node. The default timeout: 5 s is beyond the budget. |
| How far is a Kafka source? | Its newest acknowledged `event_time`, limited by the record's timestamp. | The timestamp alone: a producer that works through a backlog stamps old events with the present time. |

A Kafka producer cannot pass a stalled batch. Its keys therefore all go stale, and the status names it.
