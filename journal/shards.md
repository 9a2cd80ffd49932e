# Several event loops in a node

On 21 cores, three nodes failed 48-79% of their decisions at load factor 10 while using under 6 cores: one thread did nearly everything.

## Designs

| question | rejected | chosen |
| --- | --- | --- |
| How do nodes with different counts talk? | A cluster-wide count multiplies a small node's frames. Routing each message to the peer's shard needs its count, and a partition in every call that names a peer. | A frame names its sender's shard. The receiver passes it to each of its shards whose hash range overlaps, and these ignore the groups that they lack. With equal counts nothing is passed. |
| Which shard owns a partition? | `partition % count`: a node's partitions have the node count as their distance, so with 12 nodes and 4 shards one is empty. A shard for each replica set: a node is in only three. | Ranges of a golden-ratio hash. By calculation over 3 to 144 nodes, the fullest shard has 1.20 times the mean, against 1.27 for a random hash. Without a second term for each 64 partitions, it has 2.7 times on 89 nodes. |
| How do shards learn of metadata? | Messages and acknowledgments: a stalled shard would block every command. | One volatile reference, read before each request and frame. |
| Who has cluster time and sources' claims? | One shared copy: every proof would need a new argument about the order of two threads. | Each shard, from its own frames, as a small node would. |
| Who admits background work? | One controller that collects samples. | Each shard has one, and the lowest allowance applies. |
| How is the heap divided? | Equal parts: one key's ids can need more than a part. | Ids and log entries count against the node's limit. Row memory is divided by partition count. |
| Where are clients' sockets? | A connection for each shard multiplies the clients' frames. | On loops of their own, which pass batches to the shards. |

Three things that were one for each link had to become one for each of the peer's shards: the sequence number, the heartbeat that repeats a
group's last message, and an index node's list of subscriptions. Otherwise a running shard's heartbeats keep a stalled one's leaderships and prove
false watermarks. A peer's clock reading is the highest so far, since the frames of its shards overtake each other.

## Measurements

Single runs of `kestrel.yaml` on 21 cores, at the load of three nodes at factor 16. Other changes landed between the rows, except among the first
two and among the next three.

| layout | context age p50; p99; p99.9, ms | late decisions | cores | replay |
| --- | --- | --- | --- | --- |
| 9 processes | 83; 225; 334 | 25 | 14.2 | 2.9x |
| 12 processes, from its progress lines | 52-64; 137-158 | 588 | | |
| 3 shards | 78; 260; 354 | 494 | 11.8 | 1.4x |
| 4 shards | 52; 118; 211 | 0 | 14.0 | 3.3x |
| 6 shards | 48; 77; 122 | 482 | 14.8 | 4.0x |
| 6 shards at the end, three runs | 21-22; p99.9 53-55 | 0 | 12.9-13.3 | 4.1-4.6x |

The processes had three or four times the keys, since those scale with the node count. Nine sent 5.1 client frames a decision, and shards 0.4.

## What followed the bottleneck

| finding | change | gain by itself |
| --- | --- | --- |
| A replay's catch-up counted against its rate cap. | It is exempt. | A simulated replay of 6 s took 9.6 s, and then 6.3. |
| Replicas took over folds that only waited for the cap. | The cap is checked when the peer is ranked. | 6-28 takeovers in each replay, and then none unless CPU time was short. |
| Equal partitions sealed together, one in each shard. | A random first seal, and a limit for the node. | Not measured. |
| The worst ages came at the same second of most runs, while heap pages were first touched. | The soft limit followed the touched pages. | None in one noisy run, at twice the touching. Reverted. |
| | A pinned local node's initial heap follows its CPUs. | With the previous rows, p99.9 fell from 84-107 to 53-55 ms. A deployed node still grows its heap; `-Xms` avoids that. |

Admission was a wrong guess for the slow replays: it allowed 1.9 cores a node, and they used 0.7. A replay of about 6 s at its cap takes 7 to 8.
The cause of that rest was not isolated. Each shard of each node has a fixed part of the cap, so one that has finished leaves its part unused.

## Beyond factor 16

In one run at factor 24, 3.5% of decisions were late and replays reached 0.3x. A node's live work took 4.9 of its 7 cores: 2.8 for shards, 1.05 for
sealing and followers' ids, 0.4 for connections, and 0.2 each for the WAL and heap growth. Reads were 41% of a shard's time, mostly for folding
pending updates. By extrapolation, factor 33 needs 8 cores a node with its replays, and 11 for the generator.

## Half of the CPUs

The default was three quarters of the CPUs, from runs on loopback, where a packet is cheap. Twelve eight-core machines took 415,000 events/s and 83,000 decisions/s with `write`, in one run for each count:

| shards | late; fallback or shed, % | decision p50, ms | a node's peer segments a second | its loops: running; waiting for a CPU |
| --- | --- | --- | --- | --- |
| 6 | 17.8; 19.5 | 65 | 9,700 | 2.71; 1.88 |
| 4 | 8.1; 1.7 | 55 | 3,100 | 2.59; 0.81 |

Three nodes on 21 cores of one machine, also one run each:

| shards | load factor | cores; of which loops | late decisions | context age p99.9, ms | replay |
| --- | --- | --- | --- | --- | --- |
| 4 | 24 | 12.9; 7.0 | 0 | 70 | 5.3x |
| 6 | 33.4, with writes [limited by the heap](record-cost.md#the-heap-limits-the-event-rate) | 14.5; 7.8 | 0.16% | infinite | 4.2x |
| 4 | the same | 12.8; 6.8 | 2.4% | infinite | 4.9x |

So the default is half of the CPUs. It costs a node on a fast network some of its peak: at factor 33.4, four loops have less room than six. Both counts ran again without the heap's limit, but the host took 200 to 500 s of CPU time from those runs, and neither held.
