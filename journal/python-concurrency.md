# Concurrent calls in the Python client

## Problem

A review measured 392 reads a second through one shared client, and 3,215 with plain aiohttp. The client started a thread for each
request, and ran calls one at a time, since two session tokens cannot be merged.

## Options

| question | option | result |
| --- | --- | --- |
| Tokens | Merge them in Python | Not built. It would repeat the token's format and size limit in a second language. |
| | Send all unmerged tokens | Not built. With 64 calls in flight, a request would carry 64 tokens of up to 2 KiB. |
| | After an overlap, append `~`, so that the node treats every partition as omitted | Chosen. Omitted partitions are already read with `latest`, which covers both calls. Such reads need a quorum. |
| HTTP | aiohttp | Declined: the package has no dependencies, and programs rely on that. |
| | asyncio streams | Chosen. Reading a response takes 20 lines. |
| The blocking client | A second implementation | Declined. It runs the asynchronous one on a background thread, so hedging and resends exist once. |

The first version detected an overlap by comparing tokens. An independent tester (a model) made a read miss its client's own write: a write to
an omitted partition returns an unchanged token. The client now counts the tokens that it receives.

## Figures

Reads a second, of 4,000 one-key reads. Three nodes had four cores and the client two, on a host that was busy with other work. Old and new
ran alternately; the first pair, on cold nodes, is included.

| caller | 0.2.0 | 0.3.0 | aiohttp |
| --- | --- | --- | --- |
| 1 thread | 216, 292, 371, 393 | 251, 463, 471, 516 | |
| 32 threads, one client | 350, 378, 431, 502 | 1,812, 2,167, 2,006, 2,287 | |
| 32 tasks | | 4,736, 6,124, 5,341, 6,011 | 4,768, 4,853, 4,693, 4,100 |

A DataFrame of 300,000 rows with Zipf-distributed keys took 11.5 s, in one run. Its batches are sent one at a time, to keep their order.
