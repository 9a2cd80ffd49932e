# Three reports named a wrong cause or amount

**Found by** independent testers (models) and a review.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| With both index nodes down, `status` showed a replay at 12% as 100%. | A partition with no report lost its total, but kept its count. | It keeps its last total too. | `IndexNodesTest.replayKeepsItsTotalWhileTheIndexNodesAreDown` |
| `backfill --time-zone` rejected rows whose event time is also a `string` field, for having no zone. | The options applied only to a time that is stored as a number. | They apply to the event time. The field keeps its text. | `CommandsIntegrationTest.timeZoneAppliesToAnEventTimeThatIsAStringField` |
| A write of an interrupted thread, or during `close()`, was reported as a full buffer. | Every failed reservation had one message. | The message names the cause. | `FreshpipeClientTest.writeOfAnInterruptedThreadNamesTheInterrupt`; none for `close()` |
