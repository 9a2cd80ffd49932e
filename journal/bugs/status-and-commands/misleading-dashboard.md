# The dashboard misled in nine ways

**Found by** an independent tester (a model), in a browser; the last one by reading.

| symptom | cause | fix |
| --- | --- | --- |
| All partitions were green while a source was 8 s behind. | The count and the map used only the log's age. | A stale source's age applies to its partitions. |
| A key's values stayed after another view was selected. | Nothing handled the change. | The look-up is cleared. |
| With one node of three, "has not answered" hid the problems. | Each refresh waited for the stages, which wait for the other nodes. | The stages load separately. |
| A view with 300,546 failed events had no note. | The count was not read. | It is a badge. |
| Right-to-left strings reversed a list. | The list was one run of text. | Each element is a `bdi`. |
| A long list crushed the feature names. | Automatic table layout. | Fixed layout. |
| A `STALE` badge did not age. | Only `FRESH` had an age. | Both have one. |
| At 390 px, the fourth problem was hidden. | The list had a height limit. | It has none. |
| Without `JSON.rawJSON`, large integers were silently rounded. | Such a browser cannot keep the digits. | They are marked as rounded. |

**Cost.** Many problems push the figures down the page.

**Test.** `DashboardDisplayIntegrationTest` has one test for each row.

Another tester (a model) saw a feature named `constructor` show a function's source when another feature had an error. The look-up read
`feature_errors` through its prototype, and now uses `Object.hasOwn`. The same class tests it.
