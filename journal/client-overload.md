# Shedding decisions in the client

**Problem.** At twice their capacity, nodes answered almost no decision with `write` in time. A node can shed a position, but evaluating it is only 6% of an overloaded loop: the rest is a request and a Raft entry
for each record, and `latest` reads after each late position. Also, a call's timeout began only when the client's event loop took it, so calls with a timeout of 100 ms took seconds.

## Design

| question | chosen | rejected |
| --- | --- | --- |
| What is limited? | The records that wait for each leader (`DecisionAdmission`). A fraction of one admits the lowest ranks. | One limit for the client: a busy key's node would shed other keys' decisions. A rate: it does not bound the queue. |
| What starts a limit? | Late round trips that grow, or last for 300 ms, on a node that is saturated, sheds or has a long queue. | [One shed position](#a-limit-for-stalls-too). A timeout: one partition with no quorum would limit its node's others, and shed decisions would not find a new leader. |
| When is a shed event sent? | Once its leader is not limited, at a rate that follows its spare load, or at once if the node is idle. After 10 s, or at half of the buffer, regardless. | At once: a batched event costs 45% of a decision, so twice the capacity would leave a quarter of it for decisions. |
| How is a key's order kept? | An admitted decision takes its keys' held records into its batch. | Whole events: their other keys would pull in nearly all. |
| What follows a shed position? | An attempt on a replica that is not limited, within the budget. A `latest` read only while the write is unacknowledged. | Always a `latest` read, which costs more than the position. |

Holding events borrows capacity from the time after a peak. An overload that lasts longer than the buffer leaves decisions only what the writes do not need.

## The limit's first control

| rule | timely decisions at twice the capacity, against the capacity |
| --- | --- |
| Each shed position lowers the limit by 0.7, and each served one raises it by 0.02. | 0.96 with fake nodes, but **0.27** with real ones |
| A round trip lowers it by 30% at most, and it rises faster while the node is not saturated. | 0.96; 0.80 |

The real runs had three nodes on two CPUs, four clients, a timeout of 100 ms, and a peak of 7 s. Each is one run, and the capacity varied between 7,300 and 16,000 a second.
Real nodes stall for 50 to 100 ms at a time. One stall shed hundreds of positions, which took the limit from 100 to its minimum.

With 80 fake clients, the first rule gave 0.38. Each client saw about one shed position a second, so its limit kept expiring. It now lasts while the node is saturated and the client sheds.
Their held events then saturated the nodes again after the peak, until each client's batches followed its own decisions.

## On a hundred machines

With `--decide`, a decision's median was 68 ms with loops that were 60% loaded, and about 4% of the decisions were refused. Two rules of the client added to that. A position of over 100 ms lowered a limit, although its cause
was transit and flushes. And one shed position set a client's limit to 1, where 1.5 records are pending on average. Both now apply only to a saturated node; otherwise a limit starts at 6. The gain was not measured.

On a quiet machine, goodput fell to 57 to 80% for a moment, 2 to 4 s after a pause. Held events were the suspect: two for each admitted record add 90% to a node's load. Their rate now follows the node's spare load.

**Relying on the load alone failed.** A position that expires with its call can be one of a slow commit, so for a while it started no limit, and a limit ended below 70% load. Three nodes on two CPUs then had a goodput of 0.07:
they reported less than saturation, and every shed position arrived after its deadline. Now 16 pending records of one client show an overload too. That gave 0.68 and 0.70, against 0.65 for the build that had 0.80 above; all three ran beside the test suite.

## A limit for stalls too

A count by cause showed that the limit was the largest cause of failures where no overload lasted: 680,000 of 910,000 on twelve eight-core machines, whose nodes had shed 5,000.
A burst of 100 to 300 ms shed a position, and the limit then refused decisions for a second or more.

After a stall, each later request has a *shorter* round trip. In an overload it has a longer one. The limit now starts on that difference. The figures are timely decisions against the capacity of three fake nodes, in the second and third second of a peak.

| rule | twice the capacity; four times; 80 clients |
| --- | --- |
| It starts once a position that was sent after a late one's return is late too, and then holds the mean round trip at 60 ms. | 0.61; 0; 0.30. The backlog was too long by then. |
| It starts when late round trips grow, and counts the unanswered positions of ended decisions. | 0.53; 0.33; 0.49. Nodes shed from a queue of 10 ms, far below that target. |
| It falls with each slow or shed position, and rises with the others. | 0.90; 0.52; 0.81. It ended at the first fast answer of a node whose load had not yet risen. |
| **It ends only after 300 ms with no slow position, or 500 ms with no refusal.** | 0.92; 0.92; 0.86 |
| **It rises by 0.05 instead of 0.03,** which recovered faster from real nodes' stalls. | 0.91; 0.91; 0.81 |

- **A silent leader** with 16 expired positions gets one record of each partition in 300 ms. Otherwise a pause of 1 s with two retries leaves three copies of each event in its sockets. The fake nodes are timely again 2 s after it, instead of 4.
- **A shed decision gets `latest` reads** if two replicas of each key have time. On three real nodes that shared two CPUs, those reads lowered the timely rate of a general overload from about 15,400 a second (five runs of 12,800 to 17,200, with varied gains) to 13,400 (one run). So they stop once a client sheds over 36%.

## On real nodes

`decision-overload` ran three times side by side on a quiet 32-core machine, each with three nodes on two CPUs and six clients on eight more. Its search began at 9,000 decisions a second and ended at two misses, and it had two peaks.
Goodput is the mean of all 8 s of a peak. A time limit cut off the first run's last pause.

| capacity, decisions a second | goodput at twice that | % timely in each second after one node's pause | after all nodes' pause |
| --- | --- | --- | --- |
| 18,100 | 1.03; 0.93 | 50, 72, 77, 95, 100, 100 | |
| 18,100 | 1.00; 0.84 | 25, 71, 55, 78, 77, 97 | 54, 100, 100, 100, 100, 100 |
| 9,000, since stalls ended the search | 1.62; 1.86 | 43, 96, 73, 100, 100, 100 | 82, 100, 100, 100, 100, 100 |

With four clients on four CPUs of a busy machine, goodput was 0.65 and 0.79. There a fifth to a third of the decisions were late without being shed, probably in the saturated clients.

## After one node's pause

What was not timely after a pause was nearly all shed by the client, while the nodes' CPUs were full. Immediate retries add to that load in two ways:

- An admitted retry followed its held copy in one batch. It was then a duplicate, whose position needs a second request and a search. It now replaces the copy: 1,751 duplicates on fake nodes instead of 3,061.
- Each shed retry makes `latest` reads again.

Three nodes on two CPUs of a quiet machine got 12,000 decisions a second, with two retries. Each cluster had three pauses of 1 s, one for each node, and then 31,200 a second for 5 s.

| variant | pauses after which the third second was 90% timely | timely a second in the peak, for each cluster |
| --- | --- | --- |
| Before | 4 of 6 | 18,300; 16,300 |
| The retry replaces its copy | 5 of 9 | 17,100; 15,500; 19,500 |
| Also a limit that rises by 0.4 after 100 ms (dropped) | 2 of 6 | 16,500; 14,000 |
| Instead, no `latest` reads above a shed tenth (dropped) | 4 of 6 | 18,600; 19,900 |

These differences are within the noise, except perhaps the last peak, whose rule refuses reads that are answered now. Three more clusters ran while their host was busy, and no variant recovered there.
**The target of 2 s is not met reliably.** A cluster's first pause was the worst in most runs, and later seconds often had a relapse.

## A producer that is behind

One of twenty generators never caught up with a cold start. It sent no more packets than the others, but every thread took 1.6 times the CPU time. A producer's frames follow its linger and not its backlog, so they left it too little time for events.
Its linger is now a quarter of the time that writes wait for its event loop, up to `maxLinger`. With 100 fake nodes and a wait of 1 s, it sends 1,100 frames a second instead of 4,400. That was not measured on machines.

## What failed

The first real runs had a goodput of 0.31 and 0.47. The count of expired positions leaked: an answer that still awaited clock readings at its decision's end was added, and never removed.
After a few overloads, the count alone exceeded any limit. The fake nodes' positions need no clocks, so they could not show it.

Three nodes on one CPU were no use for tuning: they stalled for long enough to start elections.
