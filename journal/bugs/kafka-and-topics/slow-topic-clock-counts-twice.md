# A topic's producer with a slow clock made decided payments count twice

**Found by** an independent tester (a model). **Fixed.** Release 0.3.0 did not have it.

A payment went to a topic with a Kafka timestamp 3 minutes in the past, and 1 s earlier or later to a decision with its own `event_time`. Both counted.

**Cause.** [Send times](../duplicates-and-order/initial-load-drops-reused-ids.md) took any old timestamp for a late read, although the producer sets it.

**Fix.** A record follows the last barrier whose input was read before it, so its send time is at least that barrier's. A reader that is caught up therefore passes no send time.
The stored positions have that bound too, for the records that a new reader finds before its first barrier. A timestamp in the future counts as now.

**Cost.** An optional component of each stored position, which 0.3.0 ignores. The reader of an idle topic stores its positions every 30 s.
Old records that are copied into a topic while it is being read count as sent at that time, as in 0.3.0.

**Limit.** Within a backlog of over 2 minutes, only the timestamps tell when a record was sent.

**Test.** `TopicSimulationTest.barriersBoundTheSendTimeOfARecordWithAWrongTimestamp`.
