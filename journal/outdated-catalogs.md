# Outdated catalogs

## Problem

On three real nodes, 42ce57c made irreversible decisions from one node's catalog, clock and files.

| fault | result |
| --- | --- |
| A node is cut off while `apply` adds a field. | 40 of 40 events sent through it were acknowledged without the field. |
| A node is cut off or paused while `apply` adds a windowless `last`. | It purged the values, and served null as fresh for 200 of 200 keys. |
| None. A new feature reaches past retention. | Replicas differed at one offset for 111 to 130 of 200 keys. |
| A node is cut off while `apply` adds a version. | It answered 404. |

## Retention

| option | assessment |
| --- | --- |
| A horizon entry in each partition's log, after a metadata leader has confirmed the catalog | The first plan. It needs an entry type, a snapshot field and a confirmation protocol, and idle partitions write. Not built. |
| A lease from the metadata leader for each purge | Its safety depends on clocks, across a change of leader. Not built. |
| **A horizon for each stream in the catalog** | Chosen. It commits in order with every `apply`, so no confirmation is needed. |

What a replica deletes is a function of one committed catalog. A new feature records the horizon in force, and ignores
older events. Horizons only rise, so nothing that any older catalog deleted is visible to it. An outdated node deletes less.

A step of the horizon is a metadata version, which every client fetches. So a step is 1/240 of the retention, at most 30
minutes, and at least 2 s after the last. The horizon moves at most ten times as fast as the monotonic clock. Before,
two wall clocks that jumped 35 days ahead expired everything at once.

A windowless `last` must compare its *order time* with the horizon. With the event time, a future-dated record could pass
the filter, lose to a filtered record in retention's order, and be visible only until it was purged.

## Dropped fields

| option | assessment |
| --- | --- |
| Refresh the catalog from two nodes before each such write | What 42ce57c did. One answer sufficed, and it cost up to 10 ms a write. |
| Refresh from the metadata leader | Writes with an unknown property would stop with the metadata group. |
| Compare with the partition leader's catalog | That leader can itself be cut off. It appends, the network heals, and the entry commits. |
| **Compare after a round trip with a majority** | Chosen. Peer frames already carry metadata versions, and the watermark proof is that round trip. |

This needs `apply` to succeed only once at most one replica of each partition lacks it on disk. At first a version in
memory counted, so two replicas that crashed before writing it, and restarted isolated, could drop a field. Nodes now
report their stored version too, which costs one more acknowledgment for each version. Using a version only after writing
it was rejected: with full disks, no `drop` could free space.

Released clients do not say that they dropped a property, and cannot encode again. But they refresh first. So an isolated
node now refuses the refresh, and a node without a metadata leader answers 200 ms late, after any that has one. That left
nodes that are cut off together.

| option | assessment |
| --- | --- |
| Check every write of a released client at the leader | It cannot tell a dropped property from an absent one, so it would reject valid events for 5 s after each `apply`. |
| Refuse every refresh without a metadata leader | Writes with an unknown property would stop with the metadata group. |
| **Answer only after a watermark proof of any local partition** | Chosen. That majority includes a node with every successful `apply`. A client that can write at all reaches a leader, which has such a proof. |

## A proof at the Kafka port

The port checked its catalog by a lease, which rests on a clock, so every leader checked again by a round trip before it appended.
`RoutingService.proveCatalog` now makes that round trip once, after the events have arrived. Its majority includes a node with every successful `apply`, as a leader's does.
If the proof fails, or the node's metadata version has moved meanwhile, the events stay provisional, and the leaders check as before.

## Promotion to a newer field

A field records the cluster time of the `apply` that added it. Treating any other field as suspect needs no time, but would demand
`--force` for each new `where`, and for ever.

## Results

No event of 160 lost its field, under a partition, a pause and a restart. No answer of 600 was wrong after a partition, and
none after a pause. With the committed horizon alone, replicas still differed for 158 of 200 keys; with the feature's filter,
for none. The Java clients of 42ce57c and fb65eb3, held to an isolated node, each lost the field in 40 of 40 events against
42ce57c, and in none afterwards.

## Left open

- An import that starts on nodes that are cut off together ignores a new column. It reports the column as ignored.
- For up to 5 s after a stream is dropped and created again, a client can reject an event by the old field types.
