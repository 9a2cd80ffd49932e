# Decisions past capacity

**Problem.** At twice their capacity, three nodes answered no decision with `write` in time. Positions bypassed [`ReadBacklog`](read-overload.md), and every read was evaluated however long ago its caller had given up.

## The node's part

| question | chosen | rejected without a run |
| --- | --- | --- |
| What is the deadline? | The time that remains at the send, counted from the arrival. | An instant on the node's clock. It would cover the wait in a socket during a pause, but needs a clock reading of each node. |
| Where is a position shed? | When its write leaves the loop's queue. The write goes on. | In a backlog, after the commit. A waiting position holds back its key's later reads, and its partition's cached rows. |
| What shows an overload? | The time that writes wait for the loop. | The time until the commit. A slow disk or a far region raises it, and shedding would not lower it. |
| Which positions? | A rank's limit on that wait: 30 ms for the lowest, and 10 for the highest. | A rank limit that a controller moves. It has state that outlasts the overload. |
| When? | Once the wait has stayed above 10 ms for half of the read's timeout, on a saturated loop. | At once. A stall of 100 ms would refuse callers who wait for a second. Limits in proportion to the timeout would make all of those callers late in a lasting overload. |

## That alone gave nothing

Three nodes shared two CPUs, and held 9,156 decisions a second. With only the node's part, and a client that sent no timeouts, **none was timely at twice that.** In a profile of one loop during that collapse:

| work | % |
| --- | --- |
| Evaluating positions, and all other reads that waited | 6 |
| Taking, appending and replicating writes, most of one record | about 35 |
| The `latest` reads that replace late positions, with their polls | over 12 |

So a refusal saves little. It is a signal, on which [the client](client-overload.md) keeps the excess to itself.

Sending the excess as ordinary writes is not enough either. Beside only 1,800 decisions a second, 16,500 writes a second saturated the same nodes, and 32 and 64% of those decisions were timely.
The payments of shed decisions must wait in the client until the nodes have time.

## With the client's part

Five clusters at a time ran on a quiet 32-core machine, each with three nodes on two CPUs and four clients on four more. Timeouts were 100 ms, and each variant ran three times.
*Capacity* is the highest rate, in steps of 25%, that was 90% timely for 3 s. One stall ends that search, so it ranged from 4,700 to 17,900 a second on equal CPUs, and the ratios say less than the rates.

| node | timely decisions a second at twice the capacity, in thousands (share of the capacity) | % timely in the third second after all nodes paused for 1 s, at 70% of the capacity with two retries |
| --- | --- | --- |
| Sheds at any load | 11.9 (0.83); 10.7 (1.17); 13.4 (1.46) | 74; 68; 63 |
| **Only at a load of 85%, or after the queue has stood for 200 ms** | 8.1 (1.10); 11.2 (0.78); 10.4 (1.14) | 102; 99; 101 |
| The same, with limits of 5 to 20 ms | 11.8 (0.66); 10.4 (0.73); 11.4 (0.80) | 73; 63; 75 |
| The same, with 20 to 45 ms | 9.4 (0.66); 11.2 (1.22); 9.7 (0.54) | 77; 98; 63 |
| A later build, in which an overload ends 2 s after the last refusal instead of 0.2 s | 7.1 (1.51); 12.2 (1.33); 7.7 (0.67) | 101; 98; 71 |
| **The same, by the mean wait of 30 ms** | 5.9 (1.00); 13.6 (1.49); 7.6 (0.83) | 99; 87; 87 |
| Three more runs of that build | 9.3 (1.26); 10.5 (1.15); 8.8 (0.77) | |

Shares above 100% are the variance of Poisson arrivals. In the first 2 s after every peak of the last build, 90% or more were timely.

- **Goodput is about 10,000 a second in every variant,** so the target of 85% is missed when the search for the capacity has no stall. Single seconds range from 20 to 200% of the capacity.
- **Shedding at any load was wrong.** One stall of 50 ms refused decisions that were still in time, and the clients' limits then outlasted it.
- **The mean wait showed no gain here.** It is kept for the simulator's result: a loop takes its queue in batches, so one write's wait selects by arrival. The lower and upper halves of the ranks got 368 and 286 answers without it, and 435 and 229 with it. A mean of 80 ms oscillated.
- **With the default timeout of 1 s, whole seconds had no timely decision,** since the overload ended whenever the clients' limits had kept the queue short for 0.2 s. With 2 s and a later client, no second of six runs was below 24% of the capacity.
- From the third to the sixth second after the pause of only one node, 63 to 100% were timely. So the recovery in 2 s is not reliable.

## HTTP

Timely decisions a second, with 1,500 connections and the nodes on two CPUs:

| offered | 3,000 | 4,500 | 6,750 | 10,000 | then 2,000 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, two runs | 840; 8 | 1,035; 78 | 0; 0 | 0; 0 | 2,000; 2,000 |
| now, three runs | 2,987; 2,814; 1,866 | 3,326; 3,575; 1,306 | 786; 1,577; 1,790 | 423; 40; 149 | 1,817; 2,000; 1,999 |

**The target is missed over HTTP.** A shed request is still read, parsed, encoded as an event and answered in JSON, on the node's own CPUs. Those took about 60% of the HTTP thread in a profile at overload.
A refusal before the parse would be cheaper, but would not store the payment.

In a later profile, a shed request took about 115 µs of the HTTP thread: the client's write 28%, the socket's write 16%, parsing 13%, its read 12% and JSON 9%.
To keep 85% of the capacity at twice the load, it would have to cost under 13% of a full decision.

## Beside large writes

The target is that at most 0.1% of other decisions are late.

| beside the decisions | CPUs | late |
| --- | --- | --- |
| HTTP batches of 50,000 events | 6 | Under 0.05% of 26,663, with a p99 of 36 ms |
| A backlog of 10 minutes, 450,000 events, as live writes; two runs | 3 | 1 of 5,303; 0 of 6,920. The slowest write took 0.5 s. |
