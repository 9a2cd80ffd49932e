# The dashboard hid operations, outages and a source's lag

**Found by** an independent tester (a model), in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| Compare with a `read` token opened a dialog that only another token closed, and the header stayed green behind it. | Every 403 asked for a token, and an open dialog suppressed the outdated state. | A refused `POST` shows its error. An open dialog sets the header to "Token required". |
| An erasure, a split or a rekey gave "no job". `freshpipe status` omitted erasures. | The page showed only scans, and the status had no erasures. | The status counts erasures by state. The page lists all three. |
| The serving node's outage was a blank gap, a new page gave a peak without its period, and one unknown sample hid the peak. | A failed poll added no sample, and an unknown age was the highest. | A failed poll is an unknown sample. The text has the highest known age, the last unknown one, and the first sample's time. |
| A source 1.7 s behind gave "1.99 s left". One without a view gave "Stale partitions: all". | Only a stale source counted, and the table ignored `has_view`. | The time left is the lower of the replica's and the source's. |
| A group value with a vertical bar could not be read. A phone's width left three letters a line for a view's name. | The bar had no escape, and the column no minimum width. | `\|`, and a minimum width. |

**Tests.** `DashboardDisplayIntegrationTest`, in Chromium.
