# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- A truncation in Kafka while a partition is stalled may skip intact records. Loss messages may overwrite each other.
- Seen: on data from before 0.2.0, an added key counts a whole-second row and its live copy once where other keys count two, and a retry that was a `DUPLICATE` counts after the upgrade.
- A rebuild may discard expired values that only a migrated base had. 1,800 keys from three releases did not show it.
- An undeclared rehearsal of a stopped cluster that never runs again counts as a replacement, so its erasures apply.
- A replica that still has local records of an accepted lost object could rebuild with them, and differ from its peers.
- A replica that applies a surrogate before it learns of the batch can count it as distinct for that instant.
- Retention of a windowless `last` whose `group_by` uses a zone switches to new zone rules before the group's replacement ends. `freshpipe test` uses the local JDK's rules.
- Under an added key, an event that reuses an id just after its first key's resend window, but within that of a retry with the same new value, counts beside that retry.
- Seen in 2 of 787 keys: an added key counts an event twice after a backfill row, a live event with its id and another value, an exact resend of the row, the rekey, and a retry with a new time.
- An abandoned partial restore may give later nodes outdated `restore_changes`.
- Seen: `explain` gives 0.0 for a request's -0.0, and refuses an `Infinity` group that a decision returned.
- An unknown field of an invalid Avro or Protobuf record below 128 KiB is not searched for an erased key if the key fields decode.
- A task that fails in `close()` after its publication leaves an unregistered segment, with any erased key, until a restart.
- A repair counts by its backup's own retention. After a restore has adopted a longer one, the repaired partition can lack events that the others have.
- Seen in a mixed cluster with 0.3.0: a `DUPLICATE` had another `source_time` than its stored copy, and one retry through a 0.3.0 node moved backward.

## Crash or outage

- Seen on busy CPUs: a small batch of erasures took 45 s against 20 s in 0.3.0, and one was still `PURGING` 90 s after node faults. Beside continuous urgent erasures, a split was pending after 70 s.
- Seen once: a node that had joined a restored cluster empty, and was then wiped and restored, recorded the role `rehearsal` and stayed unready.
- Seen twice: a new cluster with `local_history: 5s` evicted nothing within 290 s. After a store's pause of 10 minutes on saturated CPUs, uploads took 219 s to catch up.
- During a rekey, `erase` scans all partitions in turn, and may time out although the key is erased.
- After a restore that adopts a longer retention, `ImportPlanner` refuses the source's successor of a lost object with events from before the source's horizon.
- Seen on busy CPUs: a topic's views were stale for 1 to 4 s after a node returned. The former reader stops after 2 s, whether or not its successor has caught up.
- Seen, erratically: with a spent hedge budget, a timeout of 100 ms and its first two nodes cut off, the Python client does not ask the third.
- Seen once: a decision took 4.75 s beside 40 unread answers of 8 MB, on shared CPUs.
- Seen: `backfill` of a Parquet file with 200 columns exhausts a heap of 384 MB, but not the default. A JSON label that is `null`, or a line with only a form feed, is refused.
- Seen: a path into a Protobuf `Struct` rejects its record under `on_unknown_field: reject`.
- The WAL can grow to about 1 GiB, twice the default `disk_reserve`.
- A node that never ran in a first restore, and runs the second one first, must repeat its command.
- After `finalize-upgrade`, a throttled replay delays the replacement of inexact sums.
- Seen: with index nodes, nothing was fresh for 100 s after faults in a topic's initial load.
- Code that a node runs after it has applied a metadata delta is not guarded against exceptions.
- Seen: `Session.toToken` takes about 230 µs at 4,000 decisions a second, since it visits those of the last 2 s.
- Seen once each: a staying replica's restart during a drain gave writes of 1.7 s, and an import stalled for 30 s during a rollback.
- Seen once each: a cut from the clients alone delayed writes by 4.2 s, and a new leader at once transferred its leadership for slow lookups.
- Seen once each: a SIGTERM after finalization stalled Kafka producers for 7 s, and Java writes took 10.5 s after a cut from the clients.
- Seen once each, on overloaded CPUs: an emptied node, and restored nodes after `recover`, were unready for 60 s.
- Seen: KafkaJS producers stayed blocked during a cut of one node. It refreshes no metadata after a timeout.
- A voter that restarts behind a refusing link is still removed after 1 s.
- A drain whose receiver fills up may wait for `replacement_delay_seconds`.
- `nullif`, and `substring` with a negative start, count as scans of the whole string, so a view with many of them may have reads refused.
- Small Kafka requests may starve a frame that needs nearly all permits. A costly inactive group may make another repeat its work.
- A scrape of `/metrics`, and eviction at `memory_limit`, visit every group of every partition on the event loop.
- A large row in the middle of a coalesced block is not preloaded, so its first read may be slow.
- Seen once, on shared CPUs: writes waited 39 s after SIGKILL of all five nodes.
- The clock requests of `session` reads are unmeasured on a large cluster.

## Misleading reports

- Seen: just after a restart, the status says that a topic's source is 57 years behind.
- One unnamed HTTP producer's success clears another's failures, which can hide a blocked one.
- `ProducerMonitor` merges two isolated refusals of Java writes into one blocked period. The status gives no reason while a rekey's copies are throttled.
- Seen once, on overloaded CPUs: `rejected_records` stayed 0 for 10 s after a restart of all nodes, which failed `KafkaIntegrationTest`.

## Splits, erasures and exports

- Refuted: in simulator seed 336 with append rounds forced on, a `before_write` answer seemed to precede no event. It named a child that was still copying, and the parent had the event at that offset.
- Seen once each, on saturated CPUs under repeated faults: a rekey of 120,000 events did not end in 200 s, and an erasure with index nodes was still `PURGING` after 220 s.
