# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- Seen: on data from before 0.2.0, an added key counts a whole-second row and its live copy once where other keys count two, and a retry that was a `DUPLICATE` counts after the upgrade.
- A restored cluster that is rolled back to 0.3.0 before its pipeline is applied again holds no topic.
- A replacement that gives a stream its first topic is not reported at the restore of a newer backup in which that stream has a higher generation.
- A replica that gets a new topic's catalog after the first reader has reached Kafka can give a `FRESH` decision whose training row counts as imported.
- An `accept-loss` that is repeated after a 503 may accept the next loss too.
- A write that waits at its leader for over 1 s after its catalog check may lose a new field, unmarked, in its training row.
- Seen once: importing an export into its own stream after an erasure makes the surrogate a key.
- An export can take an unacknowledged row of an interrupted import for a resend, if its id repeats, and give it another time.
- With an export as `--events`, a resend whose keys are all new may be reported as missing.
- A shared key field's two erasures are about 0.2 s apart. Another stream's event between them may be hidden until the batch.
- A pipeline can declare a source named `restore.topics`, which is taken for the restore's.
- Seen once: after four rekeys under pauses and kills, 5 of 6,389 rows differed from a tester's model. That client had not resent its `UNKNOWN` decisions, which probably explains it.
- A disk from before `accept-loss --object` may keep the lost records if it leads before its downloads end, or seals them from its WAL.
- Seen in a mixed cluster with 0.3.0: an upgraded node returned an erased key in another entity's `last`, and the new Python client returned a lower offset later in one call.
- Seen in a mixed cluster with 0.3.0: a `DUPLICATE` had another `source_time` than its stored copy, and one retry through a 0.3.0 node moved backward.

## Crash or outage

- Seen: after a store's pause of 10 minutes on saturated CPUs, uploads took 219 s to catch up.
- During a rekey, `erase` scans all partitions in turn, and may time out although the key is erased.
- A topic with much invalid binary data may stay behind while erasures keep arriving, since each such record is then searched.
- Much undecodable data with old timestamps may time out a Kafka producer, since its write waits for that search.
- At their limits, erasures and their ids encode to 109 MB, and by estimate to over 130 MB if all ids are of late events. A peer frame has 134 MB.
- A replica of 0.3.0 ignores a scan's filter of ids, so in a mixed cluster a rekey with retries can fetch a key's whole history for each page.
- An idempotent Kafka producer takes an entry for its epoch in each partition, of a node's 50,000 sequences.
- An export's search for resends may take quadratic time if many partial rows share one id and key.
- A change of leader after a long warm-up wait can end a shutdown before a failed peer's removal.
- Seen once: `full-disk` aborted at a load factor of 0.25 on four CPUs, where 0.3.0 passed. It passed on eight.
- Seen, also in 0.3.0: the `memory` drill causes over 200 transfers of leadership while new views replay. No write was refused.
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

- Seen: `status` has no problem for a node with no space above `disk_reserve` until writes are blocked.
- Seen: a rekey showed 100% while it had much to copy. The percentage covers only the history before its start.
- Seen once, on busy CPUs: for 36 s, `PURGING` had only a generic reason. A rebuild that is not throttled has none.
- Seen: a held topic shows a lag of 0 in `status`, beside its problem.

## Splits, erasures and exports

- Refuted: in simulator seed 336 with append rounds forced on, a `before_write` answer seemed to precede no event. It named a child that was still copying, and the parent had the event at that offset.
- Seen once each, on saturated CPUs under repeated faults: a rekey of 120,000 events did not end in 200 s, and an erasure with index nodes was still `PURGING` after 220 s.
- Refuted: in simulator seed 3389 at a108eda4, the final search for an erased key could not read a segment. The seed corrupts one page of one replica's copy, which nothing had read yet. The node replaced it by itself 15 s later, and the search, which now waits for that, found no key.

## A dead voter's removal under changing loads

`JAVA_OPTIONS="-Dpacing=true -Dscenario=RESTART_BESIDE_DEAD_NODE" scripts/simulate 1 80` fails three seeds, at 8f7b1f75 and at 221a5866. Seeds 16 and 78 fail at both.
In one such failure, seed 5018, a group still had the dead voter after 2.5 to 3 s, so the restarted replica waited for its report. No promise of safety was broken. The cause was not traced.
