# A heartbeat discarded a Kafka producer's clock lead

Found by an independent tester (a model). A source with a fast clock and heartbeats was `FRESH` while 7 s behind.

A batch's last event was measured before its earlier heartbeat, which then looked like a step back of the clock. The heartbeat now counts with the later of the two timestamps.

Test: `ProduceHandlerTest.heartbeatBeforeAnEventOfItsBatchKeepsTheClockLead`.
