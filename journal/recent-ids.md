# Recent ids: a queue, and a derived index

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
A new leader has a worker build the index. Its writes wait for that, and after 100 ms the event loop helps, for about 1 ms at a time.

Building takes 65 ns an id: 3 ms for a mean partition, but 100 ms for the busiest merchant's 1.5 million. That would make decisions with `write` late at each planned change of leader.
So a follower with over 131,072 ids keeps an index too, which its worker fills in bulk. The first version let the loop finish all builds after 300 ms, which with ten such partitions could have outlasted an election timeout.

- A follower's worker takes only committed entries, since removing a discarded id would need the index.
- A follower's memory limit counts the index that it does not have. The first version did not: a leader at its limit passed the leadership to a follower that seemed to have room, which then exceeded the limit too.
- A slot has 44 bits of event time. That deleted the two encodings of a slot, and the guess of a late event's high bits.
- A write is hashed once, after its validation, while its bytes are in the cache. With many producers a write has one or two records, so the index is prefetched across the writes of a round.
- The checks of the replica, such as its memory limits, run once for a round's writes instead of twice for each.

## Result

These are ns an event, on all three nodes, from one profile each. The later build also paces its flushes. Folds did not change, and show the host's speed. The followers had no index in these runs.

| load factor; producers; CPUs of the nodes | build | leaders' ids | followers' ids | validation and admission | folds |
| --- | --- | --- | --- | --- | --- |
| 1.5; 20; 2 | 0.4.0 | 3,377 | 2,574 | 1,670 | 9,036 |
| | queue | 1,681 | 997 | 1,571 | 9,364 |
| 4; 3; 4 | 0.4.0 | 2,869 | 2,538 | 840 | 8,831 |
| | queue, in two runs | 973; 978 | 766; 800 | 816 in the first | 7,652; 7,508 |

At equal speed, ids cost 55 to 63% less. That is about 4% of the nodes' CPU time, and 3% of the event loop's. A follower without an index has 28 bytes for each id instead of about 43.

In one run, a node was killed while each of six partitions had about 300,000 ids. No acknowledgment took over 543 ms, and the checker found no violation in 2.5 million.
Elections were not measured at the largest tables, of 1.5 million ids.

## Not done

| idea | measurement at load factor 4 |
| --- | --- |
| Pass a record's bytes from frame to WAL as slices | All copies of those bytes take about 1% of the event loop's samples. A slice would keep its whole frame in the heap until the seal. |
| Look up late events on the event loop, to save the wake-up | Lookups take 2% of the nodes' CPU time. On day 35 most read a filter page from the disk, so they must stay on workers. |
| Cheaper folds | Projection takes 6% of the loop, and chain appends 12%. Half of the latter is cache misses that already overlap. |
| Start a late write's lookup on its arrival, so that it joins its round's entry | Its own entry takes about 1% of the leader's loop, and as much on followers. A write would then be in two stages at once, each of which can fail or defer it. |

## Visits of an idle table

Housekeeping visited each replica's history and ids every 100 ms, and missed the cache each time. On 100 machines that was 2.4% of the loop. A complete replica under unchanged metadata is now visited every 0.4 s.
All of the log's housekeeping fell from 3.4% to 2.3% of the loop, in one profile each at load factor 1.5, beside 5.7% and 5.6% for projection.
