# Recent ids: a queue on every replica, an index only on the leader

**Problem.** Every replica inserted each record's id into a hash table of 24-byte slots in three arrays. That took three or four cache misses a record, and a sweep of the whole table for each resend window.
Followers never search their tables. At load factor 1.5, with 20 producers, a leader's ids took 3.8% of the nodes' CPU time and the followers' 2.9%.

## Options

| option | why not |
| --- | --- |
| Followers keep nothing, and load from history after an election | A load decodes 2 minutes of segments: an estimated 0.4 to 3.4 s, against a limit of 1 s for a write stall. |
| Followers keep a Bloom filter | It also costs a cache miss a record. Each hit needs a history lookup and a search of the unsealed entries, which is a third implementation of the resend rule. |
| **A queue of slots, and a derived index** | Chosen. |

## Design

Ids expire in the order of their arrival, so `IdSlots` appends 28 bytes to a chunk, and evicts by advancing its start. Live and backfill records expire at different times, and have a queue each.
`IdIndex` maps 32 bits of a hash to a slot, in 8 bytes. Any search first indexes the slots that it lacks, so no state of the index can hide a duplicate.
A new leader has a worker build the index. Its writes wait for that, and after 300 ms the event loop finishes it.

- A follower's worker takes only committed entries, since removing a discarded id would need the index.
- A follower's memory limit counts the index that it does not have. The first version did not: a leader at its limit passed the leadership to a follower that seemed to have room, which then exceeded the limit too.
- A slot has 44 bits of event time. That deleted the two encodings of a slot, and the guess of a late event's high bits.
- A write is hashed once, after its validation, while its bytes are in the cache. With many producers a write has one or two records, so the index is prefetched across the writes of a round.
- The checks of the replica, such as its memory limits, run once for a round's writes instead of twice for each.
