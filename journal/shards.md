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
