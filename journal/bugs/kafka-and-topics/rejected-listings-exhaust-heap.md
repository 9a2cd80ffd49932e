# Listings of invalid records exhausted the heap

Found by an independent tester (a model). 16 concurrent listings of ten 7 MB records ended a 400 MiB node. No share covered a replica's scan,
the pages of up to 32 partitions in each listing, or the JSON, which took a string, its bytes again, a doubling buffer and a copy.

| option | result |
| --- | --- |
| Reserve 32 maximal pages. | Not built: 256 MiB. |
| Query one partition at a time. | Not built: it slows the usual listing of a few small records. |
| Count first, then request pages whose counted sizes sum to 8 MiB, or one page. | Chosen. It costs one more scan of each partition that has records to list. |

The pages and the JSON take a reservation of `RequestMemory`. The JSON is measured and then allocated once, since three times its size would exceed
a small node's limit. Scans reserve from the share of history merges, so the scan of a large page can wait for a merge.

Tests: `RejectedListingHeapTest` and `RejectedRecordsSimulationTest`.
