# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- `TopicReader` may skip an expired record by an outdated catalog just after a longer `retention`.
- A truncation in Kafka while a partition is stalled may skip intact records. Loss messages may overwrite each other.
- Decisions lack `EventRoutes`' check for a long pause. A long-delayed original may count beside its resend, since client sockets close without `SO_LINGER 0`.
- Seen: on data from before 0.2.0, an added key counts a whole-second row and its live copy once where other keys count two, and a retry that was a `DUPLICATE` counts after the upgrade.
- Seen: a negative `substring`, and `date_trunc` in a repeated hour, differ from DuckDB.
- A rebuild may discard expired values that only a migrated base had. 1,800 keys from three releases did not show it.
- With index nodes, `READY` does not wait for the replicas, which answer decisions with `write`, and a replica's failed replay is never reported.

## Crash or outage

- Seen once: a split beside a cut link between two replicas stayed in `COPYING` for 90 s, with no problem in the status.
- Seen once: `compare` answered 400 just after `READY`, under faults.
- Seen twice: a recorded history with timeouts of 20 to 300 ms ended with "HTTP writes have been blocked" in the status. Release 0.3.0 was not compared.
- Seen: with index nodes, nothing was fresh for 100 s after faults in a topic's initial load.
- A relay that is cut off from the leader stays selected, so writes with timeouts under 250 ms may stay `UNKNOWN`.
- An erased key's folds are never cancelled. `compare`'s examples and a scan's decoded keys count against no heap share.
- One request for 1,000 different busy keys can hold an event loop. Code that a node runs after it has applied a metadata delta is not guarded against exceptions.
- A split's disk check omits evicted history.
- Seen: `Session.toToken` takes about 230 µs at 4,000 decisions a second, since it visits those of the last 2 s.
- Seen once each: a staying replica's restart during a drain gave writes of 1.7 s, and an import stalled for 30 s during a rollback.
- Seen once each: a cut from the clients alone delayed writes by 4.2 s, and a new leader at once transferred its leadership for slow lookups.
- Seen once each: a SIGTERM after finalization stalled Kafka producers for 7 s, and Java writes took 10.5 s after a cut from the clients.
- Seen once each, on overloaded CPUs: an emptied node, and restored nodes after `recover`, were unready for 60 s.
- Seen: KafkaJS producers stayed blocked during a cut of one node. It refreshes no metadata after a timeout.
- A voter that restarts behind a refusing link is still removed after 1 s.
- A renamed directory that cannot be listed may block the deletion of its partition. A drain whose receiver fills up may wait for `replacement_delay_seconds`.
- An idle partition does not renew a follower's allowance above its memory limit within a term.
- `nullif`, and `substring` with a negative start, count as scans of the whole string, so a view with many of them may have reads refused.
- Small Kafka requests may starve a frame that needs nearly all permits. A costly inactive group may make another repeat its work.
- A scrape of `/metrics`, and eviction at `memory_limit`, visit every group of every partition on the event loop.
- At `disk_reserve`, a large segment may not fit its rewrite or truncation.
- A large row in the middle of a coalesced block is not preloaded, so its first read may be slow.
- Seen once, on shared CPUs: writes waited 39 s after SIGKILL of all five nodes.
- The clock requests of `session` reads are unmeasured on a large cluster.

## Misleading reports

- Seen: an emptied node with no space above `disk_reserve` says only that it is building its views.
- Seen: the retry of a `drop` that answered 503 says that the view does not exist, which does not show that every node has received the drop.
- `init add-node` puts the new `data_dir` beside the first node's, even if that was edited.

## A source's first report

`DeclaredSourcesIntegrationTest` failed in one of four full runs, on saturated CPUs: the first report after an `apply` returned no `event_time`. The answer was not recorded,
so a timeout is only suspected. The test now prints it.

## Splits, erasures and exports

- Refuted: in simulator seed 336 with append rounds forced on, a `before_write` answer seemed to precede no event. It named a child that was still copying, and the parent had the event at that offset.
- Seen once each, on saturated CPUs under repeated faults: a rekey of 120,000 events did not end in 200 s, and an erasure with index nodes was still `PURGING` after 220 s.
