# Shedding decisions in the client

**Problem.** At twice their capacity, nodes answered almost no decision with `write` in time. A node can shed a position, but evaluating it is only 6% of an overloaded loop: the rest is a request and a Raft entry
for each record, and `latest` reads after each late position. Also, a call's timeout began only when the client's event loop took it, so calls with a timeout of 100 ms took seconds.

## Design

| question | chosen | rejected |
| --- | --- | --- |
| What is limited? | The records that wait for each leader (`DecisionAdmission`). A fraction of one admits the lowest ranks. | One limit for the client: a busy key's node would shed other keys' decisions. A rate: it does not bound the queue. |
| What starts a limit? | A shed position. | A timeout: one partition with no quorum would limit its node's others, and shed decisions would not find a new leader. |
| When is a shed event sent? | Once its leader is not limited, at a rate that follows its spare load, or at once if the node is idle. After 10 s, or at half of the buffer, regardless. | At once: a batched event costs 45% of a decision, so twice the capacity would leave a quarter of it for decisions. |
| How is a key's order kept? | An admitted decision takes its keys' held records into its batch. | Whole events: their other keys would pull in nearly all. |
| What follows a shed position? | One attempt on a replica that is not saturated, within the budget. | A `latest` read, which costs more than the position. |

Holding events borrows capacity from the time after a peak. An overload that lasts longer than the buffer leaves decisions only what the writes do not need.

## The limit's control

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

**Open.** The target of 0.85 is not shown. With the default timeout of 1 s, a node sheds only after half a second, and goodput swings: 0.39 in one such run, with seconds near 0. After a pause of all nodes with two retries,
90% were timely again after 2 to 3 s, with a later dip. On twelve machines, two of which lost much of their CPU time, a third of the failures were still refusals. The next step is to count refusals by their reason there.
