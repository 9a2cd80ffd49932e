# Future timestamps hid a Kafka source's lag

| found by | how it showed | cause |
| --- | --- | --- |
| An independent tester (a model), by reading | One heartbeat dated 4 minutes ahead was reported as the watermark, which makes a lagging source fresh for 2 s. | Heartbeats bypassed `FutureEventFilter`. |
| A review of [the proof for fast clocks](../clocks-and-sources/source-watermark-too-high.md) | A producer that is 5 s fast and 5 s behind reported the present. | Its records' timestamps show the lead, and were not used for that. |

**Fix.** Heartbeats pass the filter. Each record's time is lowered by its timestamp's lead beyond 100 ms. Both only lower a watermark.

**Cost.** As in Java, a producer on a machine over 2 s fast is stale even if its event times are right. A fast producer's heartbeats count after their first second.

**Tests.** `ProduceHandlerTest.reportsCorrectTimesAfterAHeartbeatFromTheFuture` and `fastProducerClockHidesNoLag`.
