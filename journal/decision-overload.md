# Decisions past capacity

**Problem.** At twice their capacity, three nodes answered no decision with `write` in time. Positions bypassed [`ReadBacklog`](read-overload.md), and every read was evaluated however long ago its caller had given up.

## The node's part

| question | chosen | rejected without a run |
| --- | --- | --- |
| What is the deadline? | The time that remains at the send, counted from the arrival. | An instant on the node's clock. It would cover the wait in a socket during a pause, but needs a clock reading of each node. |
| Where is a position shed? | When its write leaves the loop's queue. The write goes on. | In a backlog, after the commit. A waiting position holds back its key's later reads, and its partition's cached rows. |
| What shows an overload? | The time that writes wait for the loop. | The time until the commit. A slow disk or a far region raises it, and shedding would not lower it. |
| Which positions? | A rank's limit on that wait: 30 ms for the lowest, and 10 for the highest. | A rank limit that a controller moves. It has state that outlasts the overload. |
| When? | Once the wait has stayed above 10 ms for half of the read's timeout. | At once. A stall of 100 ms would refuse callers who wait for a second. Limits in proportion to the timeout would make all of those callers late in a lasting overload. |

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
