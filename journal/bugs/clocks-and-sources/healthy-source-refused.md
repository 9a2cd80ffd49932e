# A healthy declared source's keys were refused

An independent tester (a model) found each of these on node processes.

| trigger | cause | fix |
| --- | --- | --- |
| One event or report from the future | Nodes kept only the highest watermark, which aged from its receipt for 4 minutes. | `SourceWatermarks` merges claims from the future apart from the others, and an answer uses the younger. |
| A resend after the stream gained a field | The hold was keyed by the record's bytes. | It is keyed by entity, key, event id and time. |
| A stream that was created again | The reporter kept the stream's id. | It resolves the name for each report. |
| The preferred node was cut off. | It acknowledged reports that reached no peer. | It refuses them, and a Java source starts each report at a random node, which also covers a cut-off pair. |
| Added nodes | Claims spread only between nodes that share a partition, and that graph split. | They also follow a ring of all nodes, with chords. That adds up to 6 peers in a cluster of 1,000. |

Two smaller bugs came with them. A reopened source marked no event as late, since it knew only its own reports; `openSource` now asks for the
highest one. And a case-insensitive map with upper-case names was rejected, since `InputMapping` asked that map whether it had the exact name.

`SourceReportsTest`, `SourceTrackerTest`, `InputRulesTest` and `DeclaredSourcesIntegrationTest` show the cases.
