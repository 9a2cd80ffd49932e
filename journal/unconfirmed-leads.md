# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- Seen: on data from before 0.2.0, an added key counts a whole-second row and its live copy once where other keys count two, and a retry that was a `DUPLICATE` counts after the upgrade.
- After a reset, a topic's stored position has no leader epoch until it advances, so a second truncation while no reader runs may go unnoticed.
- A cold copy has no later catalog, so its topics are read at once, without later fields, keys or a longer retention.
- A restore of `latest` may miss a topic that was both added and removed after its early positions. The later changes of a stream that is never created again would make a new stream of that name stale.
- A restore sees only the newest later catalogs, so a setting that was changed and changed back holds no topic.
- A restored cluster that is rolled back to 0.3.0 before its pipeline is applied again holds no topic, and keeps the source `restore:topics` until it is upgraded.
- A disk from before `accept-loss --object` that returns after the batch may keep that object's records.
- Seen in 74 answers of 6,000 random histories, and not analyzed: ids of an erased key that are reused for minutes count differently under an added key and under an original one, in both directions.
  In one, a backfill row was erased, its id came again with a new time 100 s later, and the added key lacked that event. A masked alias's copy may also restart its resend window.
- An invalid record that a producer sends to the Kafka port after an erasure loses only its key fields until the next batch.
- A late event that is written partially after its erasure's batch, and retried with a new time, stays a later event under the other entity.
- `openSource` after a stream's recreation discards all holds, also that of an event which a client with an outdated catalog wrote after it.
- Seen in a mixed cluster with 0.3.0: an upgraded node returned an erased key in another entity's `last`, and the new Python client returned a lower offset later in one call.
- Seen once: `group_by: trim(card_id || ':' || country)` kept an erased key's count, unmarked, until the batch.
- `freshpipe test` uses the local JDK's time zone rules.
- Seen in a mixed cluster with 0.3.0: a `DUPLICATE` had another `source_time` than its stored copy, and one retry through a 0.3.0 node moved backward.

## Crash or outage

- Seen twice: a new cluster with `local_history: 5s` evicted nothing within 290 s. After a store's pause of 10 minutes on saturated CPUs, uploads took 219 s to catch up.
- During a rekey, `erase` scans all partitions in turn, and may time out although the key is erased.
- A topic with much invalid binary data may stay behind while erasures keep arriving, since each such record is then searched.
- Seen: with two lost objects, one `accept-loss --object` waits until the other is accepted.
- A single event or Snappy block above the free heap times out instead of being refused.
- A change of leader after a long warm-up wait can end a shutdown before a failed peer's removal.
- A renamed `wal.damaged-ID` directory that cannot be deleted may keep erasures from completing.
- Seen: a restore of 16 minutes of 5 s segments took 270 s on four CPUs, and `cluster up` waits 300 s.
- Seen: a node that was down for longer than the deletion delay logs failed builds, since the store has no object. Each later build's success was not checked.
- Seen once each: `split-faults` took 190 s against 174 s on 0.3.0, and `full-disk` aborted at a load factor of 0.25, at which 0.3.0 passed.
- Seen on saturated CPUs: in a loaded upgrade, nodes were unready for over 90 s three times. Three rekeys took over 40 s; one's holds timed out and started again.
- Seen once: with heaps of 200 MiB, HTTP writes waited 9 s for request memory.
- Seen under overload: Java calls exceeded their timeouts by up to 7 s, in a client that shared its CPUs with the flood.
- Seen once: a decision took 4.75 s beside 40 unread answers of 8 MB, on shared CPUs.
- On heaps from 5.6 GiB, unsealed WAL entries alone can fill the default `disk_reserve`. Writes are then refused.
- After `finalize-upgrade`, a throttled replay delays the replacement of inexact sums.
- Seen: with index nodes, nothing was fresh for 100 s after faults in a topic's initial load.
- Seen: `Session.toToken` takes about 230 µs at 4,000 decisions a second, since it visits those of the last 2 s.
- Seen once each: a staying replica's restart during a drain gave writes of 1.7 s, and an import stalled for 30 s during a rollback.
- Seen once each: a cut from the clients alone delayed writes by 4.2 s, and a new leader at once transferred its leadership for slow lookups.
- Seen once each: a SIGTERM after finalization stalled Kafka producers for 7 s, and Java writes took 10.5 s after a cut from the clients.
- Seen once each, on overloaded CPUs: an emptied node, and restored nodes after `recover`, were unready for 60 s.
- Seen: KafkaJS producers stayed blocked during a cut of one node. It refreshes no metadata after a timeout.
- A costly inactive group may make another repeat its work.
- A scrape of `/metrics`, and eviction at `memory_limit`, visit every group of every partition on the event loop.
- A large row in the middle of a coalesced block is not preloaded, so its first read may be slow.
- Seen once, on shared CPUs: writes waited 39 s after SIGKILL of all five nodes.
- The clock requests of `session` reads are unmeasured on a large cluster.

## Misleading reports

- Seen once, on overloaded CPUs: `rejected_records` stayed 0 for 10 s after a restart of all nodes, which failed `KafkaIntegrationTest`.
- The pause after a count of invalid records is 20 times its duration, including its wait for a worker, which may explain that.
- The status gives no reason while a rekey's scan of its source is throttled. A write that a rekey holds times out with "no response from the leader".
- Seen: `accept-loss --object` advises a backfill even if a follower had all of the events.
- Seen once, on busy CPUs: for 36 s, `PURGING` had only a generic reason. A rebuild that is not throttled has none.
- Seen: a held topic shows a lag of 0 in `status`, beside its problem.
- Seen: a computed group that is invalid for the event's stream gives HTTP 503, although no retry can succeed.

## Splits, erasures and exports

- Refuted: in simulator seed 336 with append rounds forced on, a `before_write` answer seemed to precede no event. It named a child that was still copying, and the parent had the event at that offset.
- Seen once each, on saturated CPUs under repeated faults: a rekey of 120,000 events did not end in 200 s, and an erasure with index nodes was still `PURGING` after 220 s.
