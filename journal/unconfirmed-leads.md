# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- Seen after many rapid commands: a version gap misses metadata sequences that are ahead of the clock. A long drain may do the same.
- A client or an empty node that reaches only a copy of its cluster cannot tell it from a restore.
- Seen: an open Java client of c74e9a4 gets no `CLUSTER_RESTORED` after an unmarked restore.
- Seen: two imports of one event, with and without milliseconds, count twice. No promise covers that.
- Seen: after most clocks step back, a lagging source can be `FRESH` until the time reaches its earlier watermark.
- Decimal marks are decided for each file, so a dataset's part with `1.250` and no comma may be misread.
- `addedKeyCount` may be too low if a batch is dissolved after an ambiguous attempt. A Java client of c74e9a4 may report a `sourceTime` up to 100 ms too high.

## Crash or outage

- Seen once: the `full-disk` drill left 17,184 writes unacknowledged as its outage ended.
- Seen once each: a staying replica's restart during a drain gave writes of 1.7 s, and an import stalled for 30 s during a rollback.
- Seen once each: a cut from the clients alone delayed writes by 4.2 s, and a new leader at once transferred its leadership for slow lookups.
- Seen: one partition that is stalled on all of its replicas fails `/readyz` on all of their nodes.
- Seen once each: a SIGTERM after finalization stalled Kafka producers for 7 s, and Java writes took 10.5 s after a cut from the clients.
- Seen once each, on overloaded CPUs: an emptied node, and restored nodes after `recover`, were unready for 60 s.
- Sarama after 1.22.1 may be taken for KafkaJS by default, so that its source is stale for up to 31 s at its start.
- Seen: KafkaJS producers stayed blocked during a cut of one node. It refreshes no metadata after a timeout.
- An erased or rolled-back node can report before it registers. A voter that restarts behind a refusing link is still removed after 1 s.
- A renamed directory that cannot be listed may block the deletion of its partition. A drain whose receiver fills up may wait for `replacement_delay_seconds`.
- A follower's allowance above its memory limit has no bound for the whole node, and an idle partition does not renew it within a term.
- `nullif`, and `substring` with a negative start, count as scans of the whole string, so a view with many of them may have reads refused.
- Small Kafka requests may starve a frame that needs nearly all permits. A costly inactive group may make another repeat its work.
- A scrape of `/metrics`, and eviction at `memory_limit`, visit every group of every partition on the event loop.
- A replay with a low `--max-rate` keeps its segments. At `disk_reserve`, a large segment may not fit its rewrite or truncation.
- An index node with a full disk or a paused replay keeps renewing its pin on the feeder's log, which may get writes refused.
- During an upgrade, a pair may form with a node of c74e9a4 whose disk is full, since that node does not report it.
- A large row in the middle of a coalesced block is not preloaded, so its first read may be slow.
- Seen once, on shared CPUs: writes waited 39 s after SIGKILL of all five nodes.
- The clock requests of `session` reads are unmeasured on a large cluster. Beside two peers of c74e9a4, a node evaluates each such read twice.

## Misleading reports

- Seen: an emptied node with no space above `disk_reserve` says only that it is building its views.
- Seen: the retry of a `drop` that answered 503 says that the view does not exist, which does not show that every node has received the drop.
- `init add-node` puts the new `data_dir` beside the first node's, even if that was edited.
