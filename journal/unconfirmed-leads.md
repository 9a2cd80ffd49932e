# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- A fast HTTP source that goes silent, and repeats a watermark slightly below its highest, may be `FRESH` again once that time comes.
- A resent batch of two wrongly dated events may complete a `MajorityRun`, and advance a source's watermark.
- `SequenceGap` assumes that resends start at the oldest batch. KafkaJS retries batches independently, and may be resumed past an outstanding one.
- A Kafka request that is queued in a paused node may be written after the resend window.
- A late exact resend gets no alias, so a retry of it with a new time counts again. So do two imports of one event, with and without milliseconds.
- Equal invalid records of a producer without idempotence, with one timestamp, may be stored once.
- After fast clocks are corrected, answers may be wrong for 4 s. `firstHorizon` and `secondLevelTimeMillis` stay too high.
- `cp -u` or `rsync -u` of a backup over later data may pass the check of `restore`.
- A version gap misses metadata sequences that are ahead of the clock, as after a long drain.
- A client or an empty node that reaches only a copy of its cluster cannot tell it from a restore.
- After a power loss, WAL damage that starts after the last writeback of `wal/start` and reaches the end looks like a torn tail.
- `computeSchemaHash` ignores a stream's keys, so a dropped version number can return with another key field.
- Seen: an open Java client of c74e9a4 gets no `CLUSTER_RESTORED` after an unmarked restore.
- Seen once: beside a full disk and a dead node, 387 Java writes were `UNKNOWN` long before their timeout. A checker that did not resend them then reported
  531 events out of order.

## Crash or outage

- The workers of index feeds have no limit on their results. Slow Kafka uploads may hold all permits, and small HTTP bodies bypass their share.
- A table of ids is not counted while it loads. The indexes of bases are never evicted, so very large bases exceed `memory_limit`.
- Seen once: a disk that was full for 35 s had all of its replicas moved away, with no delay.
- Seen once: a write took 23.6 s after a SIGTERM beside a paused node, probably since the stopping node was part of the new pair.
- Seen once: the `full-disk` drill left 17,184 writes unacknowledged as its outage ended.
- Seen: SIGTERM at either end of a cut link waits 24 s for a removal that does not happen. A new node that cannot reach node 1 does not join.
- With two machines at level 1 whose clocks differ by over 1 s, a restarted node may never be ready, which would stop a rolling upgrade.
- If two of three replicas share a machine, the third's crash may refuse reads with short timeouts during the election.
- A resumed Java source whose wall clock is stepped may look fast for 10 s.
- In `FirstMetadataRule`, one unconfirmed offer may block a confirmed offer of moved nodes. An erased or rolled-back node can report before it registers.
- Costly live events share the sealing workers, and an overload of them was slow to recover once.
- A replay with a low `--max-rate` keeps its segments and its heap. At `disk_reserve`, a large segment may not fit its rewrite or truncation.
- With index nodes, a follower that has not finished a replay folds without permits. An `apply` that compiles for over 10 s is discarded.
- Kafka clients other than Java's, librdkafka, Sarama and kafka-python are untested with a broker id that changes its address.

## Misleading reports

- Seen: a node that restarts on a full disk says only that it is building its views. One with no trusted time does too.
- Seen: the Java client reports a revoked node as `General OpenSslEngine problem`. `problems` names a blocked producer after it has resumed.
