# Unconfirmed leads

Independent testers (models) and reviews noted these while reading the code. None is reproduced unless it says "seen".

## Loss or wrong answer

- A learner that never hears a replacement process, is promoted, and then reaches only the replaced one.
- An empty node admits any restore epoch (`PeerGate`), and a client takes any higher routing table (`RoutingCache`). A rehearsal at the address of a
  stopped production node could therefore capture its clients.
- `restore` accepts a `--time` before the discarded epoch, and a backup copied over later data with the same metadata version.
- `LeaderPlanner` never withdraws `settledEpoch`, so a former replica may be deleted while only two copies are complete.
- WAL damage that reaches through the last fragment looks like a torn tail, so `recover` is not refused.
- A resend with a new `event_time` counts twice if the first copy's node pauses for 2 minutes while parsing it, or with its clock stopped.
- After a stream is recreated, or two of three holders of a Kafka sequence restart, order relies on the producer resending its oldest batch first.
- One replica misses a command, a second returns with an older disk, and the third fails: the two use the former catalog.
- A future-dated Kafka heartbeat can hide a lag for 2 s. A producer 90 ms fast raises the order cap of its whole partition.
- Below three machines each node votes on the time, so one machine's wrong clock can win (`ClockVoters`). Above 15, eight wrong clocks can.
- The Python client's own reconnection may report an applied event as `REJECTED`. A 4xx on a resend discards earlier results.
- `table/*.parquet` imports a Delta table's deleted rows. `/v1/locate` does not convert a `long` key.
- Seen once: `promote` missed lost history when features with different windows changed together, and `--event-id-from` gave one row another id than c74e9a4.

## Crash or outage

- The heap shares are estimates, and together with the ids, the log's tail and cached rows they exceed the heap. `BaseIndex`, computed strings in
  folds, and the ids that a restart loads are not reserved.
- A backfill's lookup that has no slack holds back the eviction of ids, which could refuse live writes.
- A replay with a low `--max-rate` keeps its segments and its heap. At `disk_reserve`, a large segment of two streams may not fit its rewrite.
- A replaced process that resumes beside a restarted peer may get its replacement retired too. `init add-node` can reuse a running node's id.
- A disk that fills after a pair has formed stops the pair. A node in a crash loop resets its removal and replacement delays.
- Kafka clients other than Java's and librdkafka are untested with a broker id that changes its address.
- A command line that meets an erased address in `/v1/bootstrap` of a c74e9a4 node may fail.
- With index nodes, a follower that has not finished a replay folds without permits, and `IndexPlanner` ignores free space.
- An `apply` that compiles for over 10 s is discarded. An idle-priority worker can hold a lock that live writes need.
- Seen once: after a marked restore, an unmarked one of the same backup left sessions `UNAVAILABLE`. An unopenable `identity` or WAL file stopped the start.
