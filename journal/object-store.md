# Old history in an object store

**Problem.** By calculation, a node holds 2 TB on day 35, and refilling it takes 4 to 45 hours. A backup stopped the cluster.

## Stubs

An evicted segment becomes a small segment file with its index and filters. Coverage, repair from peers, scrubbing and every reader then work unchanged,
and an emptied node needs no store. Only the bytes of stripes come from the object.

| option | verdict |
| --- | --- |
| No local file, and summaries in the manifest | Every late event would read a filter from the store, and fail during an outage. |
| Followers download the leader's segments instead of merging | Equal boundaries everywhere, but merging would stop with the store. So boundaries differ, and a manifest's neighbors may overlap. |
| Only a pointer to the manifest in the log | A damaged store would lose the manifest. It costs about 40 bytes an object in each log snapshot. |
| A tail for each partition | 1,300 requests a second for 2,000 partitions. One for each shard needs 67 for 100 shards. |
| Bases in the store | Not built. A restore folds all views, which took 20 s for 2.7 million records on 6 cores. |

## Collection

The store has no locks, and clusters that share it cannot talk. No key is written with two contents, and each has its writer's history id and term.
Safety uses no clock; the delay before a deletion only spares running scans, and restores that have yet to start.

| rule | argument |
| --- | --- |
| A leader collects only after a commit in its term, and only objects of that term or earlier. An upload is proposed only in its own term. | Such an object is in this leader's manifest, or can never be committed. |
| A leader stores its manifest before its first segment, and a collector lists segments first. | Another cluster's uncommitted upload is never seen without that cluster's manifest, which protects it. |
| A leader deletes the manifests only of its valid earlier history ids. | A restore invalidates them, so a copy never releases the original's objects. |
| A backup writes a pin, and then checks that its source is still the newest manifest. | A collector that missed the pin has seen that manifest. |
| A tail goes once the manifests have its records. Readers list tails first. | A missing tail is then covered by the manifest that they list next. |

A backup takes topic positions before the logs, and the catalog after them: a record of an unknown stream id would later belong to another stream.
A tail carries each partition's watermark as a time, so a restore can say up to when it is complete. It does not list the later, partial events.

## Measurements

Three nodes, SeaweedFS 4.18 on loopback, one run each.

| run | result |
| --- | --- |
| Kestrel's load with 5x replays on 6 cores; the store paused for 35 s | No decision of 134,952 was stale or late, and no write refused. `backup create` took 1.8 to 2.6 s. |
| Restore of 3.1 million records, same cores | 36 s: about half in the command, and half in folds. |
| All nodes killed under a light load, and their disks deleted | `latest` lacked the last 0.15 s. The interval of tails allows about 2 s. |
| History after eviction, 3.8 million records | 13 MB on a node, and 122 MB in the store. |
| The `object-store` drill's outage and faults, at 5% of the load with everything on 2 cores | No violation or refused write in 430,936 events. The cores were saturated, so 13% of decisions were late or stale. |
| The whole drill, at a quarter of the load on 3 shared cores | No violation, and `latest` lost 0.64 s. Both restores were exact, and took 128 and 170 s. 0.6% of decisions were not fresh, and [830 writes were refused](loosened-drill-checks.md#the-refused-writes). |

## Wrong guesses

- Eviction first waited for a segment's highest event time. One future-dated event then kept a segment local, and the simulator never became quiescent.
- `latest` first preferred a restored cluster that started after the other had stopped. An independent tester (a model) restored an older backup for 6 s, and `latest` silently lost 90 of 100 events.
  A restored cluster's first history id is a hash of what it restored, so that fact now decides.
- The same tester deleted an object, and got a `COMPLETE` backup that could not be restored. A backup now lists its objects, and a repair reuses the key where the bytes are equal.
- The first ten-minute outage lasted five: the kernel resumed the paused server when its process group was orphaned. The metric showed that, so the drill checks it.
- Rewriting the groups did not remove a dropped stream from the WAL, since recycled and preallocated files keep their old bytes. A purge now fills those files with padding, and deletes them.
- `recover` invalidates the earlier history ids and so their tails, but surviving leaders continued after them. That tester's `latest` then lacked 72 of 200 events. Tails now start again.
- Reusing the key repaired too little: a new leader has other boundaries, so its replacement has other bytes, and earlier backups stayed `COMPLETE` but unusable. The leader now records each replacement under `repairs/`,
  which restores follow and collectors respect. Taking any current object with the same offsets would have been wrong after `drop --stream`. Replicas record corruption under `suspects/`, since no listing shows it.

[Old disks](bugs/disks-and-recovery/recover-loses-merged-history.md) name objects that are gone.

## Lost metadata and tails

An independent tester (a model) deleted single objects. Without the metadata of a split, `latest` restored half of the partitions and claimed to be complete.
Only a lost manifest made a shard upload its metadata and tails again, and `backup list` showed the last upload's time despite a gap.

- The last number of a tail's key, formerly 0, is now the metadata version that the tail needs. `latest` fails if the store's newest is older, which also covers a lost catalog.
  Manifests beyond the partition count would prove nothing, since unfinished and cancelled splits have them too.
- That missed a store that lost the later tails too, since a parent's segments then lack its child's keys under the old partition count. A manifest now ends with the same version.
- Every 10 s, a shard lists the metadata and its tails that no segment covers, and uploads them again if one is absent. It does not detect corrupt bytes.
- `backup list` shows the time up to which `latest` is complete.

## Corrupt objects that nobody has read

`backup list` showed `COMPLETE` for a backup with a corrupt object of the right size. No listing can find that: a store whose disk flips a bit returns the same size, time and ETag as before,
so only the bytes differ. Reading them in `list` would take hours on day 35, and load a serving node. `backup verify` reads them from any machine, and writes the `suspects/` marks that `list` and `restore` already follow.

## A topic that was added during a backup

An independent tester (a model) added a topic with `start: latest` during `backup create`. The backup had the newer catalog but the earlier positions, so the restored cluster started at Kafka's new end, and answered `FRESH` without the records in between.
The command now fails, as it does after a split. `latest` cannot be repeated, and has the same gap for 2 s, so a restore records a loss for such a topic. Starting at offset 0 would count the records that `start: latest` was meant to exclude.

## A client after a restore from before a split

An open Java client refused a table with another partition count, so its writes stayed `UNKNOWN`. It now follows a restored table if one count divides the other, and reroutes its pending records as in a split.

## An empty node beside a restored cluster

An independent tester (a model) found that a cluster restored from the store refused every empty node, so it could never replace one. An empty node's handshake names the initial history id, which a restored history lacks.
Frames already skipped that check at metadata version 0, and the handshake now does too.
