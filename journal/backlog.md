# Pacing a backlog

**Problem.** A producer that sent ten minutes of backlog saturated the nodes, and 17 to 68% of other clients' decisions were late. An
independent tester (a model) found it. Batches of 1 MiB also held the event loop for over 100 ms each.

| option | assessment |
| --- | --- |
| Backfill's permits, with a minimum | They are zero while any partition of the node is stalled, so a topic would never catch up on the others. Not built. |
| Refuse large late writes, so that the client halves them | The client sheds events after refusals. Not built. |
| Small late batches | A key's rate is a batch for each round trip, so a busy key would never catch up. Not built. |
| The leader delays a write in the client's one queue | A gateway shares its client, so other producers' events would wait too. Not built. |
| **The client sends a backlog apart, and the leader takes a prefix of each batch** | Chosen. |

The client marks the backlog, since a leader of a large cluster sees only a record or two of each producer. It also knows the timeouts,
and names the least prefix that meets them. So the leader needs no minimum rate that would have to suit both a 5 s HTTP request and
a full buffer with 110 s.

The first version had a flaw: after an outage all traffic is backlog, and delay from another cause, such as steal time, could hold the limit
below the live rate for good. Runs through the gateways under steal time had acknowledgments of 13 to 26 s, which we suspect was this.
A leader now remembers its usual rate, and always allows 1.25 times that in all.

Live lookups now have four threads instead of one, since they mostly wait for the disk.

**Result.** Three nodes, their clients and a packet router shared three CPUs, with 450,000 events of backlog. Each figure is one run.

| | decisions not fresh in 50 ms | slowest other write |
| --- | --- | --- |
| before | 68% | 7.5 s |
| paced, with a target delay of 8 ms | 6.8%; 1.1% | 0.6; 0.8 s |
| paced, with 5 ms (kept) | 0.6% | 0.9 s |
| the same events as a backfill, in 45 s instead of 19 | 0.65% | 0.4 s |

On eight CPUs, no decision was late in three runs, and the backlog took 9 to 11 s. Two runs reported 6 and 267 backlog events as `DUPLICATE`, as after
a resend. The cause was not isolated: three runs with the checker and transfer counts had no duplicate, transfer or violation.

Beside `kestrel.yaml` on day 35, three HTTP producers each sent 3,000 events a second that were up to 3 days late. All 90 requests succeeded, in 3.3 s at most,
where [48 of 135 had failed](bugs/duplicates-and-order/late-events-block-other-producers.md). Their 5 s timeout leaves little to pace, and 0.8% of decisions were late in that one run, on six CPUs of a busy machine.

## Producers that share a client

A gateway kept one order for each key across all of its producers, so a current event waited up to 3.7 s behind another producer's backlog. No promise needs that order.
A write now names its producer: an HTTP request, a Kafka producer's host and `client.id`, or a topic's reader. Only that producer's later records wait.
A Kafka connection would be too narrow, since a producer that reconnects may still have a write in progress.

## A burst of current events

One producer sent 50,000 current events every 5 s, a rate far below capacity. Each request kept all three loops busy for about half a second, and decisions with `write` waited behind its entries.
An independent tester (a model) found 9% of other clients' decisions late. Only age made a backlog, although the pacing does not depend on it.

| option | assessment |
| --- | --- |
| A limit for each call | It misses a loop of single writes, and would pace a producer whose steady traffic comes in large calls. Not built. |
| The leader counts each connection's records | A gateway shares its connections among producers, and a leader of a large cluster sees little of a burst. Not built. |
| **The client marks what exceeds its own recent rate** | Chosen. It allows 4,096 events plus half a second of that rate at once, and then four times the rate. |

The recent rate counts only unmarked events. So a rare burst never raises it, while a steady producer's grows until nothing is marked.

| CPUs of the nodes | build | late beside requests of 50,000; p99 | late beside requests of 500; p99 |
| --- | --- | --- | --- |
| 4 | after | 0.0%; 52 ms | 0.0%; 31 ms |
| 2, saturated | before | 35%; 1,008 ms | 0.3%; 89 ms |
| 2, saturated | after | 9%; 201 ms | 74%; 1,004 ms |

Each row is one run. In the last, the nodes were still overloaded from their cold start during the small requests, of which no event is marked.

**The cost is the large request's own time,** since the limit starts low. On an idle cluster with three CPUs in all, these are three or four HTTP requests each, in ms:

| events | 0.4.0 | paced |
| --- | --- | --- |
| 500 | 15 to 29 | 12 to 19 |
| 2,000, without pauses | 70 to 98 | 90 to 121 |
| 10,000 | 131 to 293 | 632 to 942 |
| 50,000 | 845 to 1,321 | 1,890 to 2,065 |
| 50,000, without pauses | 1,023 to 1,559 | 2,087 to 2,831 |

A leader could skip the pacing while it answers no reads. But clients that prefer a zone read only from its followers, whose loops the burst would delay. Not built.
